package com.saltmarsh.faultsuite;

import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;

/**
 * The cluster of a scenario. A cell of two bidders has one witness for each, and too few for its embedded bidder. That is
 * turned off where it would leave the standalone bidders that a scenario fails without offers.
 */
enum Setup {
    /** The product's defaults. Two cells need fewer JVMs than three smaller ones. */
    DEFAULT("", Durability.LOCAL, 2, 3, 2, Embedding.SERVING),
    /** The product's defaults, with a cell that survives the loss of two gateways. */
    THREE_GATEWAYS("", Durability.LOCAL, 3, 3, 2, Embedding.SERVING),
    STANDALONE("", Durability.LOCAL, 3, 2, 2, Embedding.LACKS_WITNESSES),
    EMBEDDED("embedded-", Durability.LOCAL, 3, 3, 2, Embedding.SERVING),
    /** Followers answer grant requests, as in a large fleet. */
    FOLLOWER_GRANTS("follower-grants-", Durability.LOCAL, 3, 3, 2, Embedding.SERVING),
    /** The product's defaults. The campaigns under Zipf demand are paced, and have midnights during the fault. */
    PACED("paced-", Durability.LOCAL, 2, 3, 2, Embedding.SERVING),
    /** Every node serves HTTPS. */
    HTTPS("https-", Durability.LOCAL, 3, 3, 2, Embedding.SERVING),
    /** Has the {@link NextBuild}. Gateways and bidders skip their warm-up, which would take most of the time of 35 restarts. */
    NEXT_BUILD("", Durability.LOCAL, 2, 3, 2, Embedding.SERVING),
    QUORUM("quorum-", Durability.QUORUM, 3, 2, 2, Embedding.SERVING),
    QUORUM_STANDALONE("quorum-", Durability.QUORUM, 3, 2, 2, Embedding.OFF),
    NO_WITNESS("no-witness-", Durability.LOCAL, 3, 2, 0, Embedding.OFF),
    TWO_WITNESSES("two-witnesses-", Durability.LOCAL, 3, 3, 2, Embedding.OFF),
    /** The bidders run the example pricer that takes CPU time. */
    PRICER("pricer-", Durability.LOCAL, 3, 3, 2, Embedding.OFF),
    THREE_WITNESSES("three-witnesses-", Durability.LOCAL, 3, 4, 3, Embedding.OFF),
    /** All gateways and half of the bidders are on one host, so each cell has a bidder whose bids need its only witness. */
    SHARED_HOST("shared-host-", Durability.LOCAL, 3, 2, 2, Embedding.LACKS_WITNESSES),
    /** Each zone has one replica, one gateway and three bidders. */
    THREE_ZONES("three-zones-", Durability.LOCAL, 3, 3, 2, Embedding.SERVING),
    THREE_ZONES_STANDALONE("three-zones-", Durability.LOCAL, 3, 3, 2, Embedding.OFF);

    /** The state of the embedded bidders before the fault. */
    enum Embedding {
        OFF,
        LACKS_WITNESSES,
        SERVING
    }

    static final String SHARED_HOST_ID = "shared";
    private static final int REPLICA_COUNT = 3;

    final String namePrefix;
    final Durability durability;
    final int gatewayCount;
    final int biddersPerGateway;
    final int witnessCount;
    final Embedding embedding;

    Setup(
            String namePrefix,
            Durability durability,
            int gatewayCount,
            int biddersPerGateway,
            int witnessCount,
            Embedding embedding) {
        this.namePrefix = namePrefix;
        this.durability = durability;
        this.gatewayCount = gatewayCount;
        this.biddersPerGateway = biddersPerGateway;
        this.witnessCount = witnessCount;
        this.embedding = embedding;
    }

    int getNodeCount(NodeRole role) {
        return switch (role) {
            case WALLET -> REPLICA_COUNT;
            case GATEWAY -> gatewayCount;
            case BIDDER -> gatewayCount * biddersPerGateway;
        };
    }

    /** Every other node is a host of its own, although all run on one kernel. */
    String getHostId(Node node) {
        boolean isShared = this == SHARED_HOST
                && (node.role() == NodeRole.GATEWAY || (node.role() == NodeRole.BIDDER && node.getIndex() < 3));
        return isShared ? SHARED_HOST_ID : node.name();
    }

    String getZone(Node node) {
        return this == THREE_ZONES || this == THREE_ZONES_STANDALONE ? "zone-" + node.getIndex() % 3 : "";
    }
}
