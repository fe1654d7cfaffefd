package com.saltmarsh.admin;

import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.Accounts;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps samples of the accounts, which give the spend rates of the last ten seconds. Thread-safe. */
final class DeliveryMonitor {
    static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);
    private static final Logger LOG = LoggerFactory.getLogger(DeliveryMonitor.class);
    private static final int SAMPLE_COUNT = 5;

    /** About 0.2 ms of the ledger's thread. */
    private static final int CAMPAIGNS_PER_READ = 16_384;

    /** It keeps only the spend, which is a twelfth of the accounts. */
    private record Sample(long timeNanos, long[] spentMicros) {}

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
            long timeNanos = clock.getNanos();
            var spentMicros = new long
                    [ledgerClient.readLedger(ledger -> ledger.getCampaigns().size())];
            for (int startIndex = 0; startIndex < spentMicros.length; startIndex += CAMPAIGNS_PER_READ) {
                readSpend(startIndex, spentMicros);
            }
            addSample(new Sample(timeNanos, spentMicros));
        } catch (HttpProblem _) {
            clearSamples();
        } catch (RuntimeException exception) {
            // An exception would cancel all later runs of the scheduled task.
            LOG.error("Sampling spend failed", exception);
            clearSamples();
        }
    }

    /** A query snapshot would make the ledger's thread copy all accounts, and a rate needs no common instant. */
    private void readSpend(int startIndex, long[] spentMicros) {
        var _ = ledgerClient.readLocalLedger(ledger -> {
            Accounts accounts = ledger.getCampaigns().getAccounts();
            for (int index = startIndex;
                    index < Math.min(spentMicros.length, startIndex + CAMPAIGNS_PER_READ);
                    index++) {
                spentMicros[index] = accounts.get(index, Accounts.Field.SPENT);
            }
            return spentMicros;
        });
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

    /** {@code accounts} must be a private copy. */
    synchronized DeliveryView createView(Accounts accounts) {
        Sample oldest = samples.peekFirst();
        long intervalNanos = oldest == null ? 0 : clock.getNanos() - oldest.timeNanos();
        return oldest == null || intervalNanos <= 0
                ? new DeliveryView(accounts, new long[0], 0, clock.getEpochMillis())
                : new DeliveryView(accounts, oldest.spentMicros(), intervalNanos, clock.getEpochMillis());
    }
}
