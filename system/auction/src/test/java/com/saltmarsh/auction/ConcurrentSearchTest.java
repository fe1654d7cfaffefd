package com.saltmarsh.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.auction.BruteForceMatcher.Match;
import com.saltmarsh.auction.BruteForceMatcher.Request;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.TestRequests;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ConcurrentSearchTest {
    private static final int CAMPAIGN_COUNT = 300;
    private static final int READER_COUNT = 3;
    private static final int READS_PER_READER = 1500;
    private static final Instant NOW = Instant.ofEpochMilli(5);

    /** The state of one campaign after a write. Each write changes either the campaign or its exhaustion. */
    private record Write(int campaignIndex, long revision, Campaign campaign, boolean isExhausted) {}

    private record RevisedMatch(Match match, long revision) {}

    private record Answer(List<RevisedMatch> matches, boolean hasExhaustedMatch) {}

    /** A read that overlapped at most the writes from {@code minWriteCount} to {@code maxWriteCount}. */
    private record Read(Request request, Answer answer, int minWriteCount, int maxWriteCount) {}

    private final AtomicInteger finishedWriteCount = new AtomicInteger();
    private final List<Write> writes = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void everyAnswerEqualsBruteForceAtOneInstantOfItsRead(long seed) throws Exception {
        var random = new SplittableRandom(seed);
        var market = new RandomMarket(random);
        var index = new CampaignIndex(seed);
        List<Campaign> campaigns =
                IntStream.range(0, 2000).mapToObj(_ -> market.drawCampaign()).toList();
        var state = new Write[CAMPAIGN_COUNT];
        List<Future<List<Read>>> futures = new ArrayList<>();
        try (var executor = Executors.newFixedThreadPool(READER_COUNT)) {
            for (int readerIndex = 0; readerIndex < READER_COUNT; readerIndex++) {
                List<Request> requests = IntStream.range(0, READS_PER_READER)
                        .mapToObj(_ -> market.drawRequest())
                        .toList();
                futures.add(executor.submit(createReader(index.createSearcher(readerIndex), requests)));
            }
            while (!futures.stream().allMatch(Future::isDone)) {
                int campaignIndex = random.nextInt(CAMPAIGN_COUNT);
                Write previous = state[campaignIndex];
                Write write;
                if (previous == null || random.nextBoolean()) {
                    boolean isExhausted = previous != null && previous.isExhausted();
                    write = new Write(campaignIndex, writes.size(), market.drawElement(campaigns), isExhausted);
                    index.put(campaignIndex, write.revision(), write.campaign(), Set.of());
                } else {
                    write = new Write(campaignIndex, previous.revision(), previous.campaign(), !previous.isExhausted());
                    index.setExhausted(campaignIndex, write.isExhausted());
                }
                state[campaignIndex] = write;
                writes.add(write);
                finishedWriteCount.incrementAndGet();
            }
        }
        int matchCount = 0;
        for (Future<List<Read>> future : futures) {
            matchCount += checkReads(future.get());
        }
        assertThat(matchCount).isPositive();
    }

    @Test
    void writerDoesNotWaitForSuspendedReaderThatHasHold() {
        var index = new CampaignIndex(1);
        var attemptCount = new AtomicInteger();

        // The reader is suspended in each of its first attempts until a write on another thread has finished.
        int result = index.createSearcher(1).readSnapshot(() -> {
            int attempt = attemptCount.incrementAndGet();
            if (attempt < 10) {
                CompletableFuture.runAsync(() -> index.setRefusedPrice(0, attempt))
                        .join();
            }
            return attempt;
        });

        assertThat(result).isEqualTo(10);
    }

    @Test
    void changeOfReleasedMoneyRepeatsNoRead() {
        var index = new CampaignIndex(1);
        var attemptCount = new AtomicInteger();

        int result = index.createSearcher(1).readSnapshot(() -> {
            index.setRefusedPrice(0, -1);
            return attemptCount.incrementAndGet();
        });

        assertThat(result).isOne();
    }

    @Test
    void readerTimesOutWhileWriterIsSuspended() {
        var index = new CampaignIndex(1);
        CampaignSearcher searcher = index.createSearcher(1);
        searcher.setDeadlineCheck(() -> true);

        index.lock.beginWrite();

        assertThatThrownBy(() -> searcher.readSnapshot(() -> 0)).isInstanceOf(MatchTimeoutException.class);
    }

    @Test
    void propagatesOnlyTheExceptionOfConsistentRead() {
        var index = new CampaignIndex(1);
        var attemptCount = new AtomicInteger();

        assertThatThrownBy(() -> index.createSearcher(1).readSnapshot(() -> {
                    index.setExhausted(0, true);
                    throw new IllegalStateException("attempt " + attemptCount.incrementAndGet());
                }))
                .hasMessage("attempt 2");
    }

    private Callable<List<Read>> createReader(CampaignSearcher searcher, List<Request> requests) {
        return () -> {
            List<Read> reads = new ArrayList<>();
            // A read that is slower than a hold would otherwise never end, because the writer never pauses.
            var checkCount = new AtomicInteger();
            searcher.setDeadlineCheck(() -> checkCount.incrementAndGet() > 50);
            for (Request request : requests) {
                BidRequest parsed = TestRequests.parseRequest(request.formatJson());
                int minWriteCount = finishedWriteCount.get();
                checkCount.set(0);
                try {
                    Answer answer = searcher.readSnapshot(() -> search(searcher, parsed));
                    reads.add(new Read(request, answer, minWriteCount, finishedWriteCount.get() + 1));
                } catch (MatchTimeoutException _) {
                    // A timeout is not a wrong answer.
                }
            }
            return reads;
        };
    }

    private static Answer search(CampaignSearcher searcher, BidRequest request) {
        searcher.loadRequest(request, NOW.toEpochMilli(), List.of());
        MatchCursor cursor = searcher.match(0);
        List<RevisedMatch> matches = new ArrayList<>();
        while (cursor.next()) {
            matches.add(new RevisedMatch(
                    new Match(cursor.campaignIndex(), cursor.creativeIndex(), cursor.priceMicros(), cursor.dealId()),
                    cursor.revision()));
        }
        return new Answer(matches, cursor.hasExhaustedMatch());
    }

    /** Returns the number of matches in {@code reads}, which are those of one reader in order. */
    private int checkReads(List<Read> reads) {
        var state = new Write[CAMPAIGN_COUNT];
        int writeCount = 0;
        int matchCount = 0;
        for (Read read : reads) {
            for (; writeCount < read.minWriteCount(); writeCount++) {
                state[writes.get(writeCount).campaignIndex()] = writes.get(writeCount);
            }
            List<RevisedMatch> actual = new ArrayList<>(read.answer().matches());
            assertThat(actual)
                    .isSortedAccordingTo(
                            Comparator.comparingLong(revised -> -revised.match().priceMicros()));
            actual.sort(Comparator.comparingInt(revised -> revised.match().campaignIndex()));
            assertThat(isAnswerAtAnyInstant(new Answer(actual, read.answer().hasExhaustedMatch()), read, state))
                    .as("%s equals the brute-force answer at one instant", read)
                    .isTrue();
            matchCount += actual.size();
        }
        return matchCount;
    }

    private boolean isAnswerAtAnyInstant(Answer actual, Read read, Write[] initialState) {
        var funded = new TreeMap<Integer, RevisedMatch>();
        var exhausted = new TreeMap<Integer, RevisedMatch>();
        Consumer<Write> applyWrite = write -> {
            funded.remove(write.campaignIndex());
            exhausted.remove(write.campaignIndex());
            BruteForceMatcher.findMatch(write.campaignIndex(), write.campaign(), read.request(), NOW)
                    .ifPresent(match -> (write.isExhausted() ? exhausted : funded)
                            .put(write.campaignIndex(), new RevisedMatch(match, write.revision())));
        };
        Arrays.stream(initialState).filter(Objects::nonNull).forEach(applyWrite);
        for (int writeCount = read.minWriteCount(); ; writeCount++) {
            if (funded.size() == actual.matches().size()
                    && actual.equals(new Answer(List.copyOf(funded.values()), !exhausted.isEmpty()))) {
                return true;
            }
            if (writeCount >= Math.min(read.maxWriteCount(), writes.size())) {
                return false;
            }
            applyWrite.accept(writes.get(writeCount));
        }
    }
}
