package com.saltmarsh.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LoopPacerTest {
    private final EventLoop loop = EventLoops.createLoop("pacer-test");

    @AfterEach
    void stopLoop() {
        var _ = loop.shutdownGracefully();
    }

    @Test
    void sleepsOnlyAfterTheFlushesOfThePoll() {
        List<String> events = new ArrayList<>();
        var eventsBeforeSleep = new CompletableFuture<List<String>>();
        var pacer = new LoopPacer(loop, () -> eventsBeforeSleep.complete(List.copyOf(events)));
        loop.execute(() -> {
            EventLoops.runAfterIteration(loop, () -> {
                events.add("poll");
                EventLoops.runAfterIteration(loop, () -> events.add("flush"));
            });
            pacer.scheduleSleep();
        });

        assertThat(eventsBeforeSleep.join()).containsExactly("poll", "flush");
    }
}
