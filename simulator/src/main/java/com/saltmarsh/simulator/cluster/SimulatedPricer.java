package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.bidder.PricerExecutor;
import com.saltmarsh.protocol.bidder.PricingTask;
import java.util.ArrayDeque;

/** A pricer's thread, which has a CPU of its own, and pauses and dies with its process. */
final class SimulatedPricer implements PricerExecutor {
    private record Job(PricingTask task, Runnable onDone) {}

    private final SimulatedProcess process;
    private final PricerModel model;
    private final ArrayDeque<Job> jobs = new ArrayDeque<>();

    SimulatedPricer(SimulatedProcess process, PricerModel model) {
        this.process = process;
        this.model = model;
    }

    @Override
    public String getName() {
        return model.name();
    }

    @Override
    public void execute(PricingTask task, Runnable onDone) {
        jobs.add(new Job(task, onDone));
        if (jobs.size() == 1) {
            runAfter(0, this::startAuction);
        }
    }

    private void startAuction() {
        Job job = jobs.element();
        if (job.task().trySelectAuction(process.clock.getNanos())) {
            runAfter(model.workNanos().getAsLong(), () -> {
                job.task().priceAuction(model, process.clock, _ -> {});
                startAuction();
            });
            return;
        }
        jobs.remove();
        if (!jobs.isEmpty()) {
            runAfter(0, this::startAuction);
        }
        process.submitInput(job.onDone());
    }

    private void runAfter(long delayNanos, Runnable step) {
        process.scheduler.scheduleAfter(delayNanos, () -> {
            if (process.isPaused()) {
                runAfter(process.pauseEndNanos - process.scheduler.getNanos(), step);
            } else if (process.isAlive()) {
                step.run();
            }
        });
    }
}
