package com.saltmarsh.admin;

import static com.saltmarsh.security.Scope.ADMIN;
import static com.saltmarsh.security.Scope.READ_ONLY;

import com.saltmarsh.admin.ReplicaAdministrator.MemberChange;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpHandler;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.http.Router;
import com.saltmarsh.raft.RaftRequestException;
import com.saltmarsh.security.RecoverySecret;
import com.saltmarsh.transport.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP API of the group of wallet replicas. Every call responds with the state of the group after it. */
public final class ReplicaApi {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaApi.class);
    private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(5);

    private final ReplicaAdministrator administrator;
    private final LedgerClient ledgerClient;

    public ReplicaApi(ReplicaAdministrator administrator, WalletAccess wallet) {
        this.ledgerClient = new LedgerClient(wallet);
        this.administrator = administrator;
    }

    public void addRoutes(Router router) {
        router.addRoute("GET", "/v1/replicas", READ_ONLY, this::sendReplicas)
                .addRoute("POST", "/v1/replicas:change{?add,remove}", ADMIN, createHandler(this::changeReplicas))
                .addRoute(
                        "POST", "/v1/replicas:transfer-leadership{?to}", ADMIN, createHandler(this::transferLeadership))
                .addRoute(
                        "POST",
                        "/v1/replicas:override-vote-filter{?replica}",
                        ADMIN,
                        createHandler(this::overrideVoteFilter));
    }

    private void sendReplicas(HttpExchange exchange) {
        try {
            Exchanges.sendJson(exchange, 200, administrator.describeReplicas());
        } catch (IOException exception) {
            throw new HttpProblem(503, String.valueOf(exception.getMessage()));
        }
    }

    private void changeReplicas(HttpExchange exchange) throws InterruptedException {
        MemberChange change = Exchanges.parseInput(
                () -> new MemberChange(parseAddresses(exchange, "add"), parseAddresses(exchange, "remove")));
        confirmAuthorization();
        administrator.changeReplicas(
                change,
                version -> EntityTags.requireVersion(
                        exchange, "the group of replicas", version, "version from GET /v1/replicas"));
    }

    private void transferLeadership(HttpExchange exchange) throws InterruptedException {
        String target = exchange.getQueryParameter("to");
        Address targetAddress = target == null ? null : parseAddress(target);
        confirmAuthorization();
        administrator.transferLeadership(targetAddress);
    }

    private void overrideVoteFilter(HttpExchange exchange) {
        Address replica = parseAddress(Exchanges.requireParameter(exchange, "replica"));
        // This call must work without a quorum, and then only the recovery secret is known to be valid.
        if (!exchange.getTokenName().equals(RecoverySecret.TOKEN_NAME)) {
            confirmAuthorization();
        }
        administrator.overrideVoteFilter(
                replica,
                version -> EntityTags.requireVersion(
                        exchange, "replica " + replica, version, "its last_log_index from GET /v1/replicas"));
    }

    /** The leader trusts this replica's certificate, even if this replica was removed and has missed a revocation. */
    private void confirmAuthorization() {
        ledgerClient.awaitReadBarrier(BARRIER_TIMEOUT);
    }

    private HttpHandler createHandler(HttpHandler change) {
        return exchange -> {
            try {
                change.handle(exchange);
            } catch (RaftRequestException exception) {
                throw new HttpProblem(
                        exception.isInvalidRequest() ? 409 : 503,
                        String.valueOf(exception.getMessage()),
                        exception.isInProgress() ? Map.of("in_progress", true) : Map.of());
            }
            LOG.warn(
                    "Applied path={} parameters={} token_name={}",
                    exchange.getRawPath(),
                    exchange.getQueryParameters(),
                    exchange.getTokenName());
            sendReplicas(exchange);
        };
    }

    private static Address parseAddress(String text) {
        return Exchanges.parseInput(() -> Address.parse(text));
    }

    /** Accepts both a comma-separated list and a repeated parameter. */
    private static List<Address> parseAddresses(HttpExchange exchange, String name) {
        return exchange.getQueryParameters().getOrDefault(name, List.of()).stream()
                .flatMap(value -> Stream.of(value.split(",", -1)))
                .map(Address::parse)
                .toList();
    }
}
