package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The path of a worker's whole batch while nothing goes wrong: funding, receipts, sync, witnesses, delivery and outcomes, with
 * no object for a request. It refuses, voids and retries nothing. A request that it cannot fund goes to the {@link
 * RequestPipeline}, and so does a batch that is late or fails a check, split into requests. See journal/cell-thread.md.
 */
final class BatchPipeline {
    private final Clock clock;
    private final RequestPipeline pipeline;
    private final StreamRouter router;
    private final CellWallet wallet;
    private final OfferFunder funder;
    private final SpendReporter reporter;
    private final LeaseLog log;

    // Each batch passes these queues in turn.
    private final ArrayDeque<FundedBatch> unsyncedBatches = new ArrayDeque<>();
    private final ArrayDeque<FundedBatch> syncedBatches = new ArrayDeque<>();

    /** In the order of their handover, from the oldest that has not been returned. */
    private final ArrayDeque<FundedBatch> deliveredBatches = new ArrayDeque<>();

    private final ArrayDeque<FundedBatch> writtenBatches = new ArrayDeque<>();
    private int inFlightCount;
    private long catalogVersion;

    BatchPipeline(
            Clock clock,
            RequestPipeline pipeline,
            StreamRouter router,
            CellWallet wallet,
            OfferFunder funder,
            SpendReporter reporter,
            LeaseLog log) {
        this.clock = clock;
        this.pipeline = pipeline;
        this.router = router;
        this.wallet = wallet;
        this.funder = funder;
        this.reporter = reporter;
        this.log = log;
    }

    int getInFlightCount() {
        return inFlightCount;
    }

    boolean hasOpenDelivery() {
        return deliveredBatches.stream().anyMatch(batch -> !batch.isReturned);
    }

    /**
     * Funds what it can of {@code batches}, and passes the other requests on. Returns false, and does nothing, if the embedded
     * bidder cannot take them now. Local durability must suffice.
     */
    boolean tryStartBatches(List<RankedBatch> batches, EmbeddedBidder bidder) {
        long nowNanos = clock.getNanos();
        BidderStream stream = router.findPreferredEmbeddedStream(nowNanos);
        if (stream == null
                || !bidder.isInStep(stream.chain)
                || !reporter.isLeaseValid(nowNanos)
                || log.isStalled()
                || inFlightCount + pipeline.getInFlightCount() >= GatewayTuning.MAX_IN_FLIGHT_REQUESTS) {
            return false;
        }
        long timeMillis = log.getTimeMillis();
        for (RankedBatch requests : batches) {
            fundBatch(requests, stream, bidder, timeMillis, nowNanos);
        }
        router.onBatchesFunded(stream, clock.getNanos() - nowNanos);
        return true;
    }

    private void fundBatch(
            RankedBatch requests, BidderStream stream, EmbeddedBidder bidder, long timeMillis, long nowNanos) {
        long deadlineNanos = router.getTuning().deadlineNanos();
        long maxAgeNanos = PendingRequest.computeCutoffNanos(0, deadlineNanos);
        var batch = new FundedBatch(requests, stream, timeMillis, deadlineNanos, this);
        long waitNanos = 0;
        for (int index = 0; index < requests.size(); index++) {
            int campaignIndex = requests.getCampaignIndex(index);
            long priceMicros = requests.getPriceMicros(index);
            long ageNanos = nowNanos - requests.getArrivalNanos(index);
            CellAccount account = ageNanos < maxAgeNanos
                    ? funder.tryFundWinner(stream.slices, campaignIndex, requests.getRevision(index), priceMicros)
                    : null;
            if (account == null) {
                // This only queues the request for a bidder, so the batch's sequences and positions stay consecutive.
                pipeline.onRequest(requests.getBody(index), requests.getArrivalNanos(index), requests.getCaller(index));
                continue;
            }
            funder.cascadeDetector.sampleRequest(requests.getBody(index));
            waitNanos += ageNanos;
            long sequence = batch.addOffer(index, account.entry);
            bidder.retainOffer(requests.getEncodedOffer(index), timeMillis);
            long position = log.appendReceipt(
                    batch.offerStream.id,
                    sequence,
                    campaignIndex,
                    priceMicros,
                    timeMillis,
                    requests.getEncodedReceiptIds(index));
            batch.firstReceiptPosition = position - batch.size() + 1;
        }
        if (batch.size() > 0) {
            stream.addBatch(batch, nowNanos);
            pipeline.admission.recordWaits(waitNanos, batch.size());
            batch.stageStartNanos = nowNanos;
            inFlightCount += batch.size();
            unsyncedBatches.add(batch);
        }
    }

    void onLogSynced() {
        long nowNanos = clock.getNanos();
        while (!unsyncedBatches.isEmpty()
                && unsyncedBatches.getFirst().getLastReceiptPosition() <= log.getSyncedPosition()) {
            FundedBatch batch = unsyncedBatches.remove();
            pipeline.recorder.recordStoreTime(nowNanos - batch.stageStartNanos);
            batch.stageStartNanos = nowNanos;
            syncedBatches.add(batch);
        }
    }

    /** Hands over the stored batches, splits the late ones, and records outcomes. Returns the delay until the next call. */
    long advanceBatches(long nowNanos) {
        long delayNanos = Long.MAX_VALUE;
        // A stream's successor can be witnessed first, and workers' batches differ in age, so no queue is sorted.
        for (int count = syncedBatches.size(); count > 0; count--) {
            FundedBatch batch = syncedBatches.remove();
            StreamWitnesses witnesses = batch.offerStream.witnesses;
            long remainingNanos = Math.min(
                    batch.getCutoffNanos() - nowNanos,
                    batch.stageStartNanos + router.getTuning().minHedgeWaitNanos() - nowNanos);
            if (witnesses.isWitnessed(batch.getLastSequence())) {
                deliverBatch(batch, nowNanos);
            } else if (remainingNanos > 0 && witnesses.canCopyOffers() && !witnesses.isIdle) {
                syncedBatches.add(batch);
                delayNanos = Math.min(delayNanos, remainingNanos);
            } else {
                splitBatch(batch);
            }
        }
        for (int count = unsyncedBatches.size(); count > 0; count--) {
            FundedBatch batch = unsyncedBatches.remove();
            long remainingNanos = batch.getCutoffNanos() - nowNanos;
            if (remainingNanos > 0) {
                unsyncedBatches.add(batch);
                delayNanos = Math.min(delayNanos, remainingNanos);
            } else {
                splitBatch(batch);
            }
        }
        recordOutcomes();
        return delayNanos;
    }

    private void deliverBatch(FundedBatch batch, long nowNanos) {
        if (batch.getCutoffNanos() - nowNanos <= 0
                || !reporter.isLeaseValid(nowNanos)
                || batch.stream.lacksCopies(batch.offerStream)
                || hasChangedCampaign(batch)) {
            splitBatch(batch);
            return;
        }
        batch.expiryNanos = pipeline.deliveries.computeExpiryNanos(nowNanos);
        batch.catalogVersion = catalogVersion;
        batch.offerStream.unreported.onSent(batch.getLastSequence());
        deliveredBatches.add(batch);
        batch.requests.sender.deliverBatch(batch);
    }

    /** A pause or an end time binds only through a new revision. */
    private boolean hasChangedCampaign(FundedBatch batch) {
        for (int index = 0; index < batch.size(); index++) {
            int requestIndex = batch.getRequestIndex(index);
            if (wallet.getAccount(batch.requests.getCampaignIndex(requestIndex)).revision
                    != batch.requests.getRevision(requestIndex)) {
                return true;
            }
        }
        return false;
    }

    /** See {@link DeliveryTracker#confirmCatalogVersion}. */
    long confirmCatalogVersion(long latestVersion) {
        catalogVersion = latestVersion;
        return deliveredBatches.isEmpty() ? latestVersion : deliveredBatches.getFirst().catalogVersion;
    }

    /** The lease may be closed, so this writes nothing to the log. */
    void onReturned(FundedBatch batch) {
        batch.isReturned = true;
        if (batch.isWritten()) {
            writtenBatches.add(batch);
            return;
        }
        List<PendingRequest> requests = createRequests(batch);
        for (int index = 0; index < requests.size(); index++) {
            pipeline.deliveries.addFinishedDelivery(requests.get(index), batch.getResult(index));
        }
    }

    private void recordOutcomes() {
        for (FundedBatch batch; (batch = writtenBatches.poll()) != null; ) {
            inFlightCount -= batch.size();
            batch.stream.recordSentBatch(batch);
        }
        while (!deliveredBatches.isEmpty() && deliveredBatches.getFirst().isReturned) {
            deliveredBatches.remove();
        }
    }

    /** Leaves every request that no worker has yet to the {@link RequestPipeline}, which is about to abort them. */
    void splitAllBatches() {
        recordOutcomes();
        syncedBatches.forEach(this::splitBatch);
        syncedBatches.clear();
        unsyncedBatches.forEach(this::splitBatch);
        unsyncedBatches.clear();
    }

    private void splitBatch(FundedBatch batch) {
        pipeline.adoptRequests(createRequests(batch), batch.stageStartNanos);
    }

    private List<PendingRequest> createRequests(FundedBatch batch) {
        inFlightCount -= batch.size();
        List<PendingOffer> offers = batch.splitOffers(wallet);
        List<PendingRequest> requests = new ArrayList<>(offers.size());
        for (int index = 0; index < offers.size(); index++) {
            int requestIndex = batch.getRequestIndex(index);
            var request = new PendingRequest(
                    batch.requests.getBody(requestIndex),
                    batch.requests.getArrivalNanos(requestIndex),
                    batch.deadlineNanos,
                    batch.getCaller(index));
            request.requestId = batch.requests.getRanking(requestIndex).requestId();
            request.dispatchCount = 1;
            request.streamId = batch.stream.firstStreamId;
            request.offers = List.of(offers.get(index));
            request.logPosition = offers.get(index).receiptPosition;
            requests.add(request);
        }
        return requests;
    }
}
