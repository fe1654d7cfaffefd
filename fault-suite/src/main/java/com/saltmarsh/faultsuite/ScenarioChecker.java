package com.saltmarsh.faultsuite;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.load.record.Exchange;
import com.saltmarsh.load.record.History;
import com.saltmarsh.load.record.SpendPoll;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.verify.Check;
import com.saltmarsh.verify.FaultEvent;
import com.saltmarsh.verify.VerificationReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks a scenario more strictly than the verifier does: each check must have been exercised, and recovery must meet
 * the scenario's limits. Times are in microseconds from the start of the run.
 */
final class ScenarioChecker {
    private static final Set<Check.Name> SAFETY_CHECKS =
            EnumSet.of(Check.Name.P1, Check.Name.ANSWERS, Check.Name.ACCOUNTING, Check.Name.RECEIPTS);
    /** A request is in flight until its outcome reaches the bidder or the wallet, with their next messages. */
    private static final long OUTCOME_DELAY_MICROS = 200_000;
    /** Offers may still be made while the loss of a gateway is being detected. */
    private static final long DETECTION_MICROS = 2_000_000;

    private final Scenario scenario;
    private final History history;
    private final List<FaultEvent> events;
    private final VerificationReport report;
    private final List<Exchange> exchanges = new ArrayList<>();
    private final List<String> figures = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();

    ScenarioChecker(Scenario scenario, History history, List<FaultEvent> events, VerificationReport report) {
        this.scenario = scenario;
        this.history = history;
        this.events = events;
        this.report = report;
        history.forEachSecond((secondExchanges, _) -> exchanges.addAll(secondExchanges));
    }

    /** These checks hold however slow the machine is. */
    void checkSafety(JsonNode reconciliation) {
        SAFETY_CHECKS.forEach(this::requirePassed);
        if (!reconciliation.required("mismatches").isEmpty()
                || !reconciliation.required("missing_extents").isEmpty()) {
            failures.add("the receipts do not reconcile: %.300s".formatted(reconciliation));
        }
    }

    void checkRecovery(Path receiptsFile) throws IOException {
        Stream.of(Check.Name.P4, Check.Name.P5, Check.Name.EXHAUSTION).forEach(this::requirePassed);
        if (report.getCheck(Check.Name.EDITS).verdict() == Check.Verdict.VIOLATED) {
            failures.add("Edits is VIOLATED");
        }
        if (events.stream().anyMatch(event -> event.kind() == FaultEvent.Kind.CUT_OFF)) {
            requirePassed(Check.Name.P2);
        }
        if (!events.isEmpty()) {
            requirePassed(Check.Name.P3);
        }
        RecoveryLimits limits = scenario.limits();
        long startMicros = limits == RecoveryLimits.AFTER_REPAIR
                ? toRunMicros(events.getLast())
                : Scenario.FAULT_SECOND * 1_000_000L;
        checkMetric("money_ms", Math.max(0, findProbeExhaustionMicros() - startMicros) / 1_000, limits.moneyMillis);
        checkMetric("reports_ms", computeLongestRefusalMicros(startMicros) / 1_000, limits.reportMillis);
        if (limits == RecoveryLimits.WITNESSED) {
            checkMetric(
                    "in_doubt_micros",
                    history.getPolls().stream()
                            .mapToLong(SpendPoll::sumInDoubtMicros)
                            .max()
                            .orElseThrow(),
                    0);
        }
        checkFailedRequests();
        checkPresumedReceipts(receiptsFile);
        checkGatewaysBid();
    }

    boolean hasPassed() {
        return failures.isEmpty();
    }

    String formatSummary() {
        return String.join(" ", figures)
                + failures.stream().map(failure -> "; " + failure).collect(Collectors.joining());
    }

    /** Returns the time of the fault probes' last bid. By then all of their money had been spendable. */
    private long findProbeExhaustionMicros() {
        for (SpendPoll.Report spend : history.findFinalPoll().orElseThrow().reports()) {
            Campaign campaign = history.getWorkload().getCampaigns().get(spend.campaignIndex());
            long unspentMicros = spend.budgetMicros() - spend.spentMicros();
            if ((Scenario.isFaultProbe(campaign.id()) || Scenario.isFinalProbe(campaign.id()))
                    && unspentMicros > campaign.maxBidPriceMicros()) {
                failures.add("%s ends with unspentMicros=%d".formatted(campaign.id(), unspentMicros));
            }
        }
        return exchanges.stream()
                .filter(exchange -> Scenario.isFaultProbe(exchange.answer().getWinnerId()))
                .mapToLong(Exchange::sentMicros)
                .max()
                .orElseThrow();
    }

    /** Returns the longest time from a poll after {@code startMicros} until that poll or a later one was settled. */
    private long computeLongestRefusalMicros(long startMicros) {
        long longestMicros = 0;
        long nextSettledMicros = Long.MAX_VALUE;
        for (SpendPoll poll : history.getPolls().reversed()) {
            // A campaign that no cell holds money of has a current report whatever has failed.
            if (poll.isSettled() && poll.reports().stream().anyMatch(spend -> spend.leasedMicros() > 0)) {
                nextSettledMicros = Math.min(nextSettledMicros, poll.receivedMicros());
            }
            if (poll.sentMicros() >= startMicros && poll.sentMicros() < (scenario.durationSeconds() - 1) * 1_000_000L) {
                longestMicros = Math.max(longestMicros, nextSettledMicros - poll.sentMicros());
            }
        }
        return longestMicros;
    }

    /** Drains lose no request. Neither does an election, unless each bid needs a commit. */
    private void checkFailedRequests() {
        List<Exchange> failed =
                exchanges.stream().filter(ScenarioChecker::hasFailed).toList();
        boolean hasQuorumElection =
                !mayFailRequests() && scenario.setup().durability == Durability.QUORUM && !events.isEmpty();
        checkMetric("failed_requests", failed.size(), mayFailRequests() || hasQuorumElection ? Long.MAX_VALUE : 0);
        if (hasQuorumElection) {
            long startMicros = Scenario.FAULT_SECOND * 1_000_000L - TestCluster.DEADLINE.toMillis() * 1_000;
            long endMicros = toRunMicros(events.getFirst()) + scenario.limits().reportMillis * 1_000L;
            checkMetric(
                    "failed_outside_election",
                    failed.stream()
                            .filter(exchange ->
                                    exchange.sentMicros() < startMicros || exchange.sentMicros() > endMicros)
                            .count(),
                    0);
        }
    }

    private boolean mayFailRequests() {
        return scenario.limits() == RecoveryLimits.AFTER_REPAIR
                || events.stream()
                        .anyMatch(event -> !String.valueOf(event.node()).startsWith("wallet"));
    }

    private static boolean hasFailed(Exchange exchange) {
        return switch (exchange.answer().outcome()) {
            case BID, NO_MATCH, BUDGET -> false;
            default -> true;
        };
    }

    private void checkPresumedReceipts(Path receiptsFile) throws IOException {
        Set<String> requestIds = new HashSet<>();
        try (MappingIterator<JsonNode> receipts =
                new ObjectMapper().readerFor(JsonNode.class).readValues(receiptsFile.toFile())) {
            receipts.forEachRemaining(receipt -> {
                if (receipt.required("status").asText().equals("presumed")) {
                    requestIds.add(receipt.required("request_id").asText());
                }
            });
        }
        figures.add("presumed_requests=" + requestIds.size());
        exchanges.stream()
                .filter(exchange ->
                        requestIds.contains(exchange.request().formatId()) && !wasInFlightAtGatewayFault(exchange))
                .findFirst()
                .ifPresent(exchange ->
                        failures.add("request %s with sentMicros=%d is presumed, but was not in flight when %s failed"
                                .formatted(
                                        exchange.request().formatId(), exchange.sentMicros(), exchange.gatewayUrl())));
    }

    private boolean wasInFlightAtGatewayFault(Exchange exchange) {
        return events.stream()
                .anyMatch(event -> !event.kind().isRepair()
                        && exchange.gatewayUrl().equals(event.gatewayUrl())
                        && exchange.receivedMicros() >= toRunMicros(event) - OUTCOME_DELAY_MICROS
                        && (event.kind() == FaultEvent.Kind.DEGRADE
                                || exchange.sentMicros() <= toRunMicros(event) + DETECTION_MICROS));
    }

    /** The promises allow refusals, so the verifier accepts a gateway that never bids again. */
    private void checkGatewaysBid() {
        Set<String> idleUrls = exchanges.stream()
                .filter(exchange -> exchange.answer().outcome().isAnswered())
                .map(Exchange::gatewayUrl)
                .collect(Collectors.toCollection(TreeSet::new));
        exchanges.stream()
                .filter(exchange -> exchange.answer().bid() != null
                        && exchange.sentMicros() >= (scenario.durationSeconds() - 1) * 1_000_000L)
                .forEach(exchange -> idleUrls.remove(exchange.gatewayUrl()));
        Map<String, FaultEvent.Kind> lastKindsByUrl = new HashMap<>();
        events.forEach(event -> lastKindsByUrl.put(String.valueOf(event.gatewayUrl()), event.kind()));
        idleUrls.removeIf(url -> lastKindsByUrl.get(url) == FaultEvent.Kind.KILL); // It was never restarted.
        idleUrls.forEach(url -> failures.add(url + " made no bid in the last second"));
    }

    private void requirePassed(Check.Name name) {
        Check.Verdict verdict = report.getCheck(name).verdict();
        if (verdict != Check.Verdict.PASSED) {
            failures.add(name.getTitle() + " is " + verdict);
        }
    }

    private void checkMetric(String name, long value, long limit) {
        figures.add(name + "=" + value);
        if (value > limit) {
            failures.add("%s exceeds %d".formatted(name, limit));
        }
    }

    private long toRunMicros(FaultEvent event) {
        return ChronoUnit.MICROS.between(history.getStartTime(), event.time());
    }
}
