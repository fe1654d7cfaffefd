package com.saltmarsh.simulator;

import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.model.NoBidReason;
import java.util.List;

/** Appends "bid", the no-bid reason or the error of each response to {@code answers}. */
record RecordingCaller(List<String> answers) implements Caller {
    @Override
    public void sendBids(String requestId, List<Bid> bids) {
        answers.add("bid");
    }

    @Override
    public void sendNoBid(NoBidReason reason) {
        answers.add(reason.getHeaderValue());
    }

    @Override
    public void sendRejection(String error) {
        answers.add(error);
    }
}
