package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.bidder.Matcher;
import com.saltmarsh.protocol.bidder.Ranker;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.cell.Cell;
import com.saltmarsh.protocol.cell.CellConfig;
import com.saltmarsh.protocol.cell.Delivery;
import com.saltmarsh.protocol.cell.FundedBatch;
import com.saltmarsh.protocol.cell.RankedBatch;
import com.saltmarsh.protocol.cell.RankingPermit;
import com.saltmarsh.protocol.cell.RequestStage;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Ranking;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the production {@link Cell}, and checks that it answers each request once and before the deadline. */
public final class GatewayProcess extends SimulatedProcess {
    /** From a worker's ranking or write until the cell's thread learns of it. */
    private static final long MAX_HANDOVER_NANOS = 200_000;

    private static final long MAX_BATCH_NANOS = 1_500_000;

    private final SimulatedReceiptLog log;
    private final Cell cell;
    private final @Nullable Ranker ranker;
    private final BatchingWorker worker = new BatchingWorker();
    private int unansweredCount;

    GatewayProcess(SimulatedCluster cluster, SimulatedNode node) {
        super(cluster, node);
        ClusterConfig config = cluster.getConfig();
        var terms = new LeaseTerms(info, config.durability(), config.grantMode(), config.witnesses());
        log = new SimulatedReceiptLog(this);
        Matcher matcher = config.embedsBidder() ? config.matcherFactory().apply(info.incarnation()) : null;
        ranker = matcher == null ? null : new Ranker(matcher, this::publishEvent);
        cell = new Cell(
                new CellConfig(terms, config.deadline(), config.timeouts()), clock, log, this::publishEvent, matcher);
    }

    @Override
    public Cell getProtocol() {
        return cell;
    }

    @Override
    public boolean isReady() {
        return cell.isReady();
    }

    @Override
    public void setWarmingUp(boolean warmingUp) {
        submitInput(() -> cell.setWarmingUp(warmingUp));
    }

    @Override
    public void startDrain() {
        super.startDrain();
        submitInput(cell::startDrain);
    }

    @Override
    boolean isDrained() {
        return cell.isDrained();
    }

    /** Delivers a bid request now. {@code caller} gets no answer if the process crashes first. */
    public void submitRequest(byte[] body, Caller caller) {
        RankingPermit permit = cell.getRankingPermit();
        if (cluster.deliveryDelay == null
                || ranker == null
                || permit == null
                || isPaused()
                || !permit.isValid(clock.getNanos())) {
            submitInput(() -> {
                unansweredCount++;
                cell.onRequest(body, clock.getNanos(), new CheckedCaller(caller, null));
            });
            return;
        }
        // The index and the money can change before the cell gets the ranking.
        Ranking ranking = permit.rankRequest(ranker, body);
        var checkedCaller = new CheckedCaller(caller, ranking);
        long arrivalNanos = clock.getNanos();
        long deadlineNanos = cluster.getConfig().deadline().toNanos();
        // Most simulated budgets are small, so a worker's own rule would leave batches almost untested.
        if (RankedBatch.shouldAdd(ranking, deadlineNanos)
                || (RankedBatch.canAdd(ranking, deadlineNanos)
                        && scheduler.getRandom().nextBoolean())) {
            worker.addRequest(body, arrivalNanos, checkedCaller);
            return;
        }
        scheduler.scheduleAfter(
                scheduler.getRandom().nextLong(MAX_HANDOVER_NANOS),
                () -> submitInput(() -> {
                    unansweredCount++;
                    cell.onRequest(body, arrivalNanos, checkedCaller);
                }));
    }

    public int getUnansweredCount() {
        return unansweredCount;
    }

    /** Makes every later sync of this process fail, as a full or broken disk does. */
    public void failLog() {
        log.failWrites();
    }

    /** Lets the syncs of new logs succeed again. */
    public void repairDisk() {
        log.resumeWrites();
    }

    @Override
    void exit(boolean drained, boolean closesConnections) {
        if (drained && unansweredCount > 0) {
            throw new CheckFailure("answers: %s drained with unansweredCount=%d", node, unansweredCount);
        }
        if (isAlive()) {
            log.truncateUnsyncedRecords();
        }
        super.exit(drained, closesConnections);
    }

    /** A worker is paused and killed with its process, but does not wait for the cell's thread. */
    private void runOnWorker(Runnable task) {
        if (isAlive() && isPaused()) {
            scheduler.scheduleAfter(pauseEndNanos - scheduler.getNanos(), () -> runOnWorker(task));
        } else if (isAlive()) {
            task.run();
        }
    }

    /** Collects the requests of a random period in one batch. */
    private final class BatchingWorker implements RankedBatch.Sender {
        private @Nullable RankedBatch openBatch;

        void addRequest(byte[] body, long arrivalNanos, Caller caller) {
            if (openBatch == null) {
                var batch = new RankedBatch(this, 1);
                openBatch = batch;
                scheduler.scheduleAfter(scheduler.getRandom().nextLong(MAX_BATCH_NANOS), () -> submitBatch(batch));
            }
            openBatch.addRequest(body, arrivalNanos, caller);
        }

        private void submitBatch(RankedBatch batch) {
            openBatch = null;
            submitInput(() -> {
                unansweredCount += batch.size();
                cell.onRankedBatches(List.of(batch));
            });
        }

        @Override
        public void deliverBatch(FundedBatch batch) {
            cluster.observers.forEach(observer -> observer.onBatchDelivery(batch.size()));
            for (int index = 0; index < batch.size(); index++) {
                batch.getCaller(index).deliverBids(batch.createDelivery(index));
            }
        }

        /** Simulated callers finish their deliveries on the cell's thread. */
        @Override
        public void returnBatch(FundedBatch batch) {
            batch.finish();
        }
    }

    private final class CheckedCaller implements Caller {
        private final Caller caller;
        private final @Nullable Ranking ranking;
        private final long arrivalNanos = scheduler.getNanos();
        private boolean answered;

        CheckedCaller(Caller caller, @Nullable Ranking ranking) {
            this.caller = caller;
            this.ranking = ranking;
        }

        @Override
        public @Nullable Ranking getRanking() {
            return ranking;
        }

        /** The worker's check of the permission is decided now, so that observers see the cell's state at the handover. */
        @Override
        public void deliverBids(Delivery delivery) {
            cluster.observers.forEach(observer -> observer.onDeliveryStart(GatewayProcess.this, delivery.expiryNanos));
            Latencies.Distribution delay = cluster.deliveryDelay;
            if (delay == null) {
                Caller.super.deliverBids(delivery);
                return;
            }
            long delayNanos = delay.sampleNanos(scheduler.getRandom());
            long remainingNanos = delivery.expiryNanos - clock.getNanos();
            if (delayNanos < remainingNanos) {
                announceBids(delivery.bids);
                scheduler.scheduleAfter(delayNanos, () -> runOnWorker(() -> writeBids(delivery)));
            } else {
                scheduler.scheduleAfter(remainingNanos, () -> runOnWorker(() -> expireDelivery(delivery)));
            }
        }

        private void writeBids(Delivery delivery) {
            recordAnswer();
            delivery.bids.forEach(bid -> cluster.observers.forEach(observer -> observer.onBidWritten(bid)));
            caller.sendBids(delivery.requestId, delivery.bids);
            finishDelivery(delivery, Delivery.Result.WRITTEN);
        }

        private void expireDelivery(Delivery delivery) {
            if (scheduler.getNanos() - arrivalNanos
                    < cluster.getConfig().deadline().toNanos() / 2) {
                finishDelivery(delivery, Delivery.Result.EXPIRED);
            } else {
                recordAnswer();
                caller.sendTimeout(RequestStage.RESPONSE);
                finishDelivery(delivery, Delivery.Result.DISCARDED);
            }
        }

        private void finishDelivery(Delivery delivery, Delivery.Result result) {
            scheduler.scheduleAfter(
                    scheduler.getRandom().nextLong(MAX_HANDOVER_NANOS),
                    () -> submitInput(() -> delivery.finish(result)));
        }

        @Override
        public void sendBids(String requestId, List<Bid> bids) {
            announceBids(bids);
            queueAnswer(() -> caller.sendBids(requestId, bids));
        }

        private void announceBids(List<Bid> bids) {
            bids.forEach(bid -> cluster.observers.forEach(observer -> observer.onBid(GatewayProcess.this, bid)));
        }

        @Override
        public void sendNoBid(NoBidReason reason) {
            queueAnswer(() -> caller.sendNoBid(reason));
        }

        @Override
        public void sendTimeout(RequestStage stage) {
            queueAnswer(() -> caller.sendTimeout(stage));
        }

        @Override
        public void sendRejection(String error) {
            queueAnswer(() -> caller.sendRejection(error));
        }

        private void queueAnswer(Runnable answer) {
            recordAnswer();
            queueOutput(this, answer);
        }

        private void recordAnswer() {
            if (answered) {
                throw new CheckFailure("answers: %s answered a request twice", node);
            }
            long latencyNanos = scheduler.getNanos() - arrivalNanos;
            if (latencyNanos > cluster.getConfig().deadline().toNanos()
                    && pauseEndNanos <= arrivalNanos
                    && clock.isExact()) {
                throw new CheckFailure("answers: %s missed the deadline with latencyNanos=%d", node, latencyNanos);
            }
            answered = true;
            unansweredCount--;
        }
    }
}
