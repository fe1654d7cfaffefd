package com.saltmarsh.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.Addressee;
import com.saltmarsh.transport.ConnectionListener;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.FramedConnection;
import com.saltmarsh.transport.Service;
import com.saltmarsh.transport.Transport;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class CertificateRotationTest {
    private static final Service ECHO = new Service("echo");

    @TempDir
    Path directory;

    private final EventLoop loop = EventLoops.createLoop("test");
    private CertificateRotation rotation;
    private CertificateWatcher<ClusterTls> watcher;

    @BeforeEach
    void createCertificates() throws IOException {
        SecretsDirectory.initialize(directory);
        rotation = new CertificateRotation(directory);
        watcher = new CertificateWatcher<>(
                SecretsDirectory.listCertificateFiles(directory), () -> ClusterTls.load(directory));
    }

    @AfterEach
    void stopLoop() {
        loop.shutdownGracefully();
    }

    @Test
    void nodesOfConsecutiveStepsConnectAndTheRetiredCertificateIsRefused() throws Exception {
        List<ClusterTls> steps = new ArrayList<>(List.of(ClusterTls.load(directory)));
        for (int stepIndex = 1; stepIndex <= 3; stepIndex++) {
            // Each step runs twice, because an operator may repeat it.
            for (int count = 0; count < 2; count++) {
                switch (stepIndex) {
                    case 1 -> rotation.prepareCertificate();
                    case 2 -> rotation.activateCertificate();
                    default -> rotation.retireCertificate();
                }
            }
            watcher.reloadIfChanged();
            steps.add(watcher.getStatus().value());
            assertThat(canConnect(steps.get(stepIndex - 1), steps.get(stepIndex)))
                    .isTrue();
            assertThat(canConnect(steps.get(stepIndex), steps.get(stepIndex - 1)))
                    .isTrue();
        }

        // The client of step 1 trusts both authorities, so the server refuses it.
        assertThat(canConnect(steps.get(1), steps.get(3))).isFalse();
        assertThat(directory.resolve("next")).doesNotExist();
    }

    @Test
    void refusesStepsOutOfOrder() throws IOException {
        assertThatThrownBy(rotation::activateCertificate).hasMessageContaining("saltmarsh certificate prepare");
        rotation.prepareCertificate();
        assertThatThrownBy(rotation::retireCertificate).hasMessageContaining("saltmarsh certificate activate");
    }

    @Test
    void keepsCertificateUntilItsKeyArrives() throws IOException {
        ClusterTls original = watcher.getStatus().value();
        rotation.prepareCertificate();
        Files.write(directory.resolve("node.pem"), Files.readAllBytes(directory.resolve("next/node.pem")));

        watcher.reloadIfChanged();
        assertThat(watcher.getStatus().isCurrent()).isTrue();
        watcher.reloadIfChanged();
        assertThat(watcher.getStatus().isCurrent()).isFalse();
        assertThat(watcher.getStatus().value()).isSameAs(original);

        rotation.activateCertificate();
        watcher.reloadIfChanged();
        assertThat(watcher.getStatus().isCurrent()).isTrue();
        assertThat(watcher.getStatus().value()).isNotSameAs(original);
    }

    private boolean canConnect(ClusterTls client, ClusterTls server) throws Exception {
        var delegatingServer = new ClusterTls(
                new DelegatingSslContext(server::serverContext), new DelegatingSslContext(server::clientContext));
        try (var socket = new Transport(loop, delegatingServer)
                .listen(new Address("127.0.0.1", 0), "server", Map.of(ECHO, () -> FramedConnection::send))) {
            var isEchoed = new CompletableFuture<Boolean>();
            new Transport(loop, client)
                    .connect(
                            Addressee.ofSeed(new Address("127.0.0.1", socket.getPort())),
                            ECHO,
                            new ConnectionListener() {
                                @Override
                                public void onFrame(FramedConnection connection, byte[] bytes, int offset, int length) {
                                    isEchoed.complete(true);
                                }

                                @Override
                                public void onClose(FramedConnection connection) {
                                    isEchoed.complete(false);
                                }
                            })
                    .send(new byte[1]);
            return isEchoed.get();
        }
    }
}
