package com.saltmarsh.node.bidder;

import com.saltmarsh.node.Halt;
import com.saltmarsh.node.NodeContext;
import com.saltmarsh.node.NodeProcess;
import com.saltmarsh.os.BackgroundPriority;
import com.saltmarsh.os.CompilerPriority;
import com.saltmarsh.os.SessionPriority;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.Transport;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Keeps a starting bidder from starving the bidders that already serve on its machine. See journal/start.md. */
public final class StartPriority {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration READY_TIMEOUT = Duration.ofSeconds(30);

    private final boolean isSessionLowered;

    private StartPriority(boolean isSessionLowered) {
        this.isSessionLowered = isSessionLowered;
    }

    /** Lowers the compilers for good, and the session until {@link #restoreWhenReady}. */
    public static StartPriority lowerPriority() throws InterruptedException {
        CompilerPriority.lowerPriority();
        return new StartPriority(SessionPriority.tryLowerPriority());
    }

    /** A thread cannot regain its priority, so the warm-up gets an event loop of its own, which the caller shuts down. */
    public static NodeContext createWarmUpContext(NodeProcess process, NodeContext context) {
        EventLoop loop = EventLoops.createLoop("warm-up");
        loop.execute(BackgroundPriority::lowerCurrentThread);
        return new NodeContext(
                loop,
                new Transport(loop, process.getTls()),
                context.walletAddresses(),
                context.registry(),
                context.events(),
                context.tokenListener());
    }

    /** Returns at once. The priority also returns after {@link #READY_TIMEOUT}. */
    public void restoreWhenReady(BooleanSupplier isReady) {
        if (isSessionLowered) {
            Thread.ofPlatform().daemon().name("start-priority").start(() -> {
                try {
                    waitUntil(isReady);
                    SessionPriority.restorePriority();
                } catch (InterruptedException exception) {
                    Halt.halt(exception);
                }
            });
        }
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean() && System.nanoTime() - startNanos < READY_TIMEOUT.toNanos()) {
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
