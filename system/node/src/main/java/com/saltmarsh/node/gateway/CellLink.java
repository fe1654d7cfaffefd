package com.saltmarsh.node.gateway;

import com.saltmarsh.node.Halt;
import com.saltmarsh.protocol.cell.Delivery;
import com.saltmarsh.protocol.cell.FundedBatch;
import com.saltmarsh.protocol.cell.RankedBatch;
import com.saltmarsh.protocol.model.Ranking;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The traffic between one worker and the cell's thread. Each direction has one handover for each loop iteration. */
final class CellLink implements RankedBatch.Sender {
    /** What one thread has for the other. */
    static final class Handover {
        /** To the cell: new requests, and those with a {@link WorkerRequest#deliveryResult}. To the worker: answered ones. */
        final List<WorkerRequest> requests = new ArrayList<>();

        /** To the worker for delivery, and back to the cell. */
        final List<FundedBatch> fundedBatches = new ArrayList<>();

        /** Only to the cell. */
        @Nullable
        RankedBatch rankedBatch;
    }

    private static final int MIN_EXPECTED_BATCH_SIZE = 2;

    private final EventLoop workerLoop;
    private final CellNode cell;
    private final CellInbox inbox;
    private final long deadlineNanos;
    private final Consumer<List<WorkerRequest>> answerWriter;

    // Only the worker uses these.
    private final Runnable sendToCellTask = this::sendToCell;
    private @Nullable Handover toCell;
    private int expectedBatchSize = MIN_EXPECTED_BATCH_SIZE;

    // Only the cell's thread uses these.
    private final Runnable sendToWorkerTask = this::sendToWorker;
    private @Nullable Handover toWorker;

    /** {@code answerWriter} runs on {@code workerLoop}, and gets requests that have a {@link WorkerRequest#answer}. */
    CellLink(EventLoop workerLoop, CellNode cell, CellInbox inbox, Consumer<List<WorkerRequest>> answerWriter) {
        this.workerLoop = workerLoop;
        this.cell = cell;
        this.inbox = inbox;
        this.answerWriter = answerWriter;
        deadlineNanos = cell.getDeadline().toNanos();
        inbox.addLink(this);
    }

    /** Only the worker may call this. */
    void submitRequest(WorkerRequest request) {
        Handover handover = openHandoverToCell();
        Ranking ranking = request.getRanking();
        if (ranking == null
                || !RankedBatch.shouldAdd(ranking, deadlineNanos)
                || cell.isSampleDue(request.arrivalNanos)) {
            handover.requests.add(request);
            return;
        }
        if (handover.rankedBatch == null) {
            handover.rankedBatch = new RankedBatch(this, expectedBatchSize);
        }
        handover.rankedBatch.addRequest(request.body, request.arrivalNanos, request);
    }

    /** Tells the cell the {@link WorkerRequest#deliveryResult}. Only the worker may call this. */
    void submitResult(WorkerRequest request) {
        Delivery delivery = request.getDelivery();
        if (delivery.isPartOfBatch()) {
            delivery.finish(Objects.requireNonNull(request.deliveryResult));
        } else {
            openHandoverToCell().requests.add(request);
        }
    }

    @Override
    public void returnBatch(FundedBatch batch) {
        openHandoverToCell().fundedBatches.add(batch);
    }

    private Handover openHandoverToCell() {
        if (toCell == null) {
            toCell = new Handover();
            EventLoops.runAfterIteration(workerLoop, sendToCellTask);
        }
        return toCell;
    }

    private void sendToCell() {
        Handover handover = Objects.requireNonNull(toCell);
        toCell = null;
        if (handover.rankedBatch != null) {
            expectedBatchSize = Math.max(MIN_EXPECTED_BATCH_SIZE, handover.rankedBatch.size() * 3 / 2);
        }
        inbox.addHandover(handover);
    }

    /** Only the cell's thread may call this. */
    void addAnswer(WorkerRequest request) {
        openHandoverToWorker().requests.add(request);
    }

    @Override
    public void deliverBatch(FundedBatch batch) {
        openHandoverToWorker().fundedBatches.add(batch);
    }

    private Handover openHandoverToWorker() {
        if (toWorker == null) {
            toWorker = new Handover();
            EventLoops.runAfterIteration(cell.getLoop(), sendToWorkerTask);
        }
        return toWorker;
    }

    /** Sends the answers before the iteration ends. Only the cell's thread may call this. */
    void sendToWorker() {
        Handover handover = toWorker;
        if (handover != null) {
            toWorker = null;
            workerLoop.execute(Halt.guardTask(() -> writeAnswers(handover)));
        }
    }

    private void writeAnswers(Handover handover) {
        List<WorkerRequest> requests = new ArrayList<>(handover.requests);
        for (FundedBatch batch : handover.fundedBatches) {
            for (int index = 0; index < batch.size(); index++) {
                var request = (WorkerRequest) batch.getCaller(index);
                request.answer = batch.createDelivery(index);
                requests.add(request);
            }
        }
        answerWriter.accept(requests);
    }
}
