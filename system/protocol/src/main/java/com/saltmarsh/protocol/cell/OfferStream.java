package com.saltmarsh.protocol.cell;

/** One stream of the ledger. A {@link BidderStream} carries a new one whenever its witnesses must change. */
final class OfferStream {
    final long id;
    final UnreportedOffers unreported;
    final StreamWitnesses witnesses;
    int undecidedOfferCount;

    /** The bidder has switched to a successor, or will never switch to this stream. */
    boolean replaced;

    /** The report in flight closes this stream. */
    boolean closing;

    OfferStream(long id, LeaseLog log, StreamWitnesses witnesses) {
        this.id = id;
        this.unreported = new UnreportedOffers(id, log);
        this.witnesses = witnesses;
    }

    /** The ledger then charges an offer only if its witnesses, too, can supply the receipt of a sent bid. */
    void acknowledgeOutcomes(long bidderDecidedSequence) {
        unreported.onAcknowledged(Math.min(bidderDecidedSequence, witnesses.findDecidedSequence()));
    }
}
