package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.ApiCaller.Reply;
import com.saltmarsh.http.HttpBinding;
import com.saltmarsh.http.HttpServer;
import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.PendingRestore;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.TokenTable;
import com.saltmarsh.raft.RaftTransport;
import com.saltmarsh.security.ClusterTls;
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
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A wallet replica and a gateway that follow one ledger. */
class TokenApiTest {
    private final EventLoopGroup group = EventLoops.createGroup("token-test", 1);
    private final InMemoryWallet wallet = new InMemoryWallet();
    private final Router router = new Router();
    private final List<TokenStore> stores = new ArrayList<>();
    private final NodeTokens walletTokens = new NodeTokens();
    private final NodeTokens gatewayTokens = new NodeTokens();
    private ReplicaTokens replicaTokens;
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
        replicaTokens = new ReplicaTokens(copySecrets("wallet-0"), walletTokens);
        wallet.ledgerListener = ledger -> {
            replicaTokens.setLedgerTokens(ledger.getTokens());
            gatewayTokens.mergeTokens(ledger.getTokens());
        };
        syncReplica(replicaTokens);
        startNode("wallet-0", walletTokens);
        gatewaySocket = startNode("gateway-0", gatewayTokens);
        new TokenApi(wallet, transport, replicaTokens).addRoutes(router);
        raftTransport = new RaftTransport(ClusterTls.load(directory));
        new ReplicaApi(
                        new ReplicaAdministrator(raftTransport, List.of()),
                        wallet,
                        new RevocationFetcher(wallet, transport, walletTokens))
                .addRoutes(router);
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
    void refusesRevokedTokenOnReplicaWithOriginalSecrets() throws IOException {
        revokeToken("read-only", 200);
        var tokens = new NodeTokens();
        var replica = new ReplicaTokens(copySecrets("wallet-1"), tokens);
        assertThat(isAccepted(tokens, readInitialSecret(Scope.READ_ONLY))).isFalse();

        replica.setLedgerTokens(gatewayTokens.getTable());
        syncReplica(replica);

        assertThat(isAccepted(tokens, readInitialSecret(Scope.READ_ONLY))).isFalse();
        assertThat(isAccepted(tokens, readInitialSecret(Scope.ADMIN))).isTrue();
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
    @ValueSource(strings = {"change?remove=127.0.0.1:1", "transfer-leadership"})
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
    void refusesVoteFilterOverrideWithTokenThatAnotherReplicaRevoked() throws IOException {
        var peerTokens = new NodeTokens();
        peerTokens.mergeTokens(createRevocation("admin"));
        int peerPort = startNode("wallet-1", peerTokens).getPort();
        wallet.hasQuorum = false;

        admin.sendRequest("POST", "/v1/replicas:override-vote-filter?replica=127.0.0.1:" + peerPort, "")
                .expectStatus(401);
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
    void acceptsNewFileTokenWithoutQuorum() throws IOException {
        var tokens = new NodeTokens();
        TokenFile file = copySecrets("wallet-1");
        var replica = new ReplicaTokens(file, tokens);

        Token token = file.addToken("repair", Scope.ADMIN);
        replica.readFile();

        assertThat(isAccepted(tokens, token.secret())).isTrue();
        assertThat(isAccepted(tokens, readInitialSecret(Scope.ADMIN))).isFalse();
    }

    @Test
    void commitsEditsOfStoppedReplicaButNotItsOutdatedTokens() throws IOException {
        TokenFile file = copySecrets("wallet-1");
        Files.writeString(
                directory.resolve("wallet-1/tokens"), "outdated bid 0123456789abcdef\n", StandardOpenOption.APPEND);
        file.addToken("exchange", Scope.BID);
        file.revokeToken("bid");

        syncReplica(new ReplicaTokens(file, new NodeTokens()));

        assertThat(listNames()).containsExactly("read-only", "admin", "exchange");
    }

    @Test
    void revokesDeletedLineButNotTokenThatCopiedFileNeverHad() throws IOException {
        addToken("name=exchange&scope=bid", 201);
        syncReplica(replicaTokens);

        Files.writeString(
                directory.resolve("wallet-0/tokens"),
                Files.readString(directory.resolve("tokens")).replaceAll("bid bid .*", ""));
        syncReplica(replicaTokens);

        assertThat(listNames()).containsExactly("read-only", "admin", "exchange");
    }

    @Test
    void lowersScopeOnEveryNodeAndNeverRaisesItAgain() throws IOException {
        String header = "Bearer "
                + addToken("name=agency&scope=admin", 201).path("secret").asText();
        syncReplica(replicaTokens);

        for (String scope : List.of("read-only", "admin")) {
            editTokenFile("(?m)^agency \\S+", "agency " + scope);
            syncReplica(replicaTokens);

            assertThat(stores).map(store -> store.authenticate(header).scope()).containsOnly(Scope.READ_ONLY);
            assertThat(directory.resolve("wallet-0/tokens")).content().contains("agency read-only");
        }
    }

    @Test
    void revokesTokenWhoseScopeIsChangedToDisjointOneWhileReplicaIsStopped() throws IOException {
        editTokenFile("read-only read-only", "read-only bid");

        restartReplica();

        assertThat(listNames()).containsExactly("bid", "admin");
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
    void keepsUncommittedDeletionAfterRestart() throws IOException {
        editTokenFile("(?m)^read-only .*", "");
        replicaTokens.readFile();
        replicaTokens.writeFile();

        restartReplica();

        assertThat(listNames()).containsExactly("bid", "admin");
    }

    @Test
    void revokesTokenOfAnotherReplicaWithoutQuorum() throws IOException {
        Token token = TokenFile.generateToken("leaked", Scope.ADMIN);
        wallet.proposeCommand(new AdminCommand.AddToken(TokenFileEdits.createEntry(token), 0), Duration.ZERO)
                .join();
        syncReplica(replicaTokens);
        assertThat(isAccepted(walletTokens, token.secret())).isTrue();

        new TokenFile(directory.resolve("wallet-0")).revokeToken("leaked");
        replicaTokens.readFile();

        assertThat(isAccepted(walletTokens, token.secret())).isFalse();
    }

    @Test
    void revokesTokenThatIsDeletedWithItsMark() throws IOException {
        addToken("name=agency&scope=admin", 201);
        addToken("name=exchange&scope=bid", 201);
        syncReplica(replicaTokens);

        editTokenFile("(?m)^(agency|# added) .*", "");
        syncReplica(replicaTokens);

        assertThat(listNames()).containsExactly("bid", "read-only", "admin", "exchange");
    }

    @Test
    void keepsUncommittedDeletionAfterRestartWithoutWritingFile() throws IOException {
        editTokenFile("(?m)^read-only .*", "");
        replicaTokens.readFile();
        RevocationFile.open(directory, walletTokens).writeRevocations();

        restartReplica();

        assertThat(listNames()).containsExactly("bid", "admin");
    }

    @Test
    void startsWithDamagedRevocationFile() throws IOException {
        Files.writeString(directory.resolve(RevocationFile.FILE_NAME), "damaged");

        restartReplica();

        assertThat(listNames()).containsExactly("bid", "read-only", "admin");
    }

    @Test
    void keepsTokensWhoseCommentsAreDeleted() throws IOException {
        addToken("name=agency&scope=admin", 201);
        Token token = TokenFile.generateToken("exchange", Scope.BID);
        wallet.proposeCommand(new AdminCommand.AddToken(TokenFileEdits.createEntry(token), 0), Duration.ZERO)
                .join();
        syncReplica(replicaTokens);

        editTokenFile("(?m)^# .*", "");
        syncReplica(replicaTokens);

        assertThat(listNames()).contains("agency", "exchange");
    }

    @Test
    void confirmsRevocationOnlyOnceTheGatewayHasStoredIt() throws IOException {
        String secret = readInitialSecret(Scope.BID);
        Path temporaryPath =
                Files.createDirectory(directory.resolve("data-gateway-0").resolve(RevocationFile.FILE_NAME + ".tmp"));

        assertThat(revokeToken("bid", 503).path("detail").asText()).startsWith("gateway-0: cannot write file=");

        assertThat(stores).allMatch(store -> store.authenticate("Bearer " + secret) == null);
        addToken("name=exchange&scope=bid", 201);
        Files.delete(temporaryPath);
        revokeToken("bid", 200);
    }

    @Test
    void keepsRevocationAfterRestoreWithOriginalSecrets() throws IOException {
        LedgerSnapshot backup = wallet.readLedger(Ledger::captureSnapshot).join();
        revokeToken("bid", 200);
        var restoredTokens = new NodeTokens();
        var replica = new ReplicaTokens(copySecrets("wallet-1"), restoredTokens);
        wallet.ledgerListener = ledger -> replica.setLedgerTokens(ledger.getTokens());
        wallet.restoreSnapshot(PendingRestore.prepareSnapshot(backup, wallet.epochMillis, 1));
        var restartedGatewayTokens = new NodeTokens();
        startNode("gateway-0", restartedGatewayTokens);

        new RevocationFetcher(wallet, transport, restoredTokens).fetchGatewayRevocations();
        syncReplica(replica);

        assertThat(wallet.readLedger(Ledger::getTokens).join().entries())
                .map(TokenTable.Entry::name)
                .containsExactly("read-only", "admin");
    }

    @Test
    @ExpectedToFail(
            "A removed replica that reaches no other node cannot tell that from a lost quorum, in which it must serve this call")
    void refusesRevokedTokenOnRemovedReplicaThatIsCutOff() throws IOException {
        var removedWallet = new InMemoryWallet();
        removedWallet.restoreSnapshot(wallet.readLedger(Ledger::captureSnapshot).join());
        var removedTokens = new NodeTokens();
        var replica = new ReplicaTokens(copySecrets("wallet-1"), removedTokens);
        replica.setLedgerTokens(gatewayTokens.getTable());
        replica.commitEdits(new LedgerClient(removedWallet));
        var removedRouter = new Router();
        new AdminApi(removedWallet, removedWallet, Timeouts.DEFAULT).addRoutes(removedRouter);
        int port = HttpServer.start(
                        group,
                        new HttpBinding(new Address("127.0.0.1", 0), null),
                        removedRouter,
                        removedTokens.getStore())
                .getPort();

        new ApiCaller("http://127.0.0.1:" + port, admin.token())
                .putCampaign("sale", "news.example", 1_000_000, 2_500)
                .expectStatus(201);
        removedWallet.hasQuorum = false;

        revokeToken("read-only", 200);
        removedWallet.advanceClock(Duration.ofDays(1).toMillis());

        var caller = new ApiCaller("http://127.0.0.1:" + port, readInitialSecret(Scope.READ_ONLY));
        assertThat(caller.sendGet("/v1/campaigns/sale/spend?allow_stale=local").getStatus())
                .isIn(401, 503);
    }

    @Test
    void revokesTokenThatIsDeletedWithEveryComment() throws IOException {
        addToken("name=agency&scope=admin", 201);
        syncReplica(replicaTokens);

        editTokenFile("(?m)^(agency|#) .*", "");
        syncReplica(replicaTokens);

        assertThat(listNames()).doesNotContain("agency");
    }

    @Test
    void keepsRotationAfterRestoreOfOlderBackup() throws IOException {
        LedgerSnapshot backup = wallet.readLedger(Ledger::captureSnapshot).join();
        addToken("name=exchange&scope=bid", 201);
        revokeToken("bid", 200);

        wallet.restoreSnapshot(PendingRestore.prepareSnapshot(backup, wallet.epochMillis, 1));
        syncReplica(new ReplicaTokens(new TokenFile(directory.resolve("wallet-0")), new NodeTokens()));

        assertThat(listNames()).containsExactly("read-only", "admin", "exchange");
    }

    private static boolean isAccepted(NodeTokens tokens, String secret) {
        return tokens.getStore().authenticate("Bearer " + secret) != null;
    }

    private void editTokenFile(String regex, String replacement) throws IOException {
        Path file = directory.resolve("wallet-0/tokens");
        Files.writeString(file, Files.readString(file).replaceAll(regex, replacement));
    }

    private void restartReplica() throws IOException {
        var restartedTokens = new NodeTokens();
        RevocationFile.open(directory, restartedTokens);
        replicaTokens = new ReplicaTokens(new TokenFile(directory.resolve("wallet-0")), restartedTokens);
        syncReplica(replicaTokens);
    }

    private TokenTable createRevocation(String name) {
        return TokenTable.of(List.of(), gatewayTokens.getTable().listDigests(name));
    }

    private List<String> listNames() {
        return admin.getJson("/v1/tokens").findValuesAsText("name");
    }

    private void syncReplica(ReplicaTokens replica) throws IOException {
        replica.readFile();
        replica.commitEdits(new LedgerClient(wallet));
        replica.writeFile();
        replica.readFile();
    }

    private TokenFile copySecrets(String name) throws IOException {
        Path secretsDirectory = Files.createDirectory(directory.resolve(name));
        for (String fileName : List.of("ca.pem", "tokens")) {
            Files.copy(directory.resolve(fileName), secretsDirectory.resolve(fileName));
        }
        return new TokenFile(secretsDirectory);
    }

    private ServerSocket startNode(String name, NodeTokens tokens) throws IOException {
        stores.add(tokens.getStore());
        var service = name.startsWith("wallet")
                ? new TokenService(tokens)
                : new TokenService(RevocationFile.open(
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
