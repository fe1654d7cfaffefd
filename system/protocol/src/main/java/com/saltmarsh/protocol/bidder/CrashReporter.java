package com.saltmarsh.protocol.bidder;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.ProtocolNode;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.message.BidderMessage.CrashedBidders;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.Message.LeaderAnnouncement;
import java.util.List;

/** Tells each wallet leader which bidders have crashed, so that recovery does not wait for their successors to start. */
public final class CrashReporter implements ProtocolNode {
    private final CrashedBidders report;
    private boolean hasReported;

    public CrashReporter(List<Long> incarnations) {
        report = new CrashedBidders(List.copyOf(incarnations));
    }

    public boolean hasReported() {
        return hasReported;
    }

    @Override
    public void onMessage(Connection connection, Message message) {
        if (message instanceof LeaderAnnouncement) {
            connection.send(report);
            hasReported = true;
        }
    }

    @Override
    public void onClosed(Connection connection) {}

    @Override
    public long poll() {
        return Timeouts.HEARTBEAT_NANOS;
    }
}
