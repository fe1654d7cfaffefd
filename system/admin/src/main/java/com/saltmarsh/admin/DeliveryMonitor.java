package com.saltmarsh.admin;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.SpendReport;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says whether a campaign can bid now, and how fast it has spent in the last ten seconds. Thread-safe. */
final class DeliveryMonitor {
    static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);
    private static final Logger LOG = LoggerFactory.getLogger(DeliveryMonitor.class);
    private static final int SAMPLE_COUNT = 5;

    private record Sample(long timeNanos, Accounts accounts) {}

    private final LedgerClient ledgerClient;
    private final Clock clock;
    private final Deque<Sample> samples = new ArrayDeque<>();

    DeliveryMonitor(LedgerClient ledgerClient, Clock clock) {
        this.ledgerClient = ledgerClient;
        this.clock = clock;
    }

    /** A replica that is catching up has no sample, because its spend grows faster than the cluster's. */
    void takeSample() {
        try {
            var sample = new Sample(
                    clock.getNanos(),
                    ledgerClient
                            .readLedger(LedgerView::captureQuerySnapshot)
                            .campaigns()
                            .accounts());
            addSample(sample);
        } catch (HttpProblem _) {
            clearSamples();
        } catch (RuntimeException exception) {
            // An exception would cancel all later runs of the scheduled task.
            LOG.error("Sampling spend failed", exception);
            clearSamples();
        }
    }

    private synchronized void addSample(Sample sample) {
        samples.addLast(sample);
        if (samples.size() > SAMPLE_COUNT) {
            samples.removeFirst();
        }
    }

    private synchronized void clearSamples() {
        samples.clear();
    }

    /** Returns a function from a campaign and its index to its description. See {@link Ledger#getSpendReport} for the parameters. */
    synchronized BiFunction<Campaign, Integer, ObjectNode> createDescriber(
            LedgerView ledger, long readStartMillis, Map<Long, Long> overdueLeases) {
        long nowMillis = clock.getEpochMillis();
        long nowNanos = clock.getNanos();
        Sample oldest = samples.peekFirst();
        return (campaign, index) -> {
            SpendReport report = ledger.getSpendReport(index, readStartMillis, overdueLeases);
            long spentMicros = report.spentMicros();
            // A fixed-price deal can cost less than the bid price.
            long earlierMicros =
                    oldest == null ? spentMicros : oldest.accounts().get(index, Field.SPENT);
            boolean spendsRemainder = !campaign.targeting().dealIds().isEmpty()
                    && earlierMicros < spentMicros
                    && spentMicros < campaign.budgetMicros()
                    && lacksBidPrice(campaign, earlierMicros);
            boolean isExhausted = lacksBidPrice(campaign, spentMicros) && !spendsRemainder;
            ObjectNode description = JsonNodeFactory.instance
                    .objectNode()
                    .put("state", getState(campaign, isExhausted, Instant.ofEpochMilli(nowMillis)))
                    .put("spent_micros", spentMicros);
            if (report.isStale(nowMillis)) {
                description.put("stale", true);
            } else if (oldest != null && nowNanos - oldest.timeNanos() > 0) {
                long recentMicros = Math.max(0, spentMicros - oldest.accounts().get(index, Field.SPENT));
                description.put(
                        "spend_micros_per_second", Math.round(recentMicros * 1e9 / (nowNanos - oldest.timeNanos())));
            }
            return description;
        };
    }

    private static boolean lacksBidPrice(Campaign campaign, long spentMicros) {
        return campaign.budgetMicros() - spentMicros < campaign.bidPriceMicros();
    }

    private static String getState(Campaign campaign, boolean isExhausted, Instant now) {
        if (campaign.endTime() != null && !now.isBefore(campaign.endTime())) {
            return "ended";
        }
        if (campaign.status() == Campaign.Status.PAUSED) {
            return "paused";
        }
        if (isExhausted) {
            return "exhausted";
        }
        return campaign.startTime() != null && now.isBefore(campaign.startTime()) ? "not_started" : "active";
    }
}
