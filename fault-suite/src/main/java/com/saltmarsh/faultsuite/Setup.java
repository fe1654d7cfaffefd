package com.saltmarsh.faultsuite;

import com.saltmarsh.protocol.model.LeaseTerms.Durability;

/** The cluster of a scenario. A cell of two bidders has one witness for each. */
enum Setup {
    DEFAULT("", Durability.LOCAL, 2, 2),
    QUORUM("quorum-", Durability.QUORUM, 2, 2),
    NO_WITNESS("no-witness-", Durability.LOCAL, 2, 0),
    TWO_WITNESSES("two-witnesses-", Durability.LOCAL, 3, 2),
    THREE_WITNESSES("three-witnesses-", Durability.LOCAL, 4, 3);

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
}
