package com.saltmarsh.admin;

import static com.saltmarsh.security.Scope.ADMIN;
import static com.saltmarsh.security.Scope.READ_ONLY;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.VersionRules;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.wire.ClusterVersion;
import java.util.List;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shows the active cluster version and the nodes' versions, and raises the former. */
public final class UpgradeApi {
    private static final Logger LOG = LoggerFactory.getLogger(UpgradeApi.class);

    private final LedgerClient ledgerClient;

    public UpgradeApi(WalletAccess wallet) {
        this.ledgerClient = new LedgerClient(wallet);
    }

    public void addRoutes(Router router) {
        router.addRoute("GET", "/v1/upgrade", READ_ONLY, this::sendVersions)
                .addRoute("POST", "/v1/upgrade:finalize{?version}", ADMIN, this::finalizeUpgrade);
    }

    private void sendVersions(HttpExchange exchange) {
        LedgerView ledger = ledgerClient.copyLedger();
        List<NodeInfo> nodes = VersionRules.listRequiredNodes(ledger);
        ObjectNode body = JsonNodeFactory.instance
                .objectNode()
                .put("active_version", ledger.getClusterVersion())
                .put(
                        "newest_version",
                        nodes.stream().mapToInt(NodeInfo::newestVersion).reduce(ledger.getClusterVersion(), Math::max));
        ArrayNode descriptions = body.putArray("nodes");
        nodes.forEach(node -> descriptions
                .addObject()
                .put("name", node.name())
                .put("role", node.role().name().toLowerCase(Locale.ROOT))
                .put("newest_version", node.newestVersion()));
        Exchanges.sendJson(exchange, 200, body);
    }

    /** The caller names the version, so that a delayed call cannot finalize a later upgrade. */
    private void finalizeUpgrade(HttpExchange exchange) {
        int version = (int) Exchanges.parseInteger(
                "version", Exchanges.requireParameter(exchange, "version"), 1, Integer.MAX_VALUE);
        if (version > ClusterVersion.SUPPORTED.newest()) {
            throw new HttpProblem(
                    409,
                    "version=%d is not among this replica's cluster versions, %s; start it with the new release"
                            .formatted(version, ClusterVersion.SUPPORTED));
        }
        var _ = ledgerClient.commitCommand(new AdminCommand.ActivateVersion(version));
        LOG.warn("Finalized the upgrade to cluster version={} token_name={}", version, exchange.getTokenName());
        sendVersions(exchange);
    }
}
