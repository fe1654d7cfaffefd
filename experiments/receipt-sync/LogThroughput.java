import com.saltmarsh.protocol.cell.ReceiptLog;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.receipt.LogListener;
import com.saltmarsh.receipt.ReceiptNode;
import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.security.SecretsDirectory;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.Transport;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.ManagementFactory;
import org.HdrHistogram.Recorder;

/**
 * Drives one receipt log and its backups open loop. Prints the time from a receipt's intended append to its sync, the
 * CPU of the receipt threads, and the bytes per bid. The results are in journal/receipt-log.md.
 *
 * <p>Usage: java -cp 'system/target/saltmarsh.jar:system/target/lib/*' LogThroughput.java NEW_DIRECTORY RATE SECONDS BACKUP_COUNT
 */
static final int WARM_UP_SECONDS = 3;

final Recorder latencyNanos = new Recorder(3);
volatile long startNanos;

void main(String[] arguments) throws Exception {
    Path root = Path.of(arguments[0]);
    long rate = Long.parseLong(arguments[1]);
    long seconds = Long.parseLong(arguments[2]);
    SecretsDirectory.initialize(root.resolve("secrets"));
    ClusterTls tls = ClusterTls.load(root.resolve("secrets"));
    List<NodeInfo> stores = new ArrayList<>();
    for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
        String name = "backup-" + index;
        ReceiptNode backup = ReceiptNode.open(root.resolve(name), tls, new PrometheusRegistry());
        int port = new Transport(EventLoops.createLoop("peer"), tls)
                .listen(new Address("127.0.0.1", 0), name, Map.of(ReceiptNode.SERVICE, backup::createListener))
                .getPort();
        stores.add(new NodeInfo(NodeInfo.Role.GATEWAY, name, 1, name, "", "127.0.0.1:" + port, ""));
    }
    ReceiptNode gateway = ReceiptNode.open(root.resolve("gateway"), tls, new PrometheusRegistry());
    ReceiptLog log = gateway.startLog(Runnable::run, createListener(rate));
    log.assignBackups(new NodeInfo(NodeInfo.Role.GATEWAY, "gateway", 1, "gateway", "", "", ""), stores, 3);
    log.openLog(1);

    var random = new SplittableRandom(1);
    long bidCount = rate * (WARM_UP_SECONDS + seconds);
    long startCpuNanos = 0;
    startNanos = System.nanoTime();
    for (long index = 0; index < bidCount; index++) {
        long delayNanos = startNanos + index * 1_000_000_000 / rate - System.nanoTime();
        if (delayNanos > 0) {
            log.requestSync();
            Thread.sleep(Duration.ofNanos(Math.max(delayNanos, 500_000)));
        }
        if (index == rate * WARM_UP_SECONDS) {
            latencyNanos.reset();
            startCpuNanos = sumReceiptCpuNanos();
        }
        long streamId = 200 + index % 12;
        long sequence = 50_000_000 + index / 12;
        int campaignIndex = (int) Math.exp(random.nextDouble(Math.log(40_000)));
        String requestId = new UUID(random.nextLong(), random.nextLong()).toString();
        log.appendReceipt(new Receipt(streamId, sequence, campaignIndex, 2500, System.currentTimeMillis(), requestId, "1"));
        log.appendOutcome(streamId, sequence, true);
    }
    var histogram = latencyNanos.getIntervalHistogram();
    double cores = (sumReceiptCpuNanos() - startCpuNanos) / 1e9 / seconds;
    log.closeLog();
    gateway.close();
    try (Stream<Path> files = Files.list(root.resolve("gateway/receipts/lease-1"))) {
        System.out.printf(
                "p50=%d us p99=%d us p99.9=%d us max=%d us cores=%.3f bytes_per_bid=%.1f%n",
                histogram.getValueAtPercentile(50) / 1000,
                histogram.getValueAtPercentile(99) / 1000,
                histogram.getValueAtPercentile(99.9) / 1000,
                histogram.getMaxValue() / 1000,
                cores,
                files.mapToDouble(file -> file.toFile().length()).sum() / bidCount);
    }
}

long sumReceiptCpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().startsWith("receipt-"))
            .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
            .sum();
}

LogListener createListener(long rate) {
    return new LogListener() {
        private long syncedCount;

        @Override
        public void onLogSynced(long leaseId, long position) {
            long elapsedNanos = System.nanoTime() - startNanos;
            for (; syncedCount < position / 2; syncedCount++) {
                latencyNanos.recordValue(elapsedNanos - syncedCount * 1_000_000_000 / rate);
            }
        }

        @Override
        public void onLogBackedUp(long leaseId, long position) {}

        @Override
        public void onLogRead(LogReport report) {}

        @Override
        public void onLogFailed() {
            System.exit(1);
        }
    };
}
