package com.saltmarsh.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.PrunedReceipts.LogBound;
import com.saltmarsh.protocol.ledger.PrunedReceipts.StreamBound;
import com.saltmarsh.protocol.model.Amounts;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A ledger with a year of hourly repricing, or of bidders that come and go. */
class AgedLedgerTest {
    private static final int STREAM_COUNT = 365_000;
    private static final int STREAMS_PER_LEASE = 32;
    private static final int CAMPAIGN_COUNT = 200;
    private static final int HOUR_COUNT = 365 * 24;

    private final Ledger ledger = new Ledger(LedgerSnapshot.createEmpty());

    /** Unlike the time on the wallet's event loop, the allocation does not depend on the machine's load. */
    @Test
    void appliesRollupAndPruneWithoutCopyingEveryBound() {
        applyRollupAndPrune(0, STREAM_COUNT);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        applyRollupAndPrune(STREAM_COUNT - 300, STREAM_COUNT + 100);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(2L * STREAM_COUNT);
        assertThat(ledger.getDailySpend().streams().size()).isEqualTo(STREAM_COUNT + 100);
        assertThat(ledger.getPrunedReceipts().streams().size()).isEqualTo(STREAM_COUNT + 100);
    }

    @Test
    void mergesBoundsLikeSortedMapAndKeepsEarlierLists() {
        var random = new Random(1);
        List<StreamBound> allChanges = new ArrayList<>();
        List<StreamBound> bounds = List.of();
        for (int round = 0; round < 40; round++) {
            List<StreamBound> changes = Stream.generate(
                            () -> new StreamBound(random.nextInt(5000), random.nextInt(100)))
                    .limit(random.nextInt(300))
                    .toList();
            allChanges.addAll(changes);
            List<StreamBound> previous = bounds;
            List<StreamBound> previousCopy = List.copyOf(bounds);

            bounds = StreamBound.mergeBounds(previous, changes);

            assertThat(previous).isEqualTo(previousCopy);
            assertThat(bounds)
                    .isEqualTo(StreamBound.mapSequences(allChanges).entrySet().stream()
                            .map(entry -> new StreamBound(entry.getKey(), entry.getValue()))
                            .toList());
        }
    }

    @Test
    void keepsNoHeapPerRevision() {
        List<List<CampaignChange>> changes = List.of(createChanges(1000), createChanges(2000));
        repriceUntilAuditLogIsArchived(changes, 1);
        long startBytes = measureLiveHeapBytes();

        repriceUntilAuditLogIsArchived(changes, HOUR_COUNT);

        assertThat(measureLiveHeapBytes() - startBytes).isLessThan(2L * CAMPAIGN_COUNT * HOUR_COUNT);
        assertThat(ledger.getCampaigns().getCatalog().getVersion()).isGreaterThan((long) CAMPAIGN_COUNT * HOUR_COUNT);
    }

    private void repriceUntilAuditLogIsArchived(List<List<CampaignChange>> changes, int minHourCount) {
        boolean isArchived = false;
        for (int hour = 0; hour < minHourCount || !isArchived; hour++) {
            applyCommand(new AdminCommand.PutCampaigns(
                    0, 0, changes.get((int) (ledger.getAppliedIndex() % 2)), "test", hour));
            isArchived = !ledger.getCampaigns().getAuditLog().takeFullSegments().isEmpty();
        }
    }

    private static List<CampaignChange> createChanges(long priceMicros) {
        return IntStream.range(0, CAMPAIGN_COUNT)
                .mapToObj(index -> new Campaign(
                        "c" + index,
                        "acme",
                        Campaign.Status.ACTIVE,
                        1_000_000,
                        priceMicros,
                        priceMicros,
                        null,
                        null,
                        Targeting.ANY,
                        List.of()))
                .map(campaign -> CampaignChange.of(campaign, CampaignChange.ANY_VERSION))
                .toList();
    }

    private static long measureLiveHeapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .flatMap(pool -> Stream.ofNullable(pool.getCollectionUsage()))
                .mapToLong(MemoryUsage::getUsed)
                .sum();
    }

    private void applyRollupAndPrune(long fromStreamId, long toStreamId) {
        List<StreamBound> streams = LongStream.range(fromStreamId, toStreamId)
                .mapToObj(id -> new StreamBound(id, toStreamId))
                .toList();
        List<LogBound> logs = LongStream.range(fromStreamId / STREAMS_PER_LEASE, toStreamId / STREAMS_PER_LEASE)
                .mapToObj(id -> new LogBound(id, toStreamId))
                .toList();
        applyCommand(new AdminCommand.CommitRollup(
                ledger.getDailySpend().revision(),
                0,
                streams,
                logs,
                List.of(),
                List.of(),
                ReceiptLoss.NONE,
                List.of(),
                List.of()));
        applyCommand(new AdminCommand.PruneReceipts(
                ledger.getPrunedReceipts().pruneCount(),
                0,
                1,
                streams,
                logs,
                new Amounts(),
                new Amounts(),
                List.of(),
                List.of()));
    }

    private void applyCommand(Command command) {
        assertThat(ledger.applyCommand(ledger.getAppliedIndex() + 1, 1, command))
                .isNotInstanceOf(CommandResult.Refused.class);
    }
}
