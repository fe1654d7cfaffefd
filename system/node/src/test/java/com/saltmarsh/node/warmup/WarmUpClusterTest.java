package com.saltmarsh.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.admin.NodeTokens;
import com.saltmarsh.http.HealthEndpoints;
import com.saltmarsh.http.HttpBinding;
import com.saltmarsh.node.NodeContext;
import com.saltmarsh.node.TokenRequester;
import com.saltmarsh.node.gateway.GatewayNode;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.SecretsDirectory;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenStore;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.Transport;
import io.netty.handler.ssl.SslContextBuilder;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WarmUpClusterTest {
    private static final int ROUND_COUNT = 4;

    @ParameterizedTest
    @CsvSource({"LOCAL, false, true", "QUORUM, true, false"})
    void takesEveryPathAndLeavesNodeMetricsUntouched(
            Durability durability, boolean isHttps, boolean embedsBidder, @TempDir Path secrets) throws Exception {
        SecretsDirectory.initialize(secrets);
        var loop = EventLoops.createLoop("test");
        var workerLoop = EventLoops.createLoop("worker");
        var nodeContext = new NodeContext(
                loop,
                new Transport(loop, ClusterTls.load(secrets)),
                List.of(),
                new PrometheusRegistry(),
                (_, _) -> {},
                new TokenRequester(loop, new NodeTokens()));
        var binding = new HttpBinding(
                WarmUpCluster.ANY_LOOPBACK_PORT,
                isHttps
                        ? SslContextBuilder.forServer(
                                        secrets.resolve("node.pem").toFile(),
                                        secrets.resolve("node-key.pem").toFile())
                                .build()
                        : null);
        var traffic = WarmUpTraffic.generate();
        try (var cluster = new WarmUpCluster(
                nodeContext,
                traffic.campaigns(),
                durability,
                WarmUpCluster.DEADLINE,
                embedsBidder,
                /* pricerJar= */ null,
                DiscardingReceiptLog::new)) {
            NodeContext context = cluster.getGatewayContext();
            var gateway = new GatewayNode(
                    context,
                    cluster.getCell(),
                    List.of(loop, workerLoop),
                    binding,
                    new TokenStore(List.of(new Token("a", Scope.BID, "secret"))));
            cluster.getCell().waitUntilReady(WarmUpCluster.TIMEOUT, () -> false);
            var client = new WarmUpHttpClient(gateway.getHttpPort(), isHttps, "secret", traffic.bodies());
            for (int round = 0; round < ROUND_COUNT; round++) {
                client.sendRequests(() -> false);
            }

            String metrics = new String(
                    new HealthEndpoints(context.registry(), () -> true)
                            .createResponse("/metrics")
                            .body(),
                    StandardCharsets.UTF_8);
            for (String label :
                    List.of("bidder", "cell", "on_demand", "no-match", "test", "400", "401", "413", "415")) {
                assertThat(metrics).containsPattern("=\"" + label + "\"} [1-9]");
            }
            assertThat(Pattern.compile("embedded_auctions_total [1-9]")
                            .matcher(metrics)
                            .find())
                    .isEqualTo(embedsBidder);
            assertThat(nodeContext.registry().scrape()).isEmpty();
        } finally {
            workerLoop.shutdownGracefully();
            loop.shutdownGracefully();
        }
    }
}
