package com.saltmarsh.receipt.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.receipt.storage.LoggedReceipt.Delivery;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares scans, in the smallest possible pages, with the receipts from which a random log was written. */
class LogScannerTest {
    private static final long LEASE_ID = 1;
    private static final List<SequenceRange> SUMMED_RANGES =
            List.of(new SequenceRange(2, 10, 90), new SequenceRange(2, 91, 170), new SequenceRange(3, 0, 120));

    @TempDir
    Path directory;

    private final List<LoggedReceipt> loggedReceipts = new ArrayList<>();
    private long lastPosition;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void listsOrSumsEachMatchingReceiptOnce(long seed) throws IOException {
        var random = new SplittableRandom(seed);
        ReceiptStore store = writeLog(random);
        for (int iteration = 0; iteration < 100; iteration++) {
            long fromMillis = random.nextLong(-50, 200);
            var filter = new ReceiptFilter(
                    new TimeRange(fromMillis, fromMillis + random.nextLong(250)), random.nextInt(-1, 2));
            List<LoggedReceipt> expectedReceipts = new ArrayList<>();
            Map<String, Long> expectedAggregates = new HashMap<>();
            for (LoggedReceipt logged : loggedReceipts) {
                Receipt receipt = logged.receipt();
                if (filter.matchesReceipt(receipt) && !isSummed(receipt)) {
                    expectedReceipts.add(logged);
                } else if (filter.matchesReceipt(receipt) && logged.delivery() == Delivery.SENT) {
                    expectedAggregates.merge("campaign " + receipt.campaignIndex(), receipt.priceMicros(), Long::sum);
                    var range = new SequenceRange(receipt.streamId(), receipt.sequence(), receipt.sequence() + 1);
                    extendBounds(expectedAggregates, range, logged.position());
                }
            }

            List<LoggedReceipt> receipts = new ArrayList<>();
            Map<String, Long> aggregates = new HashMap<>();
            List<LogScanner.Page> pages = scanPages(store, filter);
            for (LogScanner.Page page : pages) {
                receipts.addAll(page.listedReceipts());
                ReceiptSummary summary = page.summary();
                summary.rows()
                        .forEach(row ->
                                aggregates.merge("campaign " + row.campaignIndex(), row.confirmedMicros(), Long::sum));
                summary.bounds().forEach(range -> extendBounds(aggregates, range, summary.firstPosition()));
            }
            pages.getLast().undecidedReceipts().stream()
                    .filter(logged -> !isSummed(logged.receipt()))
                    .forEach(receipts::add);

            assertThat(receipts).as("%s", filter).containsExactlyInAnyOrderElementsOf(expectedReceipts);
            assertThat(aggregates).as("%s", filter).isEqualTo(expectedAggregates);
        }
    }

    private static boolean isSummed(Receipt receipt) {
        return SUMMED_RANGES.stream()
                .anyMatch(range -> range.streamId() == receipt.streamId()
                        && range.fromSequence() <= receipt.sequence()
                        && receipt.sequence() < range.toSequence());
    }

    private static void extendBounds(Map<String, Long> aggregates, SequenceRange range, long position) {
        aggregates.merge("from " + range.streamId(), range.fromSequence(), Math::min);
        aggregates.merge("to " + range.streamId(), range.toSequence(), Math::max);
        aggregates.merge("position", position, Math::min);
    }

    private List<LogScanner.Page> scanPages(ReceiptStore store, ReceiptFilter filter) throws IOException {
        List<LogScanner.Page> pages = new ArrayList<>();
        for (long position = 1;
                position <= lastPosition;
                position = pages.getLast().nextPosition()) {
            List<LoggedReceipt> undecided =
                    pages.isEmpty() ? List.of() : pages.getLast().undecidedReceipts();
            var query = new LogScanner.Query(
                    new Extent(LEASE_ID, position, lastPosition), filter, SUMMED_RANGES, List.of(), undecided);
            pages.add(LogScanner.scanPage(store, query, Duration.ZERO));
        }
        return pages;
    }

    /** Writes 20 segments, because reopening a store seals them. Outcomes are out of order, and cross segments. */
    private ReceiptStore writeLog(SplittableRandom random) throws IOException {
        List<LoggedReceipt> undecided = new ArrayList<>();
        long sequence = 0;
        while (lastPosition < 400) {
            var records = new WireWriter();
            long firstPosition = lastPosition + 1;
            do {
                lastPosition++;
                if (undecided.isEmpty() || lastPosition == 400 || random.nextInt(5) < 2) {
                    var receipt = new Receipt(
                            random.nextLong(2, 5),
                            sequence,
                            random.nextInt(2),
                            random.nextLong(1, 9000),
                            sequence + random.nextLong(5),
                            "request-" + sequence,
                            "1");
                    sequence++;
                    LogRecord.writeReceipt(receipt, records);
                    undecided.add(new LoggedReceipt(receipt, lastPosition, Delivery.UNKNOWN));
                } else {
                    LoggedReceipt logged = undecided.remove(random.nextInt(undecided.size()));
                    boolean isSent = random.nextInt(4) > 0;
                    LogRecord.writeOutcome(
                            logged.receipt().streamId(), logged.receipt().sequence(), isSent, records);
                    loggedReceipts.add(new LoggedReceipt(
                            logged.receipt(), logged.position(), isSent ? Delivery.SENT : Delivery.VOID));
                }
            } while (lastPosition % 20 != 0);
            ReceiptStore.open(directory)
                    .storeBlocks(LEASE_ID, List.of(Block.encode(LEASE_ID, firstPosition, lastPosition, records)));
        }
        loggedReceipts.addAll(undecided);
        return ReceiptStore.open(directory);
    }
}
