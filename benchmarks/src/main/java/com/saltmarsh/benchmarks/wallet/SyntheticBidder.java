package com.saltmarsh.benchmarks.wallet;

import com.saltmarsh.protocol.message.BidderMessage.BidderPhase;
import com.saltmarsh.protocol.message.BidderMessage.BidderStatus;
import com.saltmarsh.protocol.message.BidderMessage.StreamAssignment;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.NodeInfo;
import java.util.List;

/** Keeps its first stream. Like a real bidder, it repeats its status until then. */
final class SyntheticBidder extends SyntheticNode {
    static final long STATUS_INTERVAL_MILLIS = 500;
    private static final int BIDDERS_PER_HOST = 8;

    private long streamId;

    SyntheticBidder(int index) {
        super(NodeInfo.Role.BIDDER, "bidder-" + index, "bidder-host-" + index / BIDDERS_PER_HOST, "");
    }

    void repeatStatus() {
        if (streamId == 0) {
            sendStatus();
        }
    }

    private void sendStatus() {
        BidderPhase phase = streamId == 0 ? BidderPhase.STARTING : BidderPhase.READY;
        link.send(new BidderStatus(nodeInfo, phase, streamId, streamId, List.of(), List.of()));
    }

    @Override
    void handleNewLeader() {
        sendStatus();
    }

    @Override
    void handleLeaderMessage(Message message) {
        if (message instanceof StreamAssignment assignment && streamId == 0) {
            streamId = assignment.streamId();
            sendStatus();
            started.complete(null);
        }
    }
}
