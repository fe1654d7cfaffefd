package com.saltmarsh.node.gateway.http;

import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.function.IntSupplier;

/** Spreads the gzip bodies of one connection over loop iterations, because one read can hold 60 MB of content. */
final class DecompressionQueue {
    private static final int MAX_BYTES_PER_ITERATION = 64 << 10;

    private final EventLoop loop;
    private final ArrayDeque<IntSupplier> tasks = new ArrayDeque<>(0);
    private int byteCount;
    private boolean isPaused;

    DecompressionQueue(EventLoop loop) {
        this.loop = loop;
    }

    /** Runs {@code task} now or in a later iteration. It returns the number of bytes that it has processed. */
    void submitTask(IntSupplier task) {
        tasks.add(task);
        runTasks();
    }

    private void runTasks() {
        while (!isPaused && !tasks.isEmpty()) {
            byteCount += tasks.remove().getAsInt();
            if (byteCount >= MAX_BYTES_PER_ITERATION) {
                isPaused = true;
                EventLoops.runAfterIteration(loop, () -> loop.execute(this::resumeTasks));
            }
        }
    }

    private void resumeTasks() {
        isPaused = false;
        byteCount = 0;
        runTasks();
    }
}
