package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import org.junit.jupiter.api.Test;

/** The receipt log needs this signal to tell an unreachable zone from a lost quorum. */
class ReportCommitSignalTest {
    @Test
    void signalsEachCommittedReportToReceiptLog() {
        var cluster = new InMemoryCluster();
        cluster.startWallet(LedgerSnapshot.createEmpty());
        cluster.electWallet();
        cluster.startGateway();
        cluster.startBidder();
        cluster.runMillis(1000);

        assertThat(cluster.wallet.getLedger().getLeaseTable().getLeases())
                .singleElement()
                .satisfies(lease -> assertThat(cluster.committedReportCount)
                        .isPositive()
                        .isEqualTo(lease.getProgress().reportSequence()));
    }
}
