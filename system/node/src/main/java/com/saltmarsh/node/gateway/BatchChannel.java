package com.saltmarsh.node.gateway;

import com.saltmarsh.node.Halt;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Passes items from one event loop to another, in order. The items of one iteration travel as one task of the
 * receiver's lock-free queue, which costs a system call only if the receiver sleeps.
 */
final class BatchChannel<T> {
    private final EventLoop senderLoop;
    private final EventLoop receiverLoop;
    private final Consumer<List<T>> receiver;
    private final Runnable sendTask = this::sendBatch;
    private List<T> openBatch = new ArrayList<>();

    BatchChannel(EventLoop senderLoop, EventLoop receiverLoop, Consumer<List<T>> receiver) {
        this.senderLoop = senderLoop;
        this.receiverLoop = receiverLoop;
        this.receiver = receiver;
    }

    /** Only the sender's loop may call this. */
    void addItem(T item) {
        if (openBatch.isEmpty()) {
            EventLoops.runAfterIteration(senderLoop, sendTask);
        }
        openBatch.add(item);
    }

    private void sendBatch() {
        List<T> batch = openBatch;
        openBatch = new ArrayList<>(Math.max(batch.size(), 10));
        receiverLoop.execute(Halt.guardTask(() -> receiver.accept(batch)));
    }
}
