package com.saltmarsh.faultsuite;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;

/** The nodes that a fault hits, by their function just before it. */
enum Target {
    BIDDER,
    /** Two bidders of one cell. */
    TWO_BIDDERS,
    GATEWAY,
    /** Of three gateways, so one of them holds a backup of the other. */
    TWO_GATEWAYS,
    LEADER,
    FOLLOWER,
    LEADER_AND_FOLLOWER,
    LEADER_AND_GATEWAY,
    LEADER_AND_BIDDER,
    /** Both ends of one stream. */
    GATEWAY_AND_BIDDER,
    /** The bidder that copies the offers of the busiest one, or of the embedded one. */
    GATEWAY_AND_WITNESS,
    GATEWAY_AND_TWO_BIDDERS,
    CELL,
    LEADER_AND_CELL,
    ALL;

    String getLabel() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** {@code clusterState} is the body of {@code GET /v1/cluster}. A gateway leaves most bidders idle, so the busiest is hit first. */
    List<Node> selectNodes(
            TestCluster cluster,
            JsonNode clusterState,
            Comparator<Node> busiestFirst,
            Comparator<Node> byWitnessedOffers) {
        Node leader = cluster.getNode(clusterState.path("leader").asText());
        Node follower = cluster.getNodes(NodeRole.WALLET).stream()
                .filter(node -> !node.equals(leader))
                .findFirst()
                .orElseThrow();
        Function<String, Node> getNode =
                pointer -> cluster.getNode(clusterState.at(pointer).asText());
        Node gateway = getNode.apply("/leases/0/gateway");
        List<Node> bidders = clusterState
                .at("/leases/0/bidders")
                .valueStream()
                .map(name -> cluster.getNode(name.asText()))
                .sorted(busiestFirst)
                .toList();
        return switch (this) {
            case BIDDER -> bidders.subList(0, 1);
            case TWO_BIDDERS -> bidders.subList(0, 2);
            case GATEWAY -> List.of(gateway);
            case TWO_GATEWAYS -> List.of(gateway, getNode.apply("/leases/1/gateway"));
            case LEADER -> List.of(leader);
            case FOLLOWER -> List.of(follower);
            case LEADER_AND_FOLLOWER -> List.of(leader, follower);
            case LEADER_AND_GATEWAY -> List.of(leader, gateway);
            case LEADER_AND_BIDDER -> List.of(leader, bidders.getFirst());
            case GATEWAY_AND_BIDDER -> List.of(gateway, bidders.getFirst());
            case GATEWAY_AND_WITNESS ->
                List.of(gateway, bidders.stream().skip(1).max(byWitnessedOffers).orElseThrow());
            case GATEWAY_AND_TWO_BIDDERS -> List.of(gateway, bidders.get(0), bidders.get(1));
            case CELL -> Stream.concat(Stream.of(gateway), bidders.stream()).toList();
            case LEADER_AND_CELL ->
                Stream.concat(Stream.of(leader, gateway), bidders.stream()).toList();
            case ALL -> cluster.getNodes();
        };
    }

    /** Returns the limits that hold while these nodes are unreachable. */
    RecoveryLimits getLimits(Setup setup) {
        Durability durability = setup.durability;
        return switch (this) {
            case BIDDER, TWO_BIDDERS, LEADER, FOLLOWER -> RecoveryLimits.ONE_NODE;
            case GATEWAY -> RecoveryLimits.GATEWAY;
            case TWO_GATEWAYS, LEADER_AND_GATEWAY, LEADER_AND_BIDDER -> RecoveryLimits.SEVERAL_NODES;
            case GATEWAY_AND_BIDDER, GATEWAY_AND_WITNESS ->
                switch (setup) {
                    case QUORUM, QUORUM_STANDALONE -> RecoveryLimits.GATEWAY;
                    case NO_WITNESS -> RecoveryLimits.AFTER_REPAIR;
                    default -> RecoveryLimits.WITNESSED;
                };
            case GATEWAY_AND_TWO_BIDDERS ->
                setup == Setup.THREE_WITNESSES ? RecoveryLimits.WITNESSED : RecoveryLimits.AFTER_REPAIR;
            case CELL -> durability == Durability.QUORUM ? RecoveryLimits.GATEWAY : RecoveryLimits.AFTER_REPAIR;
            case LEADER_AND_CELL ->
                durability == Durability.QUORUM ? RecoveryLimits.SEVERAL_NODES : RecoveryLimits.AFTER_REPAIR;
            case LEADER_AND_FOLLOWER, ALL -> RecoveryLimits.AFTER_REPAIR;
        };
    }
}
