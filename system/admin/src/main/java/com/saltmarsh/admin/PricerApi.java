package com.saltmarsh.admin;

import static com.saltmarsh.security.Scope.ADMIN;
import static com.saltmarsh.security.Scope.READ_ONLY;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.ClusterPricer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shows and selects the cluster's pricer. */
public final class PricerApi {
    private static final Logger LOG = LoggerFactory.getLogger(PricerApi.class);
    private static final String VERSION_PARAMETER = "expected_version";

    private final LedgerClient ledgerClient;

    public PricerApi(WalletAccess wallet) {
        this.ledgerClient = new LedgerClient(wallet);
    }

    public void addRoutes(Router router) {
        router.addRoute("GET", "/v1/pricer", READ_ONLY, this::sendCurrentPricer)
                .addRoute("PUT", "/v1/pricer{?name," + VERSION_PARAMETER + "}", ADMIN, this::selectPricer)
                .addRoute("DELETE", "/v1/pricer{?" + VERSION_PARAMETER + "}", ADMIN, exchange -> setName(exchange, ""));
    }

    private void sendCurrentPricer(HttpExchange exchange) {
        sendPricer(exchange, ledgerClient.readLedger(LedgerView::getPricer));
    }

    private void selectPricer(HttpExchange exchange) {
        String name = Exchanges.requireParameter(exchange, "name");
        setName(exchange, Exchanges.parseInput(() -> ClusterPricer.requireValidName(name)));
    }

    private void setName(HttpExchange exchange, String name) {
        long expectedVersion = Exchanges.parseInteger(
                VERSION_PARAMETER, Exchanges.requireParameter(exchange, VERSION_PARAMETER), 0, Long.MAX_VALUE);
        var _ = ledgerClient.commitCommand(new AdminCommand.SetPricer(name, expectedVersion));
        LOG.warn("Set the cluster's pricer name='{}' token_name={}", name, exchange.getTokenName());
        sendPricer(exchange, new ClusterPricer(name, expectedVersion + 1));
    }

    private static void sendPricer(HttpExchange exchange, ClusterPricer pricer) {
        Exchanges.sendJson(
                exchange,
                200,
                JsonNodeFactory.instance
                        .objectNode()
                        .put("name", pricer.name().isEmpty() ? null : pricer.name())
                        .put("version", pricer.version()));
    }
}
