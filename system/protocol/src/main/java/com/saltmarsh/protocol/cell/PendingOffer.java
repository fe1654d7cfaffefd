package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.FundingSource;
import com.saltmarsh.protocol.model.Offer;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.StoredBid;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An offer from its arrival at the gateway until two nodes have its outcome. */
final class PendingOffer implements UnreportedEntry {
    /** The money that is set aside for the offer. */
    record Funding(
            CellAccount account, CatalogEntry campaign, int candidateIndex, long priceMicros, FundingSource source) {}

    final BidderStream stream;
    final OfferStream offerStream;
    final Offer offer;
    /** Null while the offer is unfunded, and once it is void. */
    @Nullable
    Funding funding;

    /** While the offer needs funding, this names the predicted candidate. */
    @Nullable
    Receipt receipt;

    boolean decided;

    /** The gateway or the bidder has asked for an on-demand grant, and the offer has not been funded otherwise. */
    boolean awaitingGrant;

    /** The number of leading candidates in the bidder's own grant request, until its answer. */
    int unansweredCount;

    /** The candidate whose price is reserved in the cell's slice until the offer is funded or void; -1 if none is. */
    int fallbackIndex = -1;
    /** The offer's next grant request lists every candidate, because a cascade would recall its next fallback too. */
    boolean hasLostFallback;

    /** The log positions of the receipt and of its outcome; 0 if there is none. */
    long receiptPosition;

    long outcomePosition;

    PendingOffer(BidderStream stream, OfferStream offerStream, Offer offer) {
        this.stream = stream;
        this.offerStream = offerStream;
        this.offer = offer;
        this.awaitingGrant = offer.requestedCount() > 0;
        this.unansweredCount = offer.requestedCount();
    }

    @Override
    public int size() {
        return 1;
    }

    @Override
    public boolean isDecided() {
        return decided;
    }

    @Override
    public long getOutcomePosition() {
        return outcomePosition;
    }

    @Override
    public long getFirstReceiptPosition() {
        return receiptPosition;
    }

    @Override
    public long findOldestUndecidedMillis() {
        return decided || receipt == null ? Long.MAX_VALUE : receipt.timeMillis();
    }

    @Override
    public void collectSentBids(List<Receipt> sentBids) {
        if (funding != null) {
            sentBids.add(Objects.requireNonNull(receipt));
        }
    }

    OfferCopies getCopies() {
        return offerStream.witnesses;
    }

    boolean isWitnessed() {
        return getCopies().isWitnessed(offer.sequence());
    }

    /** See {@link BidderStream#lacksCopies}. */
    boolean lacksCopies() {
        return stream.lacksCopies(offerStream);
    }

    List<Candidate> listRequestedCandidates() {
        return fallbackIndex < 0 || hasLostFallback
                ? offer.candidates()
                : offer.candidates().subList(0, fallbackIndex);
    }

    /** The offer must be funded. */
    StoredBid createStoredBid() {
        return new StoredBid(
                offer.impressionId(),
                offer.candidates().get(Objects.requireNonNull(funding).candidateIndex()));
    }

    boolean needsFunding() {
        return funding == null && !decided;
    }
}
