package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.EncodedOffers;
import com.saltmarsh.protocol.model.FundingSource;
import com.saltmarsh.protocol.model.Offer;
import com.saltmarsh.protocol.model.Receipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requests of a {@link RankedBatch} whose winners the cell has funded. Their offers have consecutive sequences, and their
 * receipts consecutive log positions. A worker calls only {@link #size}, {@link #getCaller} and {@link #createDelivery}.
 */
public final class FundedBatch implements UnreportedEntry {
    final RankedBatch requests;
    final BidderStream stream;
    final OfferStream offerStream;
    final long firstSequence;
    final long timeMillis;
    final long deadlineNanos;

    long firstReceiptPosition;
    long oldestArrivalNanos;

    /** When the receipts were appended, and then when they were synced. */
    long stageStartNanos;

    /** No write may start after this time. It is set at the handover. */
    long expiryNanos;

    /** The catalog version against which the bids were checked. */
    long catalogVersion;

    boolean isReturned;

    /** The log position of the last outcome, once every bid is sent; 0 until then. */
    long outcomePosition;

    /** The offers as separate objects, which from then on hold their state; null unless the batch was split. */
    @Nullable
    List<PendingOffer> splitOffers;

    private final BatchPipeline pipeline;
    private final int[] requestIndexes;
    private final CatalogEntry[] campaigns;
    private int size;

    // The worker writes these.
    private int finishedCount;

    /** Null while every result is {@code WRITTEN}, which a null element also means. */
    private Delivery.@Nullable Result @Nullable [] results;

    FundedBatch(
            RankedBatch requests, BidderStream stream, long timeMillis, long deadlineNanos, BatchPipeline pipeline) {
        this.requests = requests;
        this.stream = stream;
        this.offerStream = stream.chain.current;
        this.firstSequence = offerStream.unreported.getNextSequence();
        this.timeMillis = timeMillis;
        this.deadlineNanos = deadlineNanos;
        this.pipeline = pipeline;
        requestIndexes = new int[requests.size()];
        campaigns = new CatalogEntry[requests.size()];
    }

    /** Adds the next offer, and returns its sequence. */
    long addOffer(int requestIndex, CatalogEntry campaign) {
        long arrivalNanos = requests.getArrivalNanos(requestIndex);
        if (size == 0 || arrivalNanos - oldestArrivalNanos < 0) {
            oldestArrivalNanos = arrivalNanos;
        }
        requestIndexes[size] = requestIndex;
        campaigns[size] = campaign;
        return firstSequence + size++;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public boolean isDecided() {
        return outcomePosition != 0;
    }

    @Override
    public long getOutcomePosition() {
        return outcomePosition;
    }

    @Override
    public long getFirstReceiptPosition() {
        return firstReceiptPosition;
    }

    @Override
    public long findOldestUndecidedMillis() {
        boolean hasUndecidedOffer =
                splitOffers == null ? !isDecided() : !splitOffers.stream().allMatch(PendingOffer::isDecided);
        return hasUndecidedOffer ? timeMillis : Long.MAX_VALUE;
    }

    @Override
    public void collectSentBids(List<Receipt> sentBids) {
        for (int index = 0; index < size; index++) {
            sentBids.add(createReceipt(index));
        }
    }

    void addSpend(SpendSums spend) {
        for (int index = 0; index < size; index++) {
            spend.mergeSpend(
                    requests.getCampaignIndex(requestIndexes[index]), requests.getPriceMicros(requestIndexes[index]));
        }
    }

    /** Returns the index in {@link #requests} of the offer at {@code index}. */
    int getRequestIndex(int index) {
        return requestIndexes[index];
    }

    long getLastSequence() {
        return firstSequence + size - 1;
    }

    long getLastReceiptPosition() {
        return firstReceiptPosition + size - 1;
    }

    long getCutoffNanos() {
        return PendingRequest.computeCutoffNanos(oldestArrivalNanos, deadlineNanos);
    }

    Offer createOffer(int index) {
        int requestIndex = requestIndexes[index];
        return EncodedOffers.createOffer(
                firstSequence + index, requests.getImpressionId(requestIndex), requests.getWinner(requestIndex));
    }

    Receipt createReceipt(int index) {
        return createOffer(index)
                .createReceipt(
                        offerStream.id,
                        requests.getRanking(requestIndexes[index]).requestId(),
                        0,
                        timeMillis);
    }

    public Caller getCaller(int index) {
        return requests.getCaller(requestIndexes[index]);
    }

    /** Call it once for each index. The deliveries of one batch must be finished on one thread. */
    public Delivery createDelivery(int index) {
        int requestIndex = requestIndexes[index];
        Receipt receipt = createReceipt(index);
        var bid = new Caller.Bid(receipt, campaigns[index], requests.getWinner(requestIndex), FundingSource.CELL);
        long bidDeadlineNanos =
                PendingRequest.computeBidDeadlineNanos(requests.getArrivalNanos(requestIndex), deadlineNanos);
        return new BatchDelivery(index, bid, bidDeadlineNanos - expiryNanos < 0 ? bidDeadlineNanos : expiryNanos);
    }

    private final class BatchDelivery extends Delivery {
        private final int index;
        private boolean isFinished;

        BatchDelivery(int index, Caller.Bid bid, long expiryNanos) {
            super(bid.receipt().requestId(), List.of(bid), expiryNanos);
            this.index = index;
        }

        @Override
        public boolean isPartOfBatch() {
            return true;
        }

        @Override
        public void finish(Result result) {
            requireOpen(!isFinished);
            isFinished = true;
            if (result != Result.WRITTEN) {
                if (results == null) {
                    results = new Result[size];
                }
                results[index] = result;
            }
            if (++finishedCount == size) {
                requests.sender.returnBatch(FundedBatch.this);
            }
        }
    }

    /** Call it once, on the cell's thread, after {@link RankedBatch.Sender#returnBatch}. */
    public void finish() {
        pipeline.onReturned(this);
    }

    boolean isWritten() {
        return results == null;
    }

    Delivery.Result getResult(int index) {
        Delivery.Result result = results == null ? null : results[index];
        return result == null ? Delivery.Result.WRITTEN : result;
    }

    /** Replaces the batch by one {@link PendingOffer} for each offer, in the state that its funding left. */
    List<PendingOffer> splitOffers(CellWallet wallet) {
        var offers = new PendingOffer[size];
        for (int index = 0; index < size; index++) {
            var pending = new PendingOffer(stream, offerStream, createOffer(index));
            Receipt receipt = createReceipt(index);
            pending.receipt = receipt;
            pending.receiptPosition = firstReceiptPosition + index;
            pending.funding = new PendingOffer.Funding(
                    wallet.getAccount(receipt.campaignIndex()),
                    campaigns[index],
                    0,
                    receipt.priceMicros(),
                    FundingSource.CELL);
            offers[index] = pending;
        }
        splitOffers = List.of(offers);
        return splitOffers;
    }
}
