package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.Since;

/** What a gateway fixes for the lifetime of a cell lease. */
public record LeaseTerms(
        NodeInfo gateway,
        Durability durability,
        GrantMode grantMode,
        @Since(2) WitnessPolicy witnesses) {
    /** Under quorum durability the ledger has every bid, so witnesses would add nothing. */
    public LeaseTerms {
        if (durability == Durability.QUORUM) {
            witnesses = WitnessPolicy.NONE;
        }
    }

    /** Creates terms without witnesses. */
    public LeaseTerms(NodeInfo gateway, Durability durability, GrantMode grantMode) {
        this(gateway, durability, grantMode, WitnessPolicy.NONE);
    }

    /** An embedded bidder is lost with its gateway, so one more witness holds the copy that a standalone bidder would. */
    public WitnessPolicy getWitnessPolicy(boolean isEmbedded) {
        return isEmbedded && durability == Durability.LOCAL ? witnesses.addWitness() : witnesses;
    }

    /** Where a bid is recorded before its response is sent. */
    public enum Durability {
        /** On the gateway's disk and in the bidder's memory. */
        LOCAL,
        /**
         * Also in the ledger, so money is never in doubt. Off by default, because it adds a Raft commit to every bid;
         * turn it on where that fits the deadline. See journal/receipt-durability.md.
         */
        QUORUM
    }

    /** When the wallet leader answers a request for an on-demand grant. */
    public enum GrantMode {
        /**
         * After the Raft commit, so an election holds no money back from small campaigns. Off by default, because it
         * adds a round trip and a disk sync to each grant; turn it on where those fit the deadline. See
         * journal/on-demand-grants.md.
         */
        COMMITTED,
        /** Before the commit, within a limit that the next leader holds back until the cell has switched terms. */
        MEMORY
    }
}
