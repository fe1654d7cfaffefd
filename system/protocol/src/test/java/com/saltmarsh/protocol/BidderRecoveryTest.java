package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.bidder.Bidder;
import com.saltmarsh.protocol.bidder.IndexMatcher;
import com.saltmarsh.protocol.message.BidderMessage.RecoveryReport;
import com.saltmarsh.protocol.message.BidderMessage.RecoveryRequest;
import com.saltmarsh.protocol.message.BidderMessage.StreamAssignment;
import com.saltmarsh.protocol.message.BidderMessage.StreamRelease;
import com.saltmarsh.protocol.message.Message.LeaderAnnouncement;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The bidder's part of the recovery rules. */
class BidderRecoveryTest {
    private final List<String> dialedAddresses = new ArrayList<>();
    private final RecordingConnection leader = new RecordingConnection();
    private final RecordingConnection gateway = new RecordingConnection();
    private final Bidder bidder = new Bidder(
            new NodeInfo(Role.BIDDER, "bidder", 1, "host", "", "", ""),
            Timeouts.DEFAULT,
            new ManualClock(),
            new IndexMatcher(1),
            this::dialGateway,
            (_, _) -> {});

    @BeforeEach
    void followLeader() {
        bidder.onMessage(leader, new LeaderAnnouncement(2, 0, 0));
    }

    @Test
    void rule2ReportedStreamAndEarlierOnesNeverStart() {
        bidder.onMessage(leader, new RecoveryRequest(7, 0));
        assertThat(leader.takeMessages(RecoveryReport.class)).containsExactly(new RecoveryReport(7, 1, 0, List.of()));

        bidder.onMessage(leader, new StreamAssignment(1, 7, "fenced"));
        bidder.onMessage(leader, new StreamAssignment(1, 6, "fenced"));
        bidder.onMessage(leader, new StreamAssignment(8, 9, "open"));

        assertThat(dialedAddresses).containsExactly("open");
    }

    @Test
    void rule2AssignmentOfADeposedLeaderIsIgnored() {
        var deposedLeader = new RecordingConnection();
        bidder.onMessage(deposedLeader, new LeaderAnnouncement(1, 0, 0));
        bidder.onMessage(deposedLeader, new StreamAssignment(1, 7, "fenced"));

        assertThat(dialedAddresses).isEmpty();
    }

    @Test
    void rule4DrainEndsOnlyWhenTheWalletReleasesTheStream() {
        bidder.onMessage(leader, new StreamAssignment(1, 7, "gateway"));
        bidder.startDrain();
        bidder.onClosed(gateway);
        assertThat(bidder.isDrained()).isFalse();

        bidder.onMessage(leader, new StreamRelease(7));
        assertThat(bidder.isDrained()).isTrue();
    }

    private Connection dialGateway(String address) {
        dialedAddresses.add(address);
        return gateway;
    }
}
