package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.EventListener.Event;
import com.saltmarsh.protocol.ledger.AdminCommand.CorrectTime;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LeaderCommand.AdvanceTime;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.PendingRestore;
import com.saltmarsh.protocol.message.CellMessage;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.LedgerTime;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LedgerTimeTest {
    private final InMemoryCluster cluster = new InMemoryCluster();
    private final Ledger ledger = new Ledger(LedgerSnapshot.createEmpty());

    @Test
    void decreasesOnlyByACorrectionThatNamesTheCurrentCount() {
        applyCommand(4, new AdvanceTime(new LedgerTime(0, 9000)));
        applyCommand(4, new AdvanceTime(new LedgerTime(0, 8000)));
        assertThat(applyCommand(4, new CorrectTime(1, 5000))).isInstanceOf(CommandResult.Refused.class);
        assertThat(applyCommand(4, new CorrectTime(0, 9500))).isInstanceOf(CommandResult.Refused.class);
        assertThat(ledger.getTime()).isEqualTo(new LedgerTime(0, 9000));

        applyCommand(4, new CorrectTime(0, 5000));
        applyCommand(4, new AdvanceTime(new LedgerTime(0, 9100)));
        applyCommand(4, new AdvanceTime(new LedgerTime(1, 6000)));

        assertThat(applyCommand(4, new CorrectTime(0, 5000))).isInstanceOf(CommandResult.Refused.class);
        assertThat(ledger.getTime()).isEqualTo(new LedgerTime(1, 6000));
    }

    @Test
    void survivesASnapshotAndARestore() {
        applyCommand(4, new AdvanceTime(new LedgerTime(0, 9000)));
        applyCommand(4, new CorrectTime(0, 5000));

        LedgerSnapshot backup = LedgerSnapshot.CODEC.decode(LedgerSnapshot.CODEC.encode(ledger.captureSnapshot()));

        assertThat(new Ledger(PendingRestore.prepareSnapshot(backup, 5000, 1)).getTime())
                .isEqualTo(new LedgerTime(1, 5000));
    }

    @ParameterizedTest
    @CsvSource({"4000, 4000, 4000", "90000, 4000, 4000", "4000, 90000, 4000", "90000, 90000, 0"})
    void firstStampAfterAnUpgradeDiscardsTheTimesOfClocksThatWereAhead(
            long leaderMillis, long gatewayMillis, long expectedMillis) {
        applyCommand(3, new LeaderCommand.OpenLease(cluster.createLeaseTerms(), leaderMillis));
        var progress = new CellMessage.CellProgress(1, leaderMillis, 0, 1, 0, 0, gatewayMillis);
        var none = new Amounts();
        var report = new CellMessage.CellReport(
                1, progress, CellMessage.CellPhase.SERVING, List.of(), none, none, none, 0, List.of());
        applyCommand(3, new LeaderCommand.ApplyReport(report, none));
        assertThat(ledger.getTime()).isEqualTo(LedgerTime.UNKNOWN);

        applyCommand(4, new AdvanceTime(new LedgerTime(0, 5000)));

        CellLease lease = ledger.getLeaseTable().findLease(1);
        assertThat(ledger.getTimeMillis()).isEqualTo(5000);
        assertThat(lease.getProgress().asOfMillis()).isEqualTo(expectedMillis);
        assertThat(lease.getMinReceiptMillis()).isEqualTo(Math.min(leaderMillis, 5000));
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void datesReceiptsWithoutTheGatewaysWallClock(long offsetMillis) {
        cluster.gatewayClockOffsetMillis = offsetMillis;
        startCluster();
        long requestMillis = cluster.clock.getEpochMillis();

        assertThat(cluster.sendRequest("sale")).isEqualTo("sale at 1000");

        assertThat(cluster.loggedReceipts.getFirst().timeMillis()).isBetween(requestMillis, requestMillis + 10);
    }

    @Test
    void cellTakesANewLeaseAfterACorrectionWithoutPresumedSpend() {
        startCluster();
        cluster.wallet
                .getTimekeeper()
                .getLedgerClock()
                .advanceTo(new LedgerTime(0, cluster.clock.getEpochMillis() + 3_600_000));
        cluster.runMillis(500);
        assertThat(cluster.sendRequest("sale")).isEqualTo("sale at 1000");
        assertThat(cluster.loggedReceipts.getFirst().timeMillis() - cluster.clock.getEpochMillis())
                .isGreaterThan(3_590_000);

        cluster.applyCommand(new CorrectTime(0, cluster.clock.getEpochMillis()));
        Ledger corrected = cluster.wallet.getLedger();
        assertThat(corrected.getSpendReport(0, Long.MAX_VALUE).asOfMillis()).isZero();
        cluster.runMillis(1000);

        assertThat(cluster.events).doesNotContain(Event.LEASE_FENCED).contains(Event.LEASE_CLOSED);
        long nowMillis = cluster.clock.getEpochMillis();
        assertThat(corrected.getSpendReport(0, Long.MAX_VALUE).asOfMillis()).isBetween(nowMillis - 500, nowMillis);
        assertThat(corrected.getSpendReport(0, Long.MAX_VALUE).spentMicros()).isEqualTo(1000);
    }

    @Test
    void delayedStampDoesNotSetAClockBack() {
        var clock = new LedgerClock(cluster.clock);
        clock.synchronize(new LedgerTime(0, 1000), 0);
        cluster.clock.advanceTime(Duration.ofSeconds(5));

        clock.synchronize(new LedgerTime(0, 1100), Duration.ofSeconds(5).toNanos());
        assertThat(clock.getEpochMillis()).isEqualTo(6000);

        clock.synchronize(new LedgerTime(0, 5900), 0);
        assertThat(clock.getEpochMillis()).isEqualTo(5901);
    }

    private void startCluster() {
        cluster.startWallet(LedgerSnapshot.createEmpty());
        cluster.electWallet();
        cluster.putCampaign("sale", 1000, 1_000_000_000);
        cluster.startGateway();
        cluster.startBidder();
        cluster.runMillis(2000);
    }

    private CommandResult applyCommand(int formatVersion, Command command) {
        return ledger.applyCommand(ledger.getAppliedIndex() + 1, 1, formatVersion, command);
    }
}
