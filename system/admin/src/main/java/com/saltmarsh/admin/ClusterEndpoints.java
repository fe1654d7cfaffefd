package com.saltmarsh.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.LedgerWitnesses;
import com.saltmarsh.protocol.model.NodeInfo;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cluster's nodes and cell leases, and the operator's decisions about them. */
final class ClusterEndpoints {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterEndpoints.class);

    private final WalletAccess wallet;
    private final LedgerClient ledgerClient;
    private final Timeouts timeouts;
    private final RestoreRecorder recorder;

    ClusterEndpoints(WalletAccess wallet, Timeouts timeouts, RestoreRecorder recorder) {
        this.recorder = recorder;
        this.wallet = wallet;
        this.ledgerClient = new LedgerClient(wallet);
        this.timeouts = timeouts;
    }

    void getCluster(HttpExchange exchange) {
        Exchanges.sendJson(exchange, 200, describeCluster());
    }

    private ObjectNode describeCluster() {
        LedgerView ledger = ledgerClient.copyLedger();
        ObjectNode body = JsonNodeFactory.instance
                .objectNode()
                .put("leader", wallet.findLeaderName().orElse(null))
                .put("lease_ttl_ms", timeouts.leaseTtl().toMillis())
                .put("restore_pending", ledger.getPendingRestore().isPending())
                .put("restore_version", formatRestoreVersion(ledger))
                .put("campaign_count", ledger.getCampaigns().getCatalog().getCampaignCount())
                .put("catalog_version", ledger.getCampaigns().getCatalog().getVersion());
        ArrayNode nodes = body.putArray("nodes");
        ArrayNode leases = body.putArray("leases");
        Map<String, NodeInfo> biddersByName = new LinkedHashMap<>();
        for (CellLease lease : ledger.getLeaseTable().getLeases()) {
            describeLease(lease, ledger, leases.addObject());
            lease.listStandaloneStreams()
                    .forEach(stream -> biddersByName.put(stream.getBidder().name(), stream.getBidder()));
        }
        Stream.concat(ledger.getNodes().stream(), biddersByName.values().stream())
                .forEach(node -> nodes.addObject()
                        .put("name", node.name())
                        .put("version", formatVersion(node))
                        .put("role", formatEnum(node.role()))
                        .put("host_id", node.hostId())
                        .put("zone", node.zone())
                        .put("http_url", node.httpUrl()));
        TopologyJson.writeTopology(ledger, body);
        return body;
    }

    void writeOffLease(HttpExchange exchange) throws InterruptedException {
        long leaseId = parseLeaseId(exchange);
        String expected = exchange.getQueryParameter("expected_micros");
        long expectedMicros = expected != null
                ? Exchanges.parseInteger("expected_micros", expected, 0, Long.MAX_VALUE)
                : ledgerClient.readLedger(ledger -> {
                    CellLease lease = ledger.getLeaseTable().findLease(leaseId);
                    return lease == null ? 0L : ledger.computeWriteOffMicros(lease);
                });
        var result = (CommandResult.WrittenOff)
                commitCommand(exchange, new AdminCommand.WriteOffLease(leaseId, expectedMicros));
        Exchanges.sendJson(exchange, 200, describeCluster().put("charged_micros", result.chargedMicros()));
    }

    void confirmLog(HttpExchange exchange) throws InterruptedException {
        applyCommand(exchange, new AdminCommand.ConfirmLog(parseLeaseId(exchange)));
    }

    void removeNode(HttpExchange exchange) throws InterruptedException {
        String name = exchange.getPathParameter("name");
        boolean keepsLastGateway = !Exchanges.getBoolean(exchange, "confirm_erased");
        NodeInfo node = ledgerClient
                .readLedger(ledger -> Optional.ofNullable(ledger.findNode(name)))
                .orElseThrow(() -> new HttpProblem(404, "node %s is not registered".formatted(name)));
        EntityTags.requireVersion(exchange, "node " + name, formatVersion(node), "its version from GET /v1/cluster");
        applyCommand(exchange, new AdminCommand.RemoveNode(name, keepsLastGateway, node.incarnation()));
    }

    static String formatRestoreVersion(LedgerView ledger) {
        return Long.toUnsignedString(ledger.getLeaseTable().getRestoreId());
    }

    void forgetLocation(HttpExchange exchange) throws InterruptedException {
        String hostId = exchange.getQueryParameter("host_id");
        String zone = exchange.getQueryParameter("zone");
        String name = zone == null ? hostId : zone;
        if (name == null || name.isEmpty() || (hostId != null && zone != null)) {
            throw new HttpProblem(
                    400, "exactly one of the query parameters host_id and zone is required, and must not be empty");
        }
        String version = exchange.getQueryParameter("expected_version");
        if (version == null) {
            throw new HttpProblem(
                    428,
                    "expected_version is required, so that a node that has returned stays registered; send topology_version from GET /v1/cluster");
        }
        applyCommand(
                exchange,
                new AdminCommand.ForgetLocation(
                        zone != null, name, Exchanges.parseInteger("expected_version", version, 0, Long.MAX_VALUE)));
    }

    /** Each start of a node gives it a new version. */
    private static String formatVersion(NodeInfo node) {
        return Long.toUnsignedString(node.incarnation());
    }

    private void applyCommand(HttpExchange exchange, AdminCommand command) throws InterruptedException {
        var _ = commitCommand(exchange, command);
        getCluster(exchange);
    }

    private CommandResult commitCommand(HttpExchange exchange, AdminCommand command) throws InterruptedException {
        CommandResult result = ledgerClient.commitCommand(command);
        LOG.warn("Applied operator command={} token_name={}", command, exchange.getTokenName());
        recorder.recordLeases();
        return result;
    }

    private static void describeLease(CellLease lease, LedgerView ledger, ObjectNode description) {

        ArrayNode bidders = description
                .put("id", lease.getId())
                .put("gateway", lease.getTerms().gateway().name())
                .put("state", formatEnum(lease.getState()))
                .put("receipt_durability", formatEnum(lease.getTerms().durability()))
                .put("held_micros", lease.getTotalHeldMicros())
                .put("catalog_version", lease.getProgress().catalogVersion())
                .put(
                        "as_of",
                        Instant.ofEpochMilli(lease.getProgress().asOfMillis()).toString())
                .putArray("bidders");
        lease.listStandaloneStreams().stream()
                .map(stream -> stream.getBidder().name())
                .distinct()
                .forEach(bidders::add);
        describeEmbeddedBidder(lease, !ledger.getPricer().name().isEmpty(), description.putObject("embedded_bidder"));
        if (!lease.isOpen()) {
            description.put("write_off_micros", ledger.computeWriteOffMicros(lease));
        }
    }

    private static void describeEmbeddedBidder(CellLease lease, boolean hasPricer, ObjectNode description) {
        Optional<LedgerWitnesses> witnesses = lease.getStreams().stream()
                .filter(stream -> stream.getBidder().isEmbedded() && !hasPricer)
                .max(Comparator.comparingLong(LedgerStream::getId))
                .map(LedgerStream::getWitnesses);
        ArrayNode names = description
                .put(
                        "state",
                        witnesses
                                .map(latest -> latest.permitsBids() ? "enabled" : "lacks_witnesses")
                                .orElse("off"))
                .put(
                        "required_witnesses",
                        lease.getTerms()
                                .getWitnessPolicy(/* isEmbedded= */ true)
                                .witnessCount())
                .putArray("witnesses");
        witnesses.ifPresent(latest -> latest.listAwaited().forEach(witness -> names.add(witness.name())));
    }

    private static long parseLeaseId(HttpExchange exchange) {
        return Exchanges.parseInteger("id", exchange.getPathParameter("id"), 1, Long.MAX_VALUE);
    }

    private static String formatEnum(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
