package com.saltmarsh.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
        // The pacer does not sleep in an iteration that has used up its period.
        var _ = loop.scheduleWithFixedDelay(
                () -> {
                    events.clear();
                    EventLoops.runAfterIteration(loop, () -> {
                        events.add("poll");
                        EventLoops.runAfterIteration(loop, () -> events.add("flush"));
                    });
                    pacer.scheduleSleep();
                },
                0,
                100,
                TimeUnit.MICROSECONDS);

        assertThat(eventsBeforeSleep.join()).containsExactly("poll", "flush");
    }
}
