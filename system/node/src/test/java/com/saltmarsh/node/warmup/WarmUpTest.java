package com.saltmarsh.node.warmup;

import static org.junit.jupiter.api.Assertions.assertTimeout;

import com.saltmarsh.admin.NodeTokens;
import com.saltmarsh.node.NodeContext;
import com.saltmarsh.node.TokenRequester;
import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.security.SecretsDirectory;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.Transport;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(5);

    @Test
    void endsWithinRecoveryLimitOnStarvedEventLoop(@TempDir Path secretsDirectory) throws Exception {
        SecretsDirectory.initialize(secretsDirectory);
        var loop = EventLoops.createLoop("test");
        var context = new NodeContext(
                loop,
                new Transport(loop, ClusterTls.load(secretsDirectory)),
                List.of(),
                new PrometheusRegistry(),
                (_, _) -> {},
                new TokenRequester(loop, new NodeTokens()));
        try {
            assertTimeout(RECOVERY_LIMIT, () -> {
                var _ = loop.submit(() -> {
                    Thread.sleep(RECOVERY_LIMIT);
                    return null;
                });
                new WarmUp(Duration.ofMillis(500))
                        .warmBidder(context, /* pricerJar= */ null, /* hasOutage= */ () -> true);
            });
        } finally {
            loop.shutdownGracefully();
        }
    }
}
