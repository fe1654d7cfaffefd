package com.saltmarsh.benchmarks.micro;

import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.InvalidRequestException;
import com.saltmarsh.protocol.bidder.IndexMatcher;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.RefusedPrice;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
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

/** Measures the campaign index as a bidder calls it. A match includes hashing the request's values, but not parsing. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Fork(
        value = 1,
        jvmArgsAppend = {"-XX:MarkSweepDeadRatio=0", "-XX:+UseTransparentHugePages"})
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
public class MatchBenchmark {
    private static final int REQUEST_COUNT = 1 << 16;
    private static final long EPOCH_MILLIS = CatalogShape.END_TIME.toEpochMilli();

    @Param({"40000", "400000"})
    public int campaignCount;

    @Param
    public CatalogShape shape = CatalogShape.OPEN;

    private final IndexMatcher matcher = new IndexMatcher(1);
    private final byte[][] bodies = new byte[REQUEST_COUNT][];
    private final List<CatalogEntry> entries = new ArrayList<>();
    private int position;

    /** Parses each request just before its match, untimed, so that the caches are in the same state as on a bidder. */
    @State(Scope.Thread)
    public static class ParsedRequest {
        private @Nullable BidRequest request;

        @Setup(Level.Invocation)
        public void parseRequest(MatchBenchmark benchmark) throws InvalidRequestException {
            request = benchmark.parseNextRequest();
        }
    }

    @Setup
    public void buildIndex() {
        generateInput();
        long heapBytesBefore = measureHeapBytes();
        long startNanos = System.nanoTime();
        entries.forEach(matcher::putCampaign);
        System.out.printf(
                "[build %d ms, %d bytes per campaign] ",
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                (measureHeapBytes() - heapBytesBefore) / campaignCount);
    }

    @Benchmark
    public long findWinner(ParsedRequest parsed) {
        return sumPrices(Objects.requireNonNull(parsed.request), 1, EPOCH_MILLIS);
    }

    @Benchmark
    public long findSixteenCandidates(ParsedRequest parsed) {
        return sumPrices(Objects.requireNonNull(parsed.request), 16, EPOCH_MILLIS);
    }

    /** Two requests before the end time of {@link CatalogShape#TOP_ENDED}, and two after it. */
    @Benchmark
    public long startAndEndCampaigns() throws InvalidRequestException {
        long totalMicros = 0;
        for (long offsetMillis = -2; offsetMillis < 2; offsetMillis++) {
            totalMicros += sumPrices(parseNextRequest(), 1, EPOCH_MILLIS + offsetMillis);
        }
        return totalMicros;
    }

    @Benchmark
    public void replaceCampaign() {
        matcher.putCampaign(entries.get(advancePosition(campaignCount)));
    }

    @Benchmark
    public long replaceCampaignAndFindWinner(ParsedRequest parsed) {
        replaceCampaign();
        return findWinner(parsed);
    }

    @Benchmark
    public void exhaustAndRestoreCampaign() {
        int campaignIndex = advancePosition(campaignCount);
        matcher.setRefusedPrice(campaignIndex, 1);
        matcher.setRefusedPrice(campaignIndex, RefusedPrice.NONE);
    }

    private void generateInput() {
        CatalogShape.Input input = shape.new Input(campaignCount);
        for (int index = 0; index < campaignCount; index++) {
            entries.add(new CatalogEntry(index, index + 1, CampaignDefinition.of(input.createCampaign(index))));
            matcher.setRefusedPrice(index, input.isExhausted(index) ? 1 : RefusedPrice.NONE);
        }
        Arrays.setAll(bodies, input::createRequest);
    }

    private BidRequest parseNextRequest() throws InvalidRequestException {
        return matcher.parseRequest(ByteRange.wrap(bodies[advancePosition(REQUEST_COUNT)]));
    }

    private long sumPrices(BidRequest request, int maxCandidateCount, long epochMillis) {
        matcher.startMatch(request, 0, epochMillis);
        long totalMicros = 0;
        for (int count = 0; count < maxCandidateCount; count++) {
            Candidate candidate = matcher.nextCandidate();
            if (candidate == null) {
                break;
            }
            totalMicros += candidate.priceMicros();
        }
        return totalMicros;
    }

    private int advancePosition(int limit) {
        return Math.floorMod(position++, limit);
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
