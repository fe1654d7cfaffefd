package com.saltmarsh.faultsuite;

import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;

/** The cluster of a scenario. A cell of two bidders has one witness for each. */
enum Setup {
    DEFAULT("", Durability.LOCAL, 2, 2),
    QUORUM("quorum-", Durability.QUORUM, 2, 2),
    NO_WITNESS("no-witness-", Durability.LOCAL, 2, 0),
    TWO_WITNESSES("two-witnesses-", Durability.LOCAL, 3, 2),
    THREE_WITNESSES("three-witnesses-", Durability.LOCAL, 4, 3),
    /** All gateways and half of the bidders are on one host, so each cell has a bidder whose bids need its only witness. */
    SHARED_HOST("shared-host-", Durability.LOCAL, 2, 2),
    /** Each zone has one replica, one gateway and three bidders. */
    THREE_ZONES("three-zones-", Durability.LOCAL, 3, 2);

    static final String SHARED_HOST_ID = "shared";

    final String namePrefix;
    final Durability durability;
    final int biddersPerGateway;
    final int witnessCount;

    Setup(String namePrefix, Durability durability, int biddersPerGateway, int witnessCount) {
        this.namePrefix = namePrefix;
        this.durability = durability;
        this.biddersPerGateway = biddersPerGateway;
        this.witnessCount = witnessCount;
    }

    /** Every other node is a host of its own, although all run on one kernel. */
    String getHostId(Node node) {
        boolean isShared = this == SHARED_HOST
                && (node.role() == NodeRole.GATEWAY || (node.role() == NodeRole.BIDDER && node.getIndex() < 3));
        return isShared ? SHARED_HOST_ID : node.name();
    }

    String getZone(Node node) {
        return this == THREE_ZONES ? "zone-" + node.getIndex() % 3 : "";
    }
}
