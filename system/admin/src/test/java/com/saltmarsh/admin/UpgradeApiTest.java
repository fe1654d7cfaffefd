package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.wire.ClusterVersion;
import org.junit.jupiter.api.Test;

class UpgradeApiTest extends AdminApiFixture {
    private static final int VERSION = ClusterVersion.SUPPORTED.newest();
    private static final String FINALIZE_PATH = "/v1/upgrade:finalize?version=";

    private final UpgradeApi upgradeApi = new UpgradeApi(wallet);

    @Override
    void addRoutes(Router router) {
        super.addRoutes(router);
        upgradeApi.addRoutes(router);
    }

    @Test
    void describesEveryRouteInOpenApi() {
        var router = new Router();
        upgradeApi.addRoutes(router);
        OpenApiDescription.INSTANCE.checkRoutes(router, "upgrade");
    }

    @Test
    void refusesVersionThatThisReplicaLacks() {
        var node = new NodeInfo(NodeInfo.Role.WALLET, "w1", 1, "host", "", "w1:1", "", VERSION + 1);
        wallet.applyCommand(new AdminCommand.RegisterNode(node, 0));
        assertThat(admin.getJson("/v1/upgrade").path("newest_version").asInt()).isEqualTo(VERSION + 1);

        admin.sendRequest("POST", FINALIZE_PATH + (VERSION + 1), "").expectStatus(409);

        JsonNode status = admin.sendRequest("POST", FINALIZE_PATH + VERSION, "").expectStatus(200);
        assertThat(status.path("active_version").asInt()).isEqualTo(VERSION);
    }
}
