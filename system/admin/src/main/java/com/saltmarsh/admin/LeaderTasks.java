package com.saltmarsh.admin;

import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.receipt.replication.StoreClients;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the leader's tasks that copy state to the gateways, each on its own thread. One more thread polls the ledger for all. */
final class LeaderTasks {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderTasks.class);

    /** A gateway that starts waits for up to two rounds of the membership. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private static final Duration FOLLOWER_POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

    /** One attempt to bring a copy up to date. */
    interface Round {
        /** Returns whether it succeeded. */
        boolean runRound(StoreClients clients) throws InterruptedException;
    }

    /** Runs {@code round} once in each {@code interval}, and when the leases, the nodes or the result of {@code trigger} change. */
    record Task(String name, Duration interval, Function<LedgerView, Object> trigger, Round round) {}

    private final LedgerClient ledgerClient;
    private final Supplier<StoreClients> clientFactory;
    private final BooleanSupplier isLeader;

    LeaderTasks(LedgerClient ledgerClient, Supplier<StoreClients> clientFactory, BooleanSupplier isLeader) {
        this.ledgerClient = ledgerClient;
        this.clientFactory = clientFactory;
        this.isLeader = isLeader;
    }

    /** The threads run until the process exits. */
    void startTasks(List<Task> tasks) {
        List<Semaphore> signals = tasks.stream().map(this::startTask).toList();
        Thread.ofPlatform().daemon().name("record-trigger").start(() -> pollTriggers(tasks, signals));
    }

    private void pollTriggers(List<Task> tasks, List<Semaphore> signals) {
        List<List<Object>> lastStates = List.of();
        while (true) {
            List<List<Object>> states = isLeader.getAsBoolean()
                    ? ledgerClient.readLocalLedger(ledger -> readStates(tasks, ledger))
                    : List.of();
            for (int index = 0; index < states.size(); index++) {
                if (lastStates.isEmpty() || !states.get(index).equals(lastStates.get(index))) {
                    signals.get(index).release();
                }
            }
            lastStates = states;
            LockSupport.parkNanos((states.isEmpty() ? FOLLOWER_POLL_INTERVAL : POLL_INTERVAL).toNanos());
        }
    }

    private static List<List<Object>> readStates(List<Task> tasks, LedgerView ledger) {
        List<Object> topology = List.of(
                ledger.getLeaseTable().getLeases().stream()
                        .map(CellLease::getId)
                        .toList(),
                List.copyOf(ledger.getNodes()));
        return tasks.stream()
                .map(task -> List.of(topology, task.trigger().apply(ledger)))
                .toList();
    }

    /** Returns the signal that starts a round early. */
    private Semaphore startTask(Task task) {
        var signal = new Semaphore(0);
        Thread.ofPlatform().daemon().name("record-" + task.name()).start(() -> {
            try (StoreClients clients = clientFactory.get()) {
                Duration delay = task.interval();
                while (true) {
                    var _ = signal.tryAcquire(delay.toNanos(), TimeUnit.NANOSECONDS);
                    signal.drainPermits();
                    delay = isLeader.getAsBoolean() && tryRunRound(task, clients) ? task.interval() : RETRY_INTERVAL;
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
        return signal;
    }

    private static boolean tryRunRound(Task task, StoreClients clients) throws InterruptedException {
        try {
            return task.round().runRound(clients);
        } catch (RuntimeException exception) {
            LOG.warn(
                    "Copying the {} to the gateways failed, and will be repeated: {}",
                    task.name(),
                    exception.toString());
            return false;
        }
    }
}
