package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.cell.Cell;
import com.saltmarsh.protocol.cell.CellConfig;
import com.saltmarsh.protocol.cell.RequestStage;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.NoBidReason;
import java.util.List;

/** Runs the production {@link Cell}, and checks that it answers each request once and before the deadline. */
public final class GatewayProcess extends SimulatedProcess {
    private final SimulatedReceiptLog log;
    private final Cell cell;
    private int unansweredCount;

    GatewayProcess(SimulatedCluster cluster, SimulatedNode node) {
        super(cluster, node);
        ClusterConfig config = cluster.getConfig();
        var terms = new LeaseTerms(info, config.durability(), config.grantMode(), config.witnesses());
        log = new SimulatedReceiptLog(this);
        cell = new Cell(
                new CellConfig(terms, config.deadline(), config.timeouts()),
                clock,
                log,
                this::publishEvent,
                config.embedsBidder() ? config.matcherFactory().apply(info.incarnation()) : null);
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
        submitInput(() -> {
            unansweredCount++;
            cell.onRequest(body, clock.getNanos(), new CheckedCaller(caller));
        });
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

    private final class CheckedCaller implements Caller {
        private final Caller caller;
        private final long arrivalNanos = scheduler.getNanos();
        private boolean answered;

        CheckedCaller(Caller caller) {
            this.caller = caller;
        }

        @Override
        public void sendBids(String requestId, List<Bid> bids) {
            bids.forEach(bid -> cluster.observers.forEach(observer -> observer.onBid(GatewayProcess.this, bid)));
            queueAnswer(() -> caller.sendBids(requestId, bids));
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
            queueOutput(this, answer);
        }
    }
}
