package com.saltmarsh.protocol.bidder;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.message.AuctionRequest;
import com.saltmarsh.protocol.message.StreamMessage.AuctionBatch;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Ranking;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The batches that are matched and wait for the pricer. They leave in order, each when it is priced or at its last
 * deadline, so the bidder answers its gateway whatever the pricer does. No money is debited before that.
 */
final class PricingQueue {
    /**
     * A batch that is ready for its offers.
     *
     * @param queueNanos how long it has been in the bidder, apart from {@code serviceNanos}
     */
    record PricedBatch(
            List<Ranking> rankings, long grantTimeoutNanos, long timeMillis, long queueNanos, long serviceNanos) {}

    /** It keeps no reference to the message, whose request bodies are ranges of a reused frame. */
    private record WaitingBatch(
            List<PricedAuction> auctions,
            @Nullable PricingTask task,
            int candidateLimit,
            long grantTimeoutNanos,
            long timeMillis,
            long arrivalNanos,
            long matchNanos,
            long deadlineNanos) {}

    /** The second keeps the pricer busy while the first is handed back. A hung pricer holds no more memory than this. */
    private static final int MAX_SUBMITTED_TASKS = 2;

    private final PricerExecutor executor;
    private final AuctionRecorder recorder;
    private final Ranker recordingRanker;
    private final Ranker builtInRanker;
    private final Clock clock;
    private final BidderCounters counters;
    private final ArrayDeque<WaitingBatch> batches = new ArrayDeque<>();
    private final ArrayDeque<PricingTask> unsubmittedTasks = new ArrayDeque<>();
    private int submittedCount;

    /** The latest batch that the pricer has begun had no result at its deadline, and has none yet. */
    private @Nullable PricingTask overdueTask;

    PricingQueue(
            PricerExecutor executor,
            RequestMatcher matcher,
            Clock clock,
            BidderCounters counters,
            EventListener listener) {
        this.executor = executor;
        this.recorder = new AuctionRecorder(matcher);
        this.recordingRanker = new Ranker(recorder, listener);
        this.builtInRanker = new Ranker(matcher, listener);
        this.clock = clock;
        this.counters = counters;
    }

    String getPricerName() {
        return executor.getName();
    }

    void putCampaign(CatalogEntry entry) {
        recorder.putCampaign(entry);
    }

    boolean isEmpty() {
        return batches.isEmpty();
    }

    /** {@code deadline} must have started the batch. */
    void addBatch(AuctionBatch batch, AuctionDeadline deadline) {
        List<PricedAuction> auctions = new ArrayList<>(batch.requests().size());
        long lastDeadlineNanos = clock.getNanos();
        boolean needsPricer = false;
        for (AuctionRequest request : batch.requests()) {
            PricedAuction auction = matchRequest(request, batch, deadline);
            auctions.add(auction);
            if (auction.view != null) {
                needsPricer = true;
                lastDeadlineNanos += Math.max(0, auction.deadlineNanos - lastDeadlineNanos);
            }
        }
        deadline.finishBatch();
        PricingTask task = needsPricer ? new PricingTask(auctions) : null;
        batches.add(new WaitingBatch(
                auctions,
                task,
                batch.candidateLimit(),
                batch.grantTimeoutNanos(),
                batch.timeMillis(),
                deadline.getArrivalNanos(),
                deadline.getServiceNanos(),
                lastDeadlineNanos));
        if (task != null) {
            unsubmittedTasks.add(task);
            submitTasks();
        }
    }

    private PricedAuction matchRequest(AuctionRequest request, AuctionBatch batch, AuctionDeadline deadline) {
        deadline.startRequest(request.timeoutNanos());
        Ranker ranker = batch.usesPricer() ? recordingRanker : builtInRanker;
        Ranking ranking = deadline.isExpired()
                ? Ranking.createNoBid(NoBidReason.TIMEOUT)
                : ranker.rankRequest(
                        request.body(),
                        request.storedBids(),
                        (_, _) -> true,
                        AuctionRecorder.MAX_CANDIDATE_COUNT,
                        batch.timeMillis(),
                        deadline::applyTmax);
        return batch.usesPricer() && !ranking.impressions().isEmpty()
                ? new PricedAuction(
                        ranking,
                        recorder.createView(request.body()),
                        recorder.getPodSelection(),
                        deadline.getExpiryNanos())
                : new PricedAuction(ranking, null, null, deadline.getExpiryNanos());
    }

    private void submitTasks() {
        while (submittedCount < MAX_SUBMITTED_TASKS && !unsubmittedTasks.isEmpty()) {
            submittedCount++;
            executor.execute(unsubmittedTasks.remove(), () -> {
                submittedCount--;
                submitTasks();
            });
        }
    }

    /** Returns the delay after which {@link #takeBatch} has a batch at the latest. */
    long getNanosUntilDeadline() {
        return batches.isEmpty()
                ? Long.MAX_VALUE
                : Math.max(0, batches.getFirst().deadlineNanos() - clock.getNanos());
    }

    /** Removes the oldest batch, unless that still waits for the pricer. */
    @Nullable
    PricedBatch takeBatch(Predicate<Candidate> isPayable) {
        WaitingBatch batch = batches.peek();
        PricingTask task = batch == null ? null : batch.task();
        boolean isFinished = task == null || task.isFinished();
        long nowNanos = clock.getNanos();
        if (batch == null || (!isFinished && batch.deadlineNanos() - nowNanos > 0)) {
            return null;
        }
        batches.remove();
        NoBidReason lateReason = NoBidReason.TIMEOUT;
        if (task != null && task.isStarted()) {
            overdueTask = isFinished ? null : task;
        } else if (task != null) {
            unsubmittedTasks.remove(task);
            // The gateway measures no work for this batch, so it must learn of a failure to avoid the bidder.
            lateReason = overdueTask == null || overdueTask.isFinished() ? lateReason : NoBidReason.UNAVAILABLE;
        }
        List<Ranking> rankings = new ArrayList<>(batch.auctions().size());
        for (PricedAuction auction : batch.auctions()) {
            if (auction.view == null) {
                rankings.add(auction.ranking);
                continue;
            }
            PricingResult result = isFinished ? auction.getResult() : PricingResult.LATE;
            counters.recordPricing(result);
            rankings.add(
                    switch (result) {
                        case PRICED -> auction.applyPrices(auction.view, isPayable, batch.candidateLimit(), counters);
                        case FAILED -> Ranking.createNoBid(NoBidReason.UNAVAILABLE);
                        case LATE -> Ranking.createNoBid(lateReason);
                    });
        }
        // The threads overlap, and on one CPU the pricer's elapsed time includes the matching of later batches.
        long serviceNanos = Math.max(batch.matchNanos(), task == null ? 0 : task.getBusyNanos(nowNanos));
        long queueNanos = Math.max(0, nowNanos - batch.arrivalNanos() - serviceNanos);
        return new PricedBatch(rankings, batch.grantTimeoutNanos(), batch.timeMillis(), queueNanos, serviceNanos);
    }

    /** Drops the batches of an ended stream. */
    void clearBatches() {
        batches.clear();
        unsubmittedTasks.clear();
    }
}
