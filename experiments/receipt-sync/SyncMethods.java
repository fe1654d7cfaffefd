import com.sun.nio.file.ExtendedOpenOption;
import java.lang.management.ManagementFactory;

/**
 * Compares ways to make one group of receipts durable: 4,200 bytes every millisecond, which is 70,000 bids/s.
 * The results are in journal/receipt-log.md.
 *
 * <p>Usage: java SyncMethods.java DIRECTORY
 */
enum Method {
    APPEND,
    ZEROED,
    ZEROED_DSYNC,
    ZEROED_DIRECT,
    ZEROED_DIRECT_DSYNC
}

static final int GROUP_BYTES = 4200;
static final int GROUP_COUNT = 3000;
static final int PAGE_BYTES = 4096;

void main(String[] arguments) throws IOException {
    for (int round = 0; round < 3; round++) {
        for (Method method : Method.values()) {
            Path file = Files.createTempFile(Path.of(arguments[0]), "sync", "");
            measureMethod(method, file);
            Files.delete(file);
        }
    }
}

void measureMethod(Method method, Path file) throws IOException {
    boolean isDirect = method.name().contains("DIRECT");
    boolean isDsync = method.name().contains("DSYNC");
    Set<OpenOption> options = new HashSet<>(Set.of(StandardOpenOption.WRITE));
    if (isDirect) {
        options.add(ExtendedOpenOption.DIRECT);
    }
    if (isDsync) {
        options.add(StandardOpenOption.DSYNC);
    }
    ByteBuffer bytes = ByteBuffer.allocateDirect(1 << 20).alignedSlice(PAGE_BYTES);
    long[] nanos = new long[GROUP_COUNT];
    try (FileChannel channel = FileChannel.open(file, options)) {
        for (long offset = 0; method != Method.APPEND && offset < 16 << 20; offset += 256 << 10) {
            channel.write(bytes.slice(0, 256 << 10), offset);
        }
        channel.force(true);
        for (int index = 0; index < 3 * PAGE_BYTES; index++) {
            bytes.put(index, (byte) index);
        }
        long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int index = 0; index < GROUP_COUNT; index++) {
            long startNanos = System.nanoTime();
            int alignment = isDirect ? PAGE_BYTES : 1;
            int start = index * GROUP_BYTES / alignment * alignment;
            int end = Math.ceilDiv((index + 1) * GROUP_BYTES, alignment) * alignment;
            channel.write(bytes.slice(0, end - start), start);
            if (!isDsync) {
                channel.force(false);
            }
            nanos[index] = System.nanoTime() - startNanos;
            LockSupport.parkNanos(1_000_000 - nanos[index]);
        }
        long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos;
        Arrays.sort(nanos);
        System.out.printf(
                "%-20s p50=%d us p99=%d us cpu=%d us%n",
                method,
                nanos[GROUP_COUNT / 2] / 1000,
                nanos[GROUP_COUNT * 99 / 100] / 1000,
                cpuNanos / GROUP_COUNT / 1000);
    }
}
