package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.EventListener.Event;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.message.Message;

/** Sees what happens in a simulated cluster. Checks, counters and traces are observers. */
public interface ClusterObserver {
    /** A gateway decided to send a bid. The response may still be delayed by a pause, or lost in a crash. */
    default void onBid(GatewayProcess gateway, Caller.Bid bid) {}

    /** A gateway permitted a worker to write bids until {@code expiryNanos} of the gateway's clock. */
    default void onDeliveryStart(GatewayProcess gateway, long expiryNanos) {}

    /** A gateway handed {@code bidCount} bids to a worker as one batch. */
    default void onBatchDelivery(int bidCount) {}

    /** A worker wrote a bid that {@link #onBid} has announced. */
    default void onBidWritten(Caller.Bid bid) {}

    /** The leader of the current term appended a command. */
    default void onAppend(Command command) {}

    /** A command was committed, and {@link SimulatedCluster#getLedger} reflects it. */
    default void onCommit(Command command, CommandResult result) {}

    default void onMessageSent(SimulatedProcess sender, Message message) {}

    /** Like {@link #onMessageSent}, for a message whose meaning depends on the sender's end of its connection. */
    default void onConnectionWrite(SimulatedConnection connection, Message message) {}

    /** Called just before {@code receiver} handles the message. */
    default void onMessageReceived(SimulatedProcess receiver, Message message) {}

    default void onEvent(SimulatedProcess process, Event event, String detail) {}

    default void onDrainStart(SimulatedProcess process) {}

    /** A process ended, either after a complete drain or by a crash. */
    default void onExit(SimulatedProcess process, boolean drained) {}
}
