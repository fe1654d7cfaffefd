package com.saltmarsh.benchmarks.micro;

import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.load.workload.WorkloadSpec;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.InvalidRequestException;
import com.saltmarsh.protocol.bidder.IndexMatcher;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Measures the microseconds to parse and match a request of the load generator, and prints the cost of building the
 * index. {@link AuctionComparison} runs it.
 */
public final class AuctionCost implements ToDoubleFunction<String> {
    private static final int REQUEST_COUNT = 1 << 16;
    private static final long EPOCH_MILLIS = 1_800_000_000_000L;
    private static final int CASCADE_CANDIDATE_COUNT = 16;

    /** Several times a core's second-level cache, which other work between two batches would replace. */
    private final long[] evictionBuffer = new long[8 * 1024 * 1024 / Long.BYTES];

    private final IndexMatcher matcher = new IndexMatcher(1);
    private final byte[][] bodies = new byte[REQUEST_COUNT][];
    private int position;
    private long checksum;

    /** A socket read leaves each body in the cache, so a batch is copied before it is timed. */
    private final ByteRange[] batch = new ByteRange[64];

    private final byte[][] batchBuffers = new byte[batch.length][1 << 14];

    private final int campaignCount;

    /** The traffic is MIXED, DEALS, OPEN, or a directory of requests that are matched against the mixed catalog. */
    public AuctionCost(String traffic, int campaignCount, long seed) throws IOException {
        this.campaignCount = campaignCount;
        boolean isDirectory = Files.isDirectory(Path.of(traffic));
        buildIndex(generateInput(WorkloadSpec.createZipf(seed, campaignCount, 60_000, 10)
                .withTraffic(WorkloadSpec.Traffic.valueOf(isDirectory ? "MIXED" : traffic))
                .withDefaultRestrictions()));
        if (isDirectory) {
            readRequests(Path.of(traffic));
        }
    }

    /** Runs one round of a case, and returns its microseconds per request. The case {@code checksum} covers all prices. */
    @Override
    public double applyAsDouble(String caseName) {
        return switch (caseName) {
            case "parse" -> measureMicros(0, batch.length, /* isCold= */ false);
            case "warm" -> measureMicros(1, batch.length, /* isCold= */ false);
            case "cold_32" -> measureMicros(1, 32, /* isCold= */ true);
            case "cold_8" -> measureMicros(1, 8, /* isCold= */ true);
            case "socket" -> measureMicrosBetweenSystemCalls();
            case "cascade" -> {
                exhaustCampaigns();
                yield measureMicros(CASCADE_CANDIDATE_COUNT, batch.length, /* isCold= */ false);
            }
            case "checksum" -> Long.hashCode(checksum);
            default -> throw new IllegalArgumentException("case=%s does not exist".formatted(caseName));
        };
    }

    private List<CatalogEntry> generateInput(WorkloadSpec spec) {
        var workload = new Workload(spec);
        Arrays.setAll(bodies, index -> workload.createRequestJson(0, index));
        List<CatalogEntry> entries = new ArrayList<>();
        workload.getCampaigns()
                .forEach(campaign -> entries.add(new CatalogEntry(
                        entries.size(), 1, CampaignDefinition.of(campaign).withoutMarkup())));
        return entries;
    }

    private void readRequests(Path directory) throws IOException {
        List<byte[]> samples = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.filter(path -> path.toString().endsWith(".json"))
                    .sorted()
                    .toList()) {
                samples.add(Files.readAllBytes(path));
            }
        }
        samples.removeIf(this::isRefused);
        var random = new SplittableRandom(1);
        Arrays.setAll(bodies, _ -> samples.get(random.nextInt(samples.size())));
    }

    private boolean isRefused(byte[] body) {
        try {
            matcher.parseRequest(ByteRange.wrap(body));
            return false;
        } catch (InvalidRequestException _) {
            return true;
        }
    }

    private void buildIndex(List<CatalogEntry> entries) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startHeapBytes = measureHeapBytes();
        long startAllocatedBytes = threads.getCurrentThreadAllocatedBytes();
        long startNanos = System.nanoTime();
        entries.forEach(matcher::putCampaign);
        System.out.printf(
                "put_us=%.1f put_allocated_bytes=%d campaign_bytes=%d%n",
                (System.nanoTime() - startNanos) / 1e3 / entries.size(),
                (threads.getCurrentThreadAllocatedBytes() - startAllocatedBytes) / entries.size(),
                (measureHeapBytes() - startHeapBytes) / entries.size());
    }

    /** Exhausts the same half of the campaigns in each call. */
    private void exhaustCampaigns() {
        var random = new SplittableRandom(1);
        for (int campaignIndex = 0; campaignIndex < campaignCount; campaignIndex++) {
            matcher.setRefusedPrice(campaignIndex, random.nextInt(2));
        }
    }

    private double measureMicros(int candidateLimit, int batchSize, boolean isCold) {
        int batchCount = 250;
        long totalNanos = 0;
        for (int count = 0; count < batchCount; count++) {
            for (int index = 0; isCold && index < evictionBuffer.length; index += 8) {
                evictionBuffer[index]++;
            }
            try {
                totalNanos += measureBatchNanos(batchSize, candidateLimit);
            } catch (InvalidRequestException exception) {
                throw new IllegalStateException(exception);
            }
        }
        return totalNanos / 1e3 / batchSize / batchCount;
    }

    /** Sends each request through a loopback connection, as a worker receives it, and times only the auction. */
    private double measureMicrosBetweenSystemCalls() {
        int requestCount = 16_000;
        long totalNanos = 0;
        ByteBuffer buffer = ByteBuffer.allocateDirect(1024);
        try (var server = ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                var client = SocketChannel.open(server.getLocalAddress());
                var accepted = server.accept()) {
            client.setOption(StandardSocketOptions.TCP_NODELAY, true);
            for (int count = 0; count < requestCount; count++) {
                client.write(buffer.clear());
                accepted.read(buffer.clear());
                if (count % 8 == 0) {
                    LockSupport.parkNanos(1000);
                }
                totalNanos += measureBatchNanos(1, 1);
            }
        } catch (IOException | InvalidRequestException exception) {
            throw new IllegalStateException(exception);
        }
        return totalNanos / 1e3 / requestCount;
    }

    private long measureBatchNanos(int batchSize, int candidateLimit) throws InvalidRequestException {
        for (int index = 0; index < batchSize; index++) {
            byte[] body = bodies[position++ & (REQUEST_COUNT - 1)];
            System.arraycopy(body, 0, batchBuffers[index], 0, body.length);
            batch[index] = new ByteRange(batchBuffers[index], 0, body.length);
        }
        long startNanos = System.nanoTime();
        for (int index = 0; index < batchSize; index++) {
            runAuction(batch[index], candidateLimit);
        }
        return System.nanoTime() - startNanos;
    }

    private void runAuction(ByteRange body, int candidateLimit) throws InvalidRequestException {
        BidRequest request = matcher.parseRequest(body);
        for (int index = 0; candidateLimit > 0 && index < request.impressions().size(); index++) {
            matcher.startMatch(request, index, EPOCH_MILLIS);
            int count = 0;
            for (Candidate candidate;
                    count < candidateLimit && (candidate = matcher.nextCandidate()) != null;
                    count++) {
                checksum = 31 * checksum + candidate.priceMicros();
            }
            checksum += count == 0 && matcher.hasExhaustedMatch() ? 1 : 0;
        }
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
