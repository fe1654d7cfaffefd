package com.saltmarsh.admin;

import static com.saltmarsh.security.Scope.ADMIN;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.TokenService.Reply;
import com.saltmarsh.admin.TokenService.TokenSummary;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenFile;
import com.saltmarsh.transport.Transport;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The HTTP API of bearer tokens. It edits the token file of every wallet replica and gateway, and acknowledges a change
 * only once all of them apply it. Tokens are not in the ledger, so a restored backup cannot revive a revoked one.
 */
public final class TokenApi {
    private static final Logger LOG = LoggerFactory.getLogger(TokenApi.class);
    /** A gateway compares each request's token with every token in turn. */
    private static final int MAX_TOKEN_COUNT = 256;

    private final LedgerClient ledgerClient;
    private final Transport transport;

    public TokenApi(WalletAccess wallet, Transport transport) {
        this.ledgerClient = new LedgerClient(wallet);
        this.transport = transport;
    }

    /** Returns the JSON form of a token, without its secret. */
    public static ObjectNode describeToken(String name, Scope scope) {
        return JsonNodeFactory.instance.objectNode().put("name", name).put("scope", scope.getLabel());
    }

    public void addRoutes(Router router) {
        router.addRoute("GET", "/v1/tokens", ADMIN, this::listTokens)
                .addRoute("POST", "/v1/tokens{?name,scope}", ADMIN, this::addToken)
                .addRoute("DELETE", "/v1/tokens/{name}", ADMIN, this::revokeToken);
    }

    private void listTokens(HttpExchange exchange) {
        Map<String, Reply> replies = sendToNodes(listNodes(), new TokenService.ListTokens());
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        ArrayNode tokens = body.putArray("tokens");
        for (TokenSummary token : mergeTokens(replies)) {
            ObjectNode description = describeToken(token.name(), token.scope());
            ArrayNode missingOn = description.putArray("missing_on");
            replies.forEach((nodeName, reply) -> {
                if (reply.error().isEmpty() && !reply.tokens().contains(token)) {
                    missingOn.add(nodeName);
                }
            });
            tokens.add(description);
        }
        listErrors(replies).forEach(body.putArray("node_errors")::add);
        Exchanges.sendJson(exchange, 200, body);
    }

    private void addToken(HttpExchange exchange) {
        Token token = Exchanges.parseInput(() -> TokenFile.generateToken(
                Exchanges.requireParameter(exchange, "name"),
                Scope.parse(Exchanges.requireParameter(exchange, "scope"))));
        List<NodeInfo> nodes = listNodes();
        Map<String, Reply> replies = sendToNodes(nodes, new TokenService.ListTokens());
        requireUnusedName(replies, token.name());
        if (mergeTokens(replies).size() >= MAX_TOKEN_COUNT) {
            throw new HttpProblem(409, "the cluster has the maximum of %d tokens".formatted(MAX_TOKEN_COUNT));
        }
        requireSuccess(replies, "no token was created");
        storeToken(nodes, token);
        LOG.warn("Added {} token_name={}", token, exchange.getTokenName());
        exchange.setHeader("Cache-Control", "no-store");
        Exchanges.sendJson(
                exchange, 201, describeToken(token.name(), token.scope()).put("secret", token.secret()));
    }

    /** Every replica writes to the same node first, which therefore decides between concurrent additions of a name. */
    private void storeToken(List<NodeInfo> nodes, Token token) {
        List<NodeInfo> firstNode = nodes.stream().min(Comparator.comparing(NodeInfo::name)).stream()
                .toList();
        for (List<NodeInfo> targets : List.of(firstNode, nodes)) {
            Map<String, Reply> replies = sendToNodes(targets, new TokenService.AddToken(token));
            if (!listErrors(replies).isEmpty()) {
                // A copy that this does not remove grants nothing, because no caller learns its secret.
                requireUnusedName(sendToNodes(targets, new TokenService.UndoAddition(token)), token.name());
            }
            requireSuccess(replies, "no token was created");
        }
    }

    private void revokeToken(HttpExchange exchange) {
        String name = exchange.getPathParameter("name");
        if (name.equals(exchange.getTokenName())) {
            throw new HttpProblem(409, "token name=%s cannot revoke itself; use another admin token".formatted(name));
        }
        List<NodeInfo> nodes = listNodes();
        Map<String, Reply> replies = sendToNodes(nodes, new TokenService.ListTokens());
        if (!hasToken(replies, name) && listErrors(replies).isEmpty()) {
            throw new HttpProblem(404, "no token has name=" + name);
        }
        LOG.warn("Revoking token name={} token_name={}", name, exchange.getTokenName());
        requireSuccess(
                sendToNodes(nodes, new TokenService.RevokeToken(name)), "the token is revoked only on the other nodes");
        Exchanges.sendJson(exchange, 200, JsonNodeFactory.instance.objectNode().put("revoked", name));
    }

    private List<NodeInfo> listNodes() {
        return ledgerClient.readLedger(ledger -> List.copyOf(ledger.getNodes()));
    }

    /** Returns the replies by node name. */
    private Map<String, Reply> sendToNodes(List<NodeInfo> nodes, TokenService.Request request) {
        Map<String, CompletableFuture<Reply>> futures = new TreeMap<>();
        for (NodeInfo node : nodes) {
            futures.put(node.name(), TokenService.sendRequest(transport, node.peerAddress(), request));
        }
        Map<String, Reply> replies = new TreeMap<>();
        futures.forEach((nodeName, future) -> replies.put(nodeName, future.join()));
        return replies;
    }

    private static List<TokenSummary> mergeTokens(Map<String, Reply> replies) {
        return replies.values().stream()
                .flatMap(reply -> reply.tokens().stream())
                .distinct()
                .toList();
    }

    private static boolean hasToken(Map<String, Reply> replies, String name) {
        return mergeTokens(replies).stream().anyMatch(token -> token.name().equals(name));
    }

    private static List<String> listErrors(Map<String, Reply> replies) {
        return replies.entrySet().stream()
                .filter(entry -> !entry.getValue().error().isEmpty())
                .map(entry -> entry.getKey() + ": " + entry.getValue().error())
                .toList();
    }

    private static void requireUnusedName(Map<String, Reply> replies, String name) {
        if (hasToken(replies, name)) {
            throw new HttpProblem(409, "a token with name=%s already exists".formatted(name));
        }
    }

    private static void requireSuccess(Map<String, Reply> replies, String consequence) {
        List<String> errors = listErrors(replies);
        if (!errors.isEmpty()) {
            throw new HttpProblem(
                    503,
                    "%s; %s. Start, repair or remove the listed nodes, and repeat the call"
                            .formatted(String.join("; ", errors), consequence));
        }
    }
}
