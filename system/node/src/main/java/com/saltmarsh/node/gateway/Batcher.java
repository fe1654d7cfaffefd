package com.saltmarsh.node.gateway;

import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Collects the items of one event loop iteration, so that they reach another thread with at most one wake-up. */
final class Batcher<T> {
    private static final int MIN_CAPACITY = 10;

    private final EventLoop loop;
    private final Consumer<List<T>> sender;
    private final Runnable sendTask = this::sendBatch;
    private List<T> openBatch = new ArrayList<>();

    Batcher(EventLoop loop, Consumer<List<T>> sender) {
        this.loop = loop;
        this.sender = sender;
    }

    /** Only the loop may call this. */
    void addItem(T item) {
        if (openBatch.isEmpty()) {
            EventLoops.runAfterIteration(loop, sendTask);
        }
        openBatch.add(item);
    }

    /** Sends the items before the iteration ends. Only the loop may call this. */
    void sendBatch() {
        if (openBatch.isEmpty()) {
            return;
        }
        List<T> batch = openBatch;
        openBatch = new ArrayList<>(Math.max(batch.size(), MIN_CAPACITY));
        sender.accept(batch);
    }
}
