package com.saltmarsh.simulator.fault;

import com.saltmarsh.protocol.EventListener.Event;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.GatewayProcess;
import com.saltmarsh.simulator.cluster.SimulatedProcess;
import java.util.function.Consumer;

/** Describes every message, commit, bid and event in one line. */
record Tracer(Consumer<String> output) implements ClusterObserver {
    @Override
    public void onBid(GatewayProcess gateway, Caller.Bid bid) {
        output.accept(gateway.getNode() + " bids " + bid.receipt() + " from " + bid.source());
    }

    @Override
    public void onCommit(Command command, CommandResult result) {
        output.accept("commit " + formatValue(command) + " -> " + formatValue(result));
    }

    @Override
    public void onMessageReceived(SimulatedProcess receiver, Message message) {
        output.accept(receiver.getNode() + " receives " + formatValue(message));
    }

    @Override
    public void onEvent(SimulatedProcess process, Event event, String detail) {
        output.accept(process.getNode() + " event " + event + " " + detail);
    }

    @Override
    public void onExit(SimulatedProcess process, boolean drained) {
        output.accept(process.getNode() + " exits with drained=" + drained);
    }

    /** Omits the identity hashes of byte arrays, which differ between runs. */
    private static String formatValue(Object value) {
        return value.toString().replaceAll("\\[B@\\p{XDigit}+", "bytes");
    }
}
