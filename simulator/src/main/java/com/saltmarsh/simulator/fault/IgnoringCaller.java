package com.saltmarsh.simulator.fault;

import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.model.NoBidReason;
import java.util.List;

/** The checkers see every answer as observers. */
public final class IgnoringCaller implements Caller {
    @Override
    public void sendBids(String requestId, List<Bid> bids) {}

    @Override
    public void sendNoBid(NoBidReason reason) {}

    @Override
    public void sendRejection(String error) {}
}
