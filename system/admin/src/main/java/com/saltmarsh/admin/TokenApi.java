package com.saltmarsh.admin;

import static com.saltmarsh.security.Scope.ADMIN;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.TokenService.Reply;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.TokenTable;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.transport.Addressee;
import com.saltmarsh.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP API of bearer tokens. A change is committed to the ledger, which the nodes follow. */
public final class TokenApi {
    private static final Logger LOG = LoggerFactory.getLogger(TokenApi.class);
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration CONFIRMATION_INTERVAL = Duration.ofMillis(50);

    private final LedgerClient ledgerClient;
    private final Transport transport;

    public TokenApi(WalletAccess wallet, Transport transport) {
        this.ledgerClient = new LedgerClient(wallet);
        this.transport = transport;
    }

    /** Returns the JSON form of a token, without its secret. */
    private static ObjectNode describeToken(String name, Scope scope) {
        return JsonNodeFactory.instance.objectNode().put("name", name).put("scope", scope.getLabel());
    }

    public void addRoutes(Router router) {
        router.addRoute("GET", "/v1/tokens", ADMIN, this::listTokens)
                .addRoute("GET", "/v1/tokens:self", Scope.READ_ONLY, TokenApi::getOwnToken)
                .addRoute("POST", "/v1/tokens{?name,scope,revocation_count}", ADMIN, this::addToken)
                .addRoute("DELETE", "/v1/tokens/{name}", ADMIN, this::revokeToken);
    }

    private static void getOwnToken(HttpExchange exchange) {
        Exchanges.sendJson(exchange, 200, describeToken(exchange.getTokenName(), exchange.getTokenScope()));
    }

    private void listTokens(HttpExchange exchange) {
        Map<String, Reply> replies = queryNodes(listNodes());
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        ArrayNode tokens = body.putArray("tokens");
        TokenTable table = ledgerClient.readLedger(LedgerView::getTokens);
        for (TokenTable.Entry token : table.entries()) {
            ObjectNode description =
                    describeToken(token.name(), Scope.parse(token.scope())).put("secret_sha256", token.digest());
            ArrayNode missingOn = description.putArray("missing_on");
            replies.forEach((nodeName, reply) -> {
                if (reply.error().isEmpty()
                        && !reply.report().tokens().entries().contains(token)) {
                    missingOn.add(nodeName);
                }
            });
            tokens.add(description);
        }
        ObjectNode revocationCounts = body.putObject("revocation_counts");
        table.revocationCounts().forEach(count -> revocationCounts.put(count.name(), count.count()));
        listErrors(replies).forEach(body.putArray("node_errors")::add);
        Exchanges.sendJson(exchange, 200, body);
    }

    private void addToken(HttpExchange exchange) throws InterruptedException {
        Token token = Exchanges.parseInput(() -> Token.generate(
                Exchanges.requireParameter(exchange, "name"),
                Scope.parse(Exchanges.requireParameter(exchange, "scope"))));
        TokenTable.Entry entry = NodeTokens.createEntry(token);
        long revocationCount = Exchanges.parseInteger(
                "revocation_count",
                Objects.requireNonNullElse(exchange.getQueryParameter("revocation_count"), "0"),
                0,
                Long.MAX_VALUE);
        List<NodeInfo> nodes = listNodes();
        commitCommand(new AdminCommand.AddToken(entry, revocationCount));
        // A node that does not confirm gets the token when it is back.
        var _ = waitForNodes(nodes, report -> report.tokens().entries().contains(entry));
        LOG.warn("Added {} token_name={}", token, exchange.getTokenName());
        exchange.setHeader("Cache-Control", "no-store");
        Exchanges.sendJson(
                exchange, 201, describeToken(token.name(), token.scope()).put("secret", token.secret()));
    }

    private void revokeToken(HttpExchange exchange) throws InterruptedException {
        String name = Exchanges.parseInput(() -> Token.requireValidName(exchange.getPathParameter("name")));
        if (name.equals(exchange.getTokenName())) {
            throw new HttpProblem(409, "token name=%s cannot revoke itself; use another admin token".formatted(name));
        }
        List<NodeInfo> nodes = listNodes();
        commitCommand(new AdminCommand.RevokeToken(
                name, ledgerClient.readLocalLedger(LedgerView::getTokens).getRevocationCount(name)));
        TokenTable tokens = ledgerClient.readLocalLedger(LedgerView::getTokens);
        if (!tokens.revokedNames().contains(name)) {
            throw new HttpProblem(404, "no token has name=" + name);
        }
        LOG.warn("Revoked token name={} token_name={}", name, exchange.getTokenName());
        List<String> digests = tokens.revokedDigests();
        List<String> errors = waitForNodes(
                nodes,
                report -> report.tokens().revokedDigests().containsAll(digests)
                        && report.storedTokens().revokedDigests().containsAll(digests));
        if (!errors.isEmpty()) {
            throw new HttpProblem(
                    503,
                    String.join("; ", errors)
                            + "; the token is revoked, but a listed node that is running can accept it for one lease TTL, and a restore can undo a revocation that a gateway has not stored; repeat the call");
        }
        Exchanges.sendJson(exchange, 200, JsonNodeFactory.instance.objectNode().put("revoked", name));
    }

    private void commitCommand(AdminCommand command) {
        var _ = LedgerClient.awaitProposal(ledgerClient.startProposal(command));
    }

    private List<NodeInfo> listNodes() {
        return ledgerClient.readLedger(ledger -> List.copyOf(ledger.getNodes()));
    }

    /** Returns the replies by node name. */
    private Map<String, Reply> queryNodes(List<NodeInfo> nodes) {
        Map<String, CompletableFuture<Reply>> futures = new TreeMap<>();
        for (NodeInfo node : nodes) {
            futures.put(
                    node.name(),
                    TokenService.requestTokens(transport, Addressee.ofNode(node.name(), node.peerAddress())));
        }
        Map<String, Reply> replies = new TreeMap<>();
        futures.forEach((nodeName, future) -> replies.put(nodeName, future.join()));
        return replies;
    }

    /** Returns an error for each node that is unreachable, or whose reply does not meet {@code condition} in time. */
    private List<String> waitForNodes(List<NodeInfo> nodes, Predicate<TokenService.Report> condition)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        List<String> errors = new ArrayList<>();
        List<NodeInfo> pendingNodes = new ArrayList<>(nodes);
        Map<String, Reply> replies = Map.of();
        while (!pendingNodes.isEmpty() && System.nanoTime() - startNanos < CONFIRMATION_TIMEOUT.toNanos()) {
            Thread.sleep(CONFIRMATION_INTERVAL);
            replies = queryNodes(pendingNodes);
            errors.addAll(listErrors(replies));
            replies.values().removeIf(reply -> !reply.error().isEmpty() || condition.test(reply.report()));
            Set<String> pendingNames = replies.keySet();
            pendingNodes.removeIf(node -> !pendingNames.contains(node.name()));
        }
        replies.forEach((nodeName, reply) -> errors.add(nodeName + ": "
                + (reply.report().storageError().isEmpty()
                        ? "the change has not arrived"
                        : reply.report().storageError())));
        return errors;
    }

    private static List<String> listErrors(Map<String, Reply> replies) {
        return replies.entrySet().stream()
                .filter(entry -> !entry.getValue().error().isEmpty())
                .map(entry -> entry.getKey() + ": " + entry.getValue().error())
                .toList();
    }
}
