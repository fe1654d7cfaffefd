package com.saltmarsh.benchmarks.micro;

import com.saltmarsh.auction.CampaignIndex;
import com.saltmarsh.auction.MatchCursor;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.BidRequestParser;
import com.saltmarsh.openrtb.InvalidRequestException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Measures the campaign index. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Fork(value = 1, jvmArgsAppend = "-XX:MarkSweepDeadRatio=0")
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
public class MatchBenchmark {
    private static final int REQUEST_COUNT = 1 << 16;
    private static final long EPOCH_MILLIS = 1_800_000_000_000L;

    @Param({"40000", "400000"})
    public int campaignCount;

    @Param
    public CatalogShape shape = CatalogShape.OPEN;

    private final BidRequestParser parser = new BidRequestParser();
    private final CampaignIndex index = new CampaignIndex(1);
    private final byte[][] bodies = new byte[REQUEST_COUNT][];
    private List<Campaign> campaigns = List.of();
    private int position;

    /** Parses each request just before its match, untimed, so that the caches are in the same state as on a bidder. */
    @State(Scope.Thread)
    public static class ParsedRequest {
        private @Nullable BidRequest request;

        @Setup(Level.Invocation)
        public void parseRequest(MatchBenchmark benchmark) throws InvalidRequestException {
            byte[] body = benchmark.bodies[benchmark.advancePosition(REQUEST_COUNT)];
            request = benchmark.parser.parse(body, 0, body.length);
        }
    }

    @Setup
    public void buildIndex() {
        generateInput();
        long heapBytesBefore = measureHeapBytes();
        long startNanos = System.nanoTime();
        for (int campaignIndex = 0; campaignIndex < campaignCount; campaignIndex++) {
            index.put(campaignIndex, campaigns.get(campaignIndex));
        }
        System.out.printf(
                "[build %d ms, %d bytes per campaign] ",
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                (measureHeapBytes() - heapBytesBefore) / campaignCount);
    }

    @Benchmark
    public long findWinner(ParsedRequest parsed) {
        return sumPrices(Objects.requireNonNull(parsed.request), 1);
    }

    @Benchmark
    public long findSixteenCandidates(ParsedRequest parsed) {
        return sumPrices(Objects.requireNonNull(parsed.request), 16);
    }

    @Benchmark
    public void replaceCampaign() {
        int campaignIndex = advancePosition(campaignCount);
        index.put(campaignIndex, campaigns.get(campaignIndex));
    }

    @Benchmark
    public void exhaustAndRestoreCampaign() {
        int campaignIndex = advancePosition(campaignCount);
        index.setExhausted(campaignIndex, true);
        index.setExhausted(campaignIndex, false);
    }

    private void generateInput() {
        Workload workload = shape.createWorkload(campaignCount);
        campaigns = workload.getCampaigns().stream().map(shape::adaptCampaign).toList();
        for (int requestIndex = 0; requestIndex < REQUEST_COUNT; requestIndex++) {
            bodies[requestIndex] = shape.createRequest(workload, requestIndex);
        }
    }

    private long sumPrices(BidRequest request, int maxCandidateCount) {
        index.loadRequest(request, EPOCH_MILLIS);
        MatchCursor cursor = index.match(0);
        long totalMicros = 0;
        for (int count = 0; count < maxCandidateCount && cursor.next(); count++) {
            totalMicros += cursor.priceMicros();
        }
        return totalMicros;
    }

    private int advancePosition(int limit) {
        position = position + 1 == limit ? 0 : position + 1;
        return position;
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
