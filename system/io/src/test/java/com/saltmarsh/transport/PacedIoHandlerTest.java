package com.saltmarsh.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PacedIoHandlerTest {
    private final Semaphore reads = new Semaphore(0);
    private EventLoop loop;
    private Duration readDelay = Duration.ZERO;

    @AfterEach
    void stopLoop() {
        var _ = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    @Test
    void busyLoopReadsOnlyWhenTaskOrTimerWakesIt() throws Exception {
        try (Socket peer = connectLoop(Duration.ofHours(1))) {
            sendUntilUnread(peer);
            loop.execute(() -> {});
            assertThat(reads.tryAcquire(30, TimeUnit.SECONDS)).isTrue();

            sendUntilUnread(peer);
            assertThat(loop.schedule(() -> {}, 30, TimeUnit.MILLISECONDS).await(30, TimeUnit.SECONDS))
                    .isTrue();
        }
    }

    @Test
    void idleLoopReadsAtOnce() throws Exception {
        try (Socket peer = connectLoop(Duration.ofHours(1))) {
            sendUntilUnread(peer);
            do {
                Thread.sleep(100);
            } while (loop.submit(() -> EventLoops.getBusyShare(loop)).get() > 0.01);
            reads.drainPermits();

            peer.getOutputStream().write(0);

            assertThat(reads.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
        }
    }

    @Test
    void timeInASocketsHandlerCountsAsBusy() throws Exception {
        readDelay = Duration.ofMillis(200);
        try (Socket peer = connectLoop(Duration.ZERO)) {
            do {
                peer.getOutputStream().write(0);
                assertThat(reads.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
            } while (EventLoops.getBusyShare(loop) < 0.9);
        }
    }

    private void sendUntilUnread(Socket peer) throws Exception {
        do {
            loop.submit(() -> {
                        Thread.sleep(200);
                        EventLoops.runAfterIteration(loop, () -> loop.execute(() -> {}));
                        return null;
                    })
                    .get();
            // The loop has meanwhile measured that task, and begun to wait.
            Thread.sleep(20);
            peer.getOutputStream().write(0);
        } while (reads.tryAcquire(200, TimeUnit.MILLISECONDS));
    }

    private Socket connectLoop(Duration pollInterval) throws Exception {
        loop = EventLoops.createPacedGroup("test", 1, pollInterval).next();
        // Without any timer, Netty limits each wait to a second.
        var _ = loop.schedule(() -> {}, 1, TimeUnit.DAYS);
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var channel = EventLoops.createClientChannel();
            channel.pipeline().addLast(new SimpleChannelInboundHandler<Object>() {
                @Override
                protected void channelRead0(ChannelHandlerContext context, Object message) throws InterruptedException {
                    Thread.sleep(readDelay);
                    reads.release();
                }
            });
            loop.register(channel).sync();
            var connection = channel.connect(listener.getLocalSocketAddress());
            while (!connection.await(10)) {
                loop.execute(() -> {});
            }
            Socket peer = listener.accept();
            peer.setTcpNoDelay(true);
            return peer;
        }
    }
}
