package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.ApiCaller.Reply;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.model.NodeInfo;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TopologyApiTest extends AdminApiFixture {
    @BeforeEach
    void registerBidders() {
        registerBidder("first", "a");
        registerBidder("second", "b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"host_id=second-host", "zone=b"})
    void forgettingTheSecondHostLowersTheFloor(String query) {
        JsonNode cluster = admin.getJson("/v1/cluster");
        assertThat(cluster.at("/floor/bids/host_count").asInt()).isEqualTo(2);
        assertThat(cluster.at("/hosts/1/absent_nodes/0").asText()).isEqualTo("second");

        JsonNode result = forgetLocation(query + "&expected_version=" + cluster.required("topology_version"))
                .expectStatus(200);

        assertThat(result.at("/floor/bids/host_count").asInt()).isOne();
        assertThat(result.required("hosts").findValuesAsText("host_id")).containsExactly("first-host");
    }

    @Test
    void keepsAHostThatHasReturnedSinceTheRead() {
        long version = admin.getJson("/v1/cluster").required("topology_version").asLong();
        registerBidder("second", "b");

        forgetLocation("zone=b&expected_version=" + version).expectStatus(412);

        assertThat(admin.getJson("/v1/cluster").required("hosts")).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({
        "zone=b, 428, topology_version",
        "expected_version=99, 400, host_id and zone",
        "zone=&expected_version=99, 400, must not be empty",
        "zone=b&host_id=second-host&expected_version=99, 400, exactly one",
        "zone=b&expected_version=x, 400, expected_version",
        "zone=c&expected_version=99, 404, zone=c"
    })
    void refusesAnInvalidRequest(String query, int expectedStatus, String expectedDetail) {
        assertThat(forgetLocation(query)
                        .expectStatus(expectedStatus)
                        .required("detail")
                        .asText())
                .contains(expectedDetail);
    }

    private void registerBidder(String name, String zone) {
        wallet.applyCommand(new LeaderCommand.RegisterBidder(
                new NodeInfo(NodeInfo.Role.BIDDER, name, 1, name + "-host", zone, "", "")));
    }

    private Reply forgetLocation(String query) {
        return admin.sendRequest("POST", "/v1/topology:forget?" + query, "");
    }
}
