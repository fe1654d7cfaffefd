package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.WalletFixture.Gateway;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand.OpenStream;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.message.BidderMessage.BidderPhase;
import com.saltmarsh.protocol.message.BidderMessage.BidderStatus;
import com.saltmarsh.protocol.message.BidderMessage.LeaveRequest;
import com.saltmarsh.protocol.message.BidderMessage.StreamAssignment;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BidderMoveTest {
    private static final Duration STATUS_INTERVAL = Duration.ofMillis(20);

    private final WalletFixture wallet = new WalletFixture(1_000_000);
    private final Gateway source = wallet.openLease("source", GrantMode.MEMORY);
    private final Gateway target = wallet.openLease("target", GrantMode.MEMORY);
    private final Bidder moved = new Bidder(source.openStream("moved"));
    private final Bidder other = new Bidder(source.openStream("other"));

    @Test
    void repeatsAMoveWhenTheBidderTakesAnEarlierAssignment() {
        long firstStreamId = moved.activeStreamId;
        var delayedAssignment =
                (CommandResult.Opened) wallet.applyCommand(new OpenStream(source.lease.getId(), moved.node));
        wallet.startTerm();
        exchangeStatuses();
        assertThat(moved.connection.takeMessages(LeaveRequest.class)).containsExactly(new LeaveRequest(firstStreamId));

        // The bidder ignores that request, because it names a stream that is no longer active.
        moved.activeStreamId = delayedAssignment.id();
        exchangeStatuses();
        assertThat(moved.connection.takeMessages(LeaveRequest.class))
                .containsExactly(new LeaveRequest(delayedAssignment.id()));

        moved.activeStreamId = 0;
        exchangeStatuses();
        assertThat(moved.connection.takeMessages(StreamAssignment.class))
                .extracting(StreamAssignment::leaseId)
                .containsExactly(target.lease.getId());
    }

    /** Keeps every node in contact for longer than a new leader waits before it moves bidders. */
    private void exchangeStatuses() {
        for (long round = 0; round < 2 * Timeouts.DEFAULT.streamTimeout().dividedBy(STATUS_INTERVAL); round++) {
            for (Gateway gateway : List.of(source, target)) {
                gateway.sendSwitchReport(List.of());
            }
            moved.sendStatus();
            other.sendStatus();
            wallet.runFor(STATUS_INTERVAL);
            wallet.commitAll();
        }
    }

    private final class Bidder {
        final RecordingConnection connection = new RecordingConnection();
        final NodeInfo node;
        long activeStreamId;
        private long highestStreamId;

        Bidder(LedgerStream stream) {
            node = stream.getBidder();
            activeStreamId = stream.getId();
        }

        void sendStatus() {
            highestStreamId = Math.max(highestStreamId, activeStreamId);
            BidderPhase phase = activeStreamId == 0 ? BidderPhase.STARTING : BidderPhase.READY;
            wallet.replica.onMessage(
                    connection, new BidderStatus(node, phase, activeStreamId, highestStreamId, List.of(), List.of()));
        }
    }
}
