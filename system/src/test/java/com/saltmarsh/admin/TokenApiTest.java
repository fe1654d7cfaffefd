package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.ApiCaller.Reply;
import com.saltmarsh.http.HttpBinding;
import com.saltmarsh.http.HttpServer;
import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.raft.RaftTransport;
import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.SecretsDirectory;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenFile;
import com.saltmarsh.security.TokenStore;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.Transport;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes with a token file each, as on separate machines. */
class TokenApiTest {
    private final EventLoopGroup group = EventLoops.createGroup("token-test", 1);
    private final InMemoryWallet wallet = new InMemoryWallet();
    private final Router router = new Router();
    private final List<TokenStore> stores = new ArrayList<>();
    private Transport transport;
    private ApiCaller admin;

    @TempDir
    private Path directory;

    @BeforeEach
    void startNodes() throws IOException {
        SecretsDirectory.initialize(directory);
        transport = new Transport(group, ClusterTls.load(directory));
        startNode("wallet-0");
        startNode("gateway-0");
        new TokenApi(wallet, transport).addRoutes(router);
        int port = HttpServer.start(
                        group, new HttpBinding(new Address("127.0.0.1", 0), null), router, stores.getFirst())
                .getPort();
        admin = new ApiCaller("http://127.0.0.1:" + port, readInitialSecret(Scope.ADMIN));
    }

    @AfterEach
    void stopNodes() {
        stores.forEach(TokenStore::close);
        group.shutdownGracefully();
    }

    @Test
    void describesTokenAndReplicaRoutesInOpenApi() throws IOException {
        try (var raftTransport = new RaftTransport(ClusterTls.load(directory))) {
            new ReplicaApi(new ReplicaAdministrator(raftTransport, List.of())).addRoutes(router);
            OpenApiDescription.INSTANCE.checkRoutes(router, "tokens|replicas");
        }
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
    void refusesInvalidChanges() {
        addToken("name=bid&scope=bid", 409);
        addToken("name=two%0Alines&scope=bid", 400);
        addToken("name=exchange&scope=owner", 400);
        addToken("name=exchange", 400);
        revokeToken("admin", 409);
        revokeToken("unknown", 404);
        assertThat(directory.resolve("gateway-0/tokens")).hasSameTextualContentAs(directory.resolve("tokens"));
    }

    @Test
    void acknowledgesNoChangeWhileOneNodeFails() throws IOException {
        Path tokenFile = directory.resolve("gateway-0/tokens");
        Files.delete(tokenFile);

        addToken("name=exchange&scope=bid", 503);
        assertThat(revokeToken("bid", 503).path("detail").asText()).startsWith("gateway-0: ");
        assertThat(admin.getJson("/v1/tokens").findValuesAsText("name")).containsExactly("read-only", "admin");

        Files.copy(directory.resolve("tokens"), tokenFile);
        assertThat(admin.getJson("/v1/tokens").at("/tokens/0/missing_on/0").asText())
                .isEqualTo("wallet-0");
        revokeToken("bid", 200);
        assertThat(tokenFile).content().doesNotContain(readInitialSecret(Scope.BID));
    }

    @Test
    void undoesAdditionThatOneNodeCannotStore() throws IOException {
        // An edit locks this file, and a read does not need it.
        Files.delete(directory.resolve("gateway-0/ca.pem"));
        addToken("name=exchange&scope=bid", 503);
        assertThat(admin.getJson("/v1/tokens").findValuesAsText("name")).doesNotContain("exchange");
    }

    private void startNode(String name) throws IOException {
        Path secretsDirectory = Files.createDirectory(directory.resolve(name));
        for (String fileName : List.of("ca.pem", "tokens")) {
            Files.copy(directory.resolve(fileName), secretsDirectory.resolve(fileName));
        }
        stores.add(TokenStore.open(secretsDirectory));
        var service = new TokenService(secretsDirectory, stores.getLast());
        int port = transport
                .listen(new Address("127.0.0.1", 0), Map.of(TokenService.SERVICE, () -> service))
                .getPort();
        wallet.applyCommand(new AdminCommand.RegisterNode(
                new NodeInfo(NodeInfo.Role.GATEWAY, name, 1, name, "", "127.0.0.1:" + port, "")));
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
