package com.saltmarsh.node.wallet;

import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.wallet.Timekeeper;
import com.saltmarsh.raft.RaftLog;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The metrics whose names start with {@code saltmarsh_wallet_}. A scrape never waits for the wallet's event loop. */
final class WalletMetrics {
    static final long SAMPLE_INTERVAL_MILLIS = 250;
    private static final String PREFIX = "saltmarsh_wallet_";

    final Gauge isLeader;
    final Gauge peerConnections;
    final Gauge snapshotSeconds;
    final Gauge damagedHistoryFiles;
    final Counter electionsWon;
    final Counter entries;
    final Counter entryBytes;
    final Counter snapshots;

    private final PrometheusRegistry registry;
    private final RaftLog log;
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final Map<Class<?>, CounterDataPoint> messagesByType = new ConcurrentHashMap<>();
    private final Counter messages;
    private final Counter loopCpuSeconds;
    private final Gauge hasLeader;
    private final Gauge reachableReplicas;
    private final Gauge appliedIndex;
    private final Gauge uncommittedBytes;
    private final Gauge campaigns;
    private final Gauge leases;
    private final Gauge streams;
    private final Gauge reportLagSeconds;
    private final Gauge inDoubtMicros;
    private final Gauge clockOffsetSeconds;
    private long sampledCpuNanos;

    WalletMetrics(PrometheusRegistry registry, RaftLog log) {
        this.registry = registry;
        this.log = log;
        isLeader = addGauge("is_leader", "1 if this replica leads");
        hasLeader = addGauge("has_leader", "1 if this replica leads or follows a leader");
        reachableReplicas = addGauge("reachable_replicas", "Replicas that answer probes, this one included");
        damagedHistoryFiles = addGauge(
                "damaged_history_files",
                "Damaged files of the audit log and daily spend, as of the last scrubbing pass");
        electionsWon = addCounter("elections_won_total", "Terms that this replica has led");
        peerConnections = addGauge("peer_connections", "Connected gateways and bidders");
        messages = addCounter("messages_total", "Messages from gateways and bidders", "type");
        entries = addCounter("entries_total", "Committed log entries");
        entryBytes = addCounter("entry_bytes_total", "Size of the committed log entries");
        appliedIndex = addGauge("applied_index", "Index of the last applied log entry");
        uncommittedBytes = addGauge("uncommitted_bytes", "Size of the leader's entries that wait for a quorum");
        snapshots = addCounter("snapshots_total", "Snapshots taken");
        snapshotSeconds = addGauge("snapshot_seconds", "Time that a background thread took to write the last snapshot");
        loopCpuSeconds =
                addCounter("loop_cpu_seconds_total", "CPU time of the ledger's thread; a rate of 1 is saturation");
        campaigns = addGauge("campaigns", "Campaigns in the ledger");
        leases = addGauge("leases", "Cell leases that are not closed", "state");
        streams = addGauge("streams", "Streams that are not closed");
        reportLagSeconds = addGauge("report_lag_seconds", "Age of the oldest as_of among the leases");
        clockOffsetSeconds =
                addGauge("clock_offset_seconds", "How far the wall clock of this replica is ahead of ledger time");
        inDoubtMicros = addGauge("in_doubt_micros", "Money in doubt, over all campaigns");
    }

    /** Runs on the wallet's event loop. */
    void countMessage(Message message) {
        messagesByType
                .computeIfAbsent(message.getClass(), type -> messages.labelValues(type.getSimpleName()))
                .inc();
    }

    /** Runs on the wallet's event loop. */
    void sampleLedger(Ledger ledger, Timekeeper timekeeper) {
        long nowMillis = timekeeper.getLedgerClock().getEpochMillis();
        if (timekeeper.isSynchronized()) {
            clockOffsetSeconds.set(timekeeper.measureOffsets().ownMillis() / 1e3);
        }
        long cpuNanos = threads.getCurrentThreadCpuTime();
        loopCpuSeconds.inc((cpuNanos - sampledCpuNanos) / 1e9);
        sampledCpuNanos = cpuNanos;
        hasLeader.set(log.findLeader().isPresent() ? 1 : 0);
        reachableReplicas.set(log.listReachableReplicas().size());
        uncommittedBytes.set((double) log.getUncommittedBytes());
        appliedIndex.set((double) ledger.getAppliedIndex());
        campaigns.set(ledger.getCampaigns().getCatalog().getCampaignCount());

        Collection<CellLease> cellLeases = ledger.getLeaseTable().getLeases();
        for (LeaseState state : List.of(LeaseState.OPEN, LeaseState.FENCED, LeaseState.IN_DOUBT)) {
            long leaseCount = cellLeases.stream()
                    .filter(lease -> lease.getState() == state)
                    .count();
            leases.labelValues(state.name().toLowerCase(Locale.ROOT)).set((double) leaseCount);
        }
        streams.set(
                cellLeases.stream().mapToInt(lease -> lease.getStreams().size()).sum());
        long asOfMillis = cellLeases.stream()
                .mapToLong(lease -> lease.getProgress().asOfMillis())
                .reduce(nowMillis, Math::min);
        reportLagSeconds.set((nowMillis - asOfMillis) / 1e3);
        inDoubtMicros.set(cellLeases.stream()
                .filter(lease -> lease.getState() == LeaseState.IN_DOUBT)
                .mapToDouble(CellLease::getTotalHeldMicros)
                .sum());
    }

    private Gauge addGauge(String name, String help, String... labelNames) {
        return Gauge.builder()
                .name(PREFIX + name)
                .help(help)
                .labelNames(labelNames)
                .withoutExemplars()
                .register(registry);
    }

    private Counter addCounter(String name, String help, String... labelNames) {
        return Counter.builder()
                .name(PREFIX + name)
                .help(help)
                .labelNames(labelNames)
                .withoutExemplars()
                .register(registry);
    }
}
