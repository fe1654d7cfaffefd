package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.ApiCaller.Reply;
import com.saltmarsh.http.HealthEndpoints;
import com.saltmarsh.http.HttpBinding;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.http.HttpServer;
import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.PendingRestore;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.TokenTable;
import com.saltmarsh.raft.RaftTransport;
import com.saltmarsh.receipt.finance.RestoreGateways;
import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.security.RecoverySecret;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.SecretsDirectory;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenFile;
import com.saltmarsh.security.TokenStore;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.ServerSocket;
import com.saltmarsh.transport.Transport;
import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wallet replica and a gateway that follow one ledger. */
class TokenApiTest {
    private static final Duration LEASE_TTL = Duration.ofMinutes(10);

    private final EventLoopGroup group = EventLoops.createGroup("token-test", 1);
    private final InMemoryWallet wallet = new InMemoryWallet();
    private final Router router = new Router();
    private final List<TokenStore> stores = new ArrayList<>();
    private final NodeTokens walletTokens = new NodeTokens();
    private final NodeTokens gatewayTokens = new NodeTokens();
    private RestoreGateways restoreGateways = createRestoreGateways("gateway-0");
    private ServerSocket gatewaySocket;
    private Transport transport;
    private RaftTransport raftTransport;
    private ApiCaller admin;

    @TempDir
    private Path directory;

    @BeforeEach
    void startNodes() throws IOException {
        SecretsDirectory.initialize(directory);
        transport = new Transport(group, ClusterTls.load(directory));
        wallet.ledgerListener = ledger -> {
            walletTokens.setTokens(ledger.getTokens());
            gatewayTokens.mergeTokens(ledger.getTokens());
        };
        wallet.applyCommand(
                new AdminCommand.InitializeTokens(NodeTokens.createTable(new TokenFile(directory).readTokens())));
        createReplica(walletTokens, LEASE_TTL, new RestoredTokens(wallet, transport, _ -> restoreGateways))
                .renewLease();
        gatewayTokens.getStore().extendLease(System.nanoTime() + LEASE_TTL.toNanos());
        startNode("wallet-0", walletTokens);
        gatewaySocket = startNode("gateway-0", gatewayTokens);
        new TokenApi(wallet, transport).addRoutes(router);
        raftTransport = new RaftTransport(ClusterTls.load(directory));
        new ReplicaApi(new ReplicaAdministrator(raftTransport, List.of()), wallet).addRoutes(router);
        int port = HttpServer.start(
                        group, new HttpBinding(new Address("127.0.0.1", 0), null), router, stores.getFirst())
                .getPort();
        admin = new ApiCaller("http://127.0.0.1:" + port, readInitialSecret(Scope.ADMIN));
    }

    @AfterEach
    void stopNodes() {
        raftTransport.close();
        group.shutdownGracefully();
    }

    @Test
    void describesTokenAndReplicaRoutesInOpenApi() {
        OpenApiDescription.INSTANCE.checkRoutes(router, "tokens|replicas");
    }

    @Test
    void appliesRotationOnEveryNodeBeforeResponding() throws IOException {
        String oldSecret = readInitialSecret(Scope.BID);
        String newSecret =
                addToken("name=exchange&scope=bid", 201).path("secret").asText();
        assertThat(stores).allMatch(store -> store.authenticate("Bearer " + newSecret) != null);

        revokeToken("bid", 200);

        assertThat(stores).allMatch(store -> store.authenticate("Bearer " + oldSecret) == null);
        JsonNode list = admin.getJson("/v1/tokens");
        assertThat(list.findValuesAsText("name")).containsExactly("read-only", "admin", "exchange");
        assertThat(list.toString()).doesNotContain(newSecret);
    }

    @Test
    void acceptsConcurrentAdditionsOncePerName() {
        for (int round = 0; round < 10; round++) {
            List<Reply> replies = Stream.of("same-" + round, "same-" + round, "other-" + round)
                    .gather(Gatherers.mapConcurrent(
                            3, name -> admin.sendRequest("POST", "/v1/tokens?scope=bid&name=" + name, "")))
                    .toList();

            assertThat(replies).map(Reply::getStatus).containsExactlyInAnyOrder(201, 409, 201);
            assertThat(replies)
                    .filteredOn(reply -> reply.getStatus() == 201)
                    .map(reply ->
                            "Bearer " + reply.expectStatus(201).path("secret").asText())
                    .allMatch(header -> stores.stream().allMatch(store -> store.authenticate(header) != null));
        }
    }

    @Test
    void answersOvertakenAdditionOfUsedNameWithStatus409() {
        wallet.beforeProposal = command -> {
            if (command instanceof AdminCommand.AddToken) {
                wallet.beforeProposal = _ -> {};
                addToken("name=same&scope=bid", 201);
            }
        };

        addToken("name=same&scope=admin", 409);
    }

    @Test
    void refusesDelayedAdditionAfterRevocationGotStatus404() {
        wallet.beforeProposal = command -> {
            if (command instanceof AdminCommand.AddToken) {
                wallet.beforeProposal = _ -> {};
                revokeToken("late", 404);
            }
        };

        addToken("name=late&scope=bid", 412);

        assertThat(listNames()).doesNotContain("late");
    }

    @Test
    void refusesInvalidChanges() {
        addToken("name=bid&scope=bid", 409);
        addToken("name=two%0Alines&scope=bid", 400);
        addToken("name=exchange&scope=owner", 400);
        addToken("name=exchange", 400);
        revokeToken("admin", 409);
        revokeToken("unknown", 404);
        assertThat(listNames()).containsExactly("bid", "read-only", "admin");
    }

    @Test
    void acknowledgesRevocationOnlyOnceEveryNodeConfirmsIt() throws IOException {
        gatewaySocket.close();

        assertThat(revokeToken("bid", 503).path("detail").asText()).startsWith("gateway-0: ");
        assertThat(listNames()).containsExactly("read-only", "admin");

        startNode("gateway-0", gatewayTokens);
        revokeToken("bid", 200);
    }

    @Test
    void ignoresDelayedAndDuplicatedWrites() {
        TokenTable initialTokens = gatewayTokens.getTable();
        revokeToken("bid", 200);
        wallet.applyCommand(new AdminCommand.AddToken(initialTokens.entries().getFirst(), 0));
        wallet.applyCommand(new AdminCommand.InitializeTokens(initialTokens));
        wallet.applyCommand(new AdminCommand.MergeTokens(initialTokens));
        assertThat(listNames()).doesNotContain("bid");

        addToken("name=bid&scope=bid", 412);
        addToken("name=bid&scope=bid&revocation_count=1", 201);
        wallet.applyCommand(new AdminCommand.RevokeToken("bid", 0));
        assertThat(listNames()).contains("bid");
    }

    @Test
    void refusesCallerWhoseRevocationArrivesWithTheReadBarrier() {
        wallet.applyCommand(new AdminCommand.MergeTokens(
                TokenTable.of(List.of(), gatewayTokens.getTable().listDigests("admin"))));

        addToken("name=other&scope=admin", 401);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"change?remove=127.0.0.1:1", "transfer-leadership", "override-vote-filter?replica=127.0.0.1:1"})
    void changesReplicasOnlyAfterConfirmingTokenWithQuorum(String operation) {
        wallet.applyCommand(new AdminCommand.MergeTokens(createRevocation("admin")));

        wallet.hasQuorum = false;
        assertThat(admin.sendRequest("POST", "/v1/replicas:" + operation, "")
                        .expectStatus(503)
                        .path("detail")
                        .asText())
                .contains("cannot confirm");
        wallet.hasQuorum = true;
        admin.sendRequest("POST", "/v1/replicas:" + operation, "").expectStatus(401);
    }

    @Test
    void refusesLocalSpendToCallerWhoseRevocationArrivesWithTheReadBarrier() {
        new AdminApi(wallet, wallet, Timeouts.DEFAULT).addRoutes(router);
        admin.putCampaign("sale", "news.example", 1_000_000, 2_500).expectStatus(201);
        wallet.applyCommand(new AdminCommand.MergeTokens(createRevocation("admin")));

        admin.sendRequest("GET", "/v1/campaigns/sale/spend?allow_stale=local", "")
                .expectStatus(401);
    }

    @Test
    void replaysScopeChangeOfFormatVersion2WithoutEffect() {
        var ledger = new Ledger(LedgerSnapshot.createEmpty());
        var entries = List.of(
                new TokenTable.Entry("digest", "agency", "admin"), new TokenTable.Entry("digest", "agency", "bid"));

        entries.forEach(entry -> ledger.applyCommand(
                ledger.getAppliedIndex() + 1,
                1,
                2,
                new AdminCommand.MergeTokens(TokenTable.of(List.of(entry), List.of()))));

        assertThat(ledger.getTokens().entries()).containsExactly(entries.getFirst());
    }

    @Test
    void confirmsRevocationOnlyOnceTheGatewayHasStoredIt() throws IOException {
        String secret = readInitialSecret(Scope.BID);
        Path temporaryPath =
                Files.createDirectory(directory.resolve("data-gateway-0").resolve(TokenCopy.FILE_NAME + ".tmp"));

        assertThat(revokeToken("bid", 503).path("detail").asText()).startsWith("gateway-0: cannot write file=");

        assertThat(stores).allMatch(store -> store.authenticate("Bearer " + secret) == null);
        addToken("name=exchange&scope=bid", 201);
        Files.delete(temporaryPath);
        revokeToken("bid", 200);
    }

    @Test
    void refusesRevokedTokenOnRemovedReplicaThatIsCutOff() throws Exception {
        var removedWallet = new InMemoryWallet();
        removedWallet.restoreSnapshot(
                wallet.readLedger(LedgerView::captureSnapshot).join());
        var removedTokens = new NodeTokens();
        removedWallet.ledgerListener = ledger -> removedTokens.setTokens(ledger.getTokens());
        Duration leaseTtl = Duration.ofMillis(300);
        var replica = new ReplicaTokens(
                removedWallet,
                removedTokens,
                leaseTtl,
                TokenMigration.open(directory, directory),
                new RestoredTokens(removedWallet, transport, _ -> restoreGateways));
        var removedRouter = new Router();
        new HealthEndpoints(new PrometheusRegistry(), () -> true).addRoutes(removedRouter);
        Token recoveryToken = RecoverySecret.replaceSecret(directory);
        removedTokens.getStore().setRecoveryToken(recoveryToken);
        String url = "http://127.0.0.1:"
                + HttpServer.start(
                                group,
                                new HttpBinding(new Address("127.0.0.1", 0), null),
                                removedRouter,
                                removedTokens.getStore())
                        .getPort();
        replica.renewLease();
        removedWallet.hasQuorum = false;

        revokeToken("read-only", 200);
        Thread.sleep(leaseTtl);
        assertThatThrownBy(replica::renewLease).isInstanceOf(HttpProblem.class);

        assertThat(new ApiCaller(url, readInitialSecret(Scope.READ_ONLY))
                        .sendRequest("GET", "/metrics", "")
                        .getStatus())
                .isEqualTo(503);
        assertThat(new ApiCaller(url, recoveryToken.secret())
                        .sendRequest("GET", "/metrics", "")
                        .getStatus())
                .isEqualTo(200);
    }

    @Test
    void confirmsNoTokenAfterRestoreUntilTheRemainingGatewayHasSuppliedTheRotation() throws IOException {
        startNode("gateway-1", new NodeTokens()).close();
        LedgerSnapshot backup = wallet.readLedger(LedgerView::captureSnapshot).join();
        addToken("name=exchange&scope=bid", 201);
        revokeToken("bid", 503);
        gatewaySocket.close();
        RestoredReplica restored = restoreBackup(backup);

        assertThat(restored.tryConfirmTokens()).isFalse();

        startNode("gateway-0", new NodeTokens());
        assertThat(restored.tryConfirmTokens()).isTrue();
        assertThat(restored.listNames()).containsExactly("read-only", "admin", "exchange");
    }

    @Test
    void revivesNoTokenIfARemovedGatewayAnswersFirstAfterRestore() throws IOException {
        ServerSocket removedSocket = startNode("gateway-1", gatewayTokens);
        LedgerSnapshot backup = wallet.readLedger(LedgerView::captureSnapshot).join();
        revokeToken("read-only", 200);
        removedSocket.close();
        wallet.applyCommand(new AdminCommand.RemoveNode("gateway-1"));
        revokeToken("bid", 200);
        gatewaySocket.close();
        RestoredReplica restored = restoreBackup(backup);

        restoreGateways = new RestoreGateways(Set.of("gateway-0", "gateway-1"), Set.of("gateway-1"));
        startNode("gateway-1", new NodeTokens());
        assertThat(restored.tryConfirmTokens()).isFalse();

        // The membership of gateway-0 has not been read, and may name a third gateway.
        startNode("gateway-0", new NodeTokens());
        assertThat(restored.tryConfirmTokens()).isFalse();

        restoreGateways = createRestoreGateways("gateway-0");
        assertThat(restored.tryConfirmTokens()).isTrue();
        assertThat(restored.listNames()).containsExactly("admin");
    }

    @Test
    void waitsAfterRestoreForAnotherGatewayIfTheFirstHasLostItsCopy() throws IOException {
        restoreGateways = createRestoreGateways("gateway-0", "gateway-1");
        ServerSocket secondSocket = startNode("gateway-1", gatewayTokens);
        LedgerSnapshot backup = wallet.readLedger(LedgerView::captureSnapshot).join();
        revokeToken("bid", 200);
        gatewaySocket.close();
        secondSocket.close();
        Files.writeString(directory.resolve("data-gateway-0").resolve(TokenCopy.FILE_NAME), "damaged");
        RestoredReplica restored = restoreBackup(backup);
        var restartedTokens = new NodeTokens();
        restartedTokens.mergeTokens(backup.tokens());

        startNode("gateway-0", restartedTokens);
        assertThat(restored.tryConfirmTokens()).isFalse();

        startNode("gateway-1", new NodeTokens());
        assertThat(restored.tryConfirmTokens()).isTrue();
        assertThat(restored.listNames()).containsExactly("read-only", "admin");
    }

    @Test
    void exchangesNoTokenWithTheBackupOfAnotherCluster() throws IOException {
        revokeToken("bid", 200);
        var otherWallet = new InMemoryWallet();
        TokenTable otherTokens = NodeTokens.createTable(List.of(Token.generate("other", Scope.ADMIN)));
        otherWallet.applyCommand(new AdminCommand.InitializeTokens(otherTokens));
        RestoredReplica restored = restoreBackup(
                otherWallet.readLedger(LedgerView::captureSnapshot).join());
        var restartedTokens = new NodeTokens();
        startNode("gateway-0", restartedTokens);

        assertThat(restored.tryConfirmTokens()).isTrue();
        restartedTokens.mergeTokens(otherTokens);
        restartedTokens.getStore().extendLease(System.nanoTime() + LEASE_TTL.toNanos());

        assertThat(restored.listNames()).containsExactly("other");
        TokenService.Report report = TokenCopy.open(directory.resolve("data-gateway-0"), restartedTokens)
                .flushTokens();
        assertThat(report.storageError()).contains("another cluster's tokens");
        assertThat(report.storedTokens().entries()).map(TokenTable.Entry::name).containsExactly("read-only", "admin");
    }

    private record RestoredReplica(NodeTokens tokens, RestoredTokens restoredTokens, ReplicaTokens replicaTokens) {
        boolean tryConfirmTokens() throws IOException {
            restoredTokens.mergeCopies();
            replicaTokens.renewLease();
            return tokens.getStore().isConfirmed(System.nanoTime());
        }

        List<String> listNames() {
            return tokens.getTable().entries().stream()
                    .map(TokenTable.Entry::name)
                    .toList();
        }
    }

    private static RestoreGateways createRestoreGateways(String... names) {
        return new RestoreGateways(Set.of(names), Set.of(names));
    }

    private RestoredReplica restoreBackup(LedgerSnapshot backup) throws IOException {
        var tokens = new NodeTokens();
        wallet.ledgerListener = ledger -> tokens.setTokens(ledger.getTokens());
        wallet.restoreSnapshot(PendingRestore.prepareSnapshot(backup, wallet.epochMillis, 1));
        var restoredTokens = new RestoredTokens(wallet, transport, _ -> restoreGateways);
        return new RestoredReplica(tokens, restoredTokens, createReplica(tokens, LEASE_TTL, restoredTokens));
    }

    private ReplicaTokens createReplica(NodeTokens tokens, Duration leaseTtl, RestoredTokens restoredTokens)
            throws IOException {
        return new ReplicaTokens(wallet, tokens, leaseTtl, TokenMigration.open(directory, directory), restoredTokens);
    }

    private TokenTable createRevocation(String name) {
        return TokenTable.of(List.of(), gatewayTokens.getTable().listDigests(name));
    }

    private List<String> listNames() {
        return admin.getJson("/v1/tokens").findValuesAsText("name");
    }

    private ServerSocket startNode(String name, NodeTokens tokens) throws IOException {
        stores.add(tokens.getStore());
        var service =
                name.startsWith("wallet")
                        ? new TokenService(tokens)
                        : new TokenService(TokenCopy.open(
                                Files.createDirectories(directory.resolve("data-" + name)), tokens)::flushTokens);
        ServerSocket socket =
                transport.listen(new Address("127.0.0.1", 0), name, Map.of(TokenService.SERVICE, () -> service));
        NodeInfo.Role role = name.startsWith("wallet") ? NodeInfo.Role.WALLET : NodeInfo.Role.GATEWAY;
        wallet.applyCommand(new AdminCommand.RegisterNode(
                new NodeInfo(role, name, 1, name, "", "127.0.0.1:" + socket.getPort(), "")));
        return socket;
    }

    private String readInitialSecret(Scope scope) throws IOException {
        return Token.findSecret(new TokenFile(directory).readTokens(), scope).orElseThrow();
    }

    private JsonNode addToken(String query, int expectedStatus) {
        return admin.sendRequest("POST", "/v1/tokens?" + query, "").expectStatus(expectedStatus);
    }

    private JsonNode revokeToken(String name, int expectedStatus) {
        return admin.sendRequest("DELETE", "/v1/tokens/" + name, "").expectStatus(expectedStatus);
    }
}
