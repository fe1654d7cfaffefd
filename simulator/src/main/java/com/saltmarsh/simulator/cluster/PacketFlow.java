package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.PingTimer;

/**
 * The packets that one end of a connection adds to a {@link PacketQueue}: its messages, and also its pings and TCP
 * acknowledgements, which carry nothing for the protocol and are half of a real leader's packets.
 */
final class PacketFlow {
    /** Linux's shortest delayed acknowledgement. */
    private static final long ACK_DELAY_NANOS = 40_000_000;

    private final Scheduler scheduler;
    private final PacketQueue queue;
    private final PacketQueue.Flow flow = new PacketQueue.Flow();
    private final PingTimer pingTimer = new PingTimer();
    private final PacketFlow reverse;
    private long lastDepartureNanos;
    private boolean isAckPending;
    private long ackDueNanos;

    PacketFlow(Scheduler scheduler, PacketQueue queue) {
        this.scheduler = scheduler;
        this.queue = queue;
        this.reverse = new PacketFlow(this);
    }

    private PacketFlow(PacketFlow reverse) {
        this.scheduler = reverse.scheduler;
        this.queue = reverse.queue;
        this.reverse = reverse;
    }

    boolean hasOverhead() {
        return queue.countsOverhead;
    }

    PacketFlow getReverse() {
        return reverse;
    }

    /** Returns the time at which the message leaves the queue. */
    long sendMessage() {
        pingTimer.onSend();
        reverse.pingTimer.onMessageReceived();
        return sendData();
    }

    /** Runs this end's liveness check. */
    void sendPingIfDue(int connectionCount) {
        pingTimer.raiseInterval(PingTimer.computeInterval(connectionCount));
        if (pingTimer.runCheck()) {
            sendData();
        }
    }

    private long sendData() {
        isAckPending = false;
        long departureNanos = queue.enqueueMessage(flow, scheduler.getNanos());
        if (hasOverhead() && departureNanos != lastDepartureNanos) {
            lastDepartureNanos = departureNanos;
            reverse.acknowledgePacket();
        }
        return departureNanos;
    }

    /** TCP acknowledges every second packet at once, and any other with its next data or after a delay. */
    private void acknowledgePacket() {
        if (isAckPending) {
            sendAck();
            return;
        }
        isAckPending = true;
        ackDueNanos = scheduler.getNanos() + ACK_DELAY_NANOS;
        scheduler.scheduleAfter(ACK_DELAY_NANOS, () -> {
            if (isAckPending && scheduler.getNanos() == ackDueNanos) {
                sendAck();
            }
        });
    }

    private void sendAck() {
        isAckPending = false;
        queue.enqueuePacket(scheduler.getNanos());
    }
}
