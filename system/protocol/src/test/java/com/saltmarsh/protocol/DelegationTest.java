package com.saltmarsh.protocol;

import static com.saltmarsh.protocol.WalletFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.message.DelegateMessage.DelegateAssignment;
import com.saltmarsh.protocol.message.DelegateMessage.DelegateHello;
import com.saltmarsh.protocol.message.DelegateMessage.ShareUpdate;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower answers for one of two cells, and the other cell takes all that the leader will grant. */
class DelegationTest {
    private static final int BUDGET_PRICES = 200;

    private final WalletFixture wallet = new WalletFixture(BUDGET_PRICES * PRICE);
    private final WalletFixture.Gateway member = wallet.openLease("member", GrantMode.MEMORY);
    private final WalletFixture.Gateway other = wallet.openLease("other", GrantMode.MEMORY);
    private final LedgerStream otherStream = other.openStream("other-bidder");
    private final RecordingConnection follower = new RecordingConnection();
    private long lentPrices;

    @BeforeEach
    void lendShare() {
        member.openStream("member-bidder");
        wallet.replica.setMinDelegatedCellCount(1);
        wallet.startTerm();
        member.sendSwitchReport(List.of());
        other.sendSwitchReport(List.of());
        wallet.replica.onMessage(follower, new DelegateHello(wallet.term));
        runTicks(4);
        adoptLatestAssignment();
        runTicks(2);
        lentPrices = follower.takeMessages(ShareUpdate.class).stream()
                        .filter(update -> !update.changes().isEmpty())
                        .mapToLong(update -> update.changes().getMicros(0))
                        .sum()
                / PRICE;
        assertThat(lentPrices).isPositive();
    }

    @Test
    void freesALostFollowersShareOnlyOnceItsCellHasConfirmed() {
        wallet.replica.onClosed(follower);
        runTicks(2);
        assertThat(takeAllGrants()).isEqualTo(BUDGET_PRICES - lentPrices);

        adoptLatestAssignment();
        runTicks(2);

        assertThat(takeAllGrants()).isEqualTo(lentPrices);
    }

    @Test
    void holdsBackTheGrantsThatAFencedCellMayHaveFromItsFollower() {
        runTicks(300);

        assertThat(member.lease.isOpen()).isFalse();
        assertThat(takeAllGrants()).isBetween(1L, (long) BUDGET_PRICES - CellLease.MAX_DELEGATED_GRANT_COUNT);
    }

    private void adoptLatestAssignment() {
        member.adoptAssignment(
                member.connection.takeMessages(DelegateAssignment.class).getLast());
        wallet.commitAll();
    }

    private long takeAllGrants() {
        other.sendGrantBatch(otherStream, BUDGET_PRICES);
        wallet.commitAll();
        return other.takeGrants().size();
    }

    private void runTicks(int tickCount) {
        for (int tick = 0; tick < tickCount; tick++) {
            other.adoptAssignment(new DelegateAssignment(other.lease.getId(), 0, 0));
            wallet.commitAll();
            wallet.runFor(Duration.ofNanos(Timeouts.TICK_NANOS));
            wallet.commitAll();
        }
    }
}
