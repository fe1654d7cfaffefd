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
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
    /** P4's limit on the lag of a report, which bounds that delay on a slow machine too. */
    private static final long MAX_OUTCOME_DELAY_MICROS = 2_000_000;
    /** P3's limit. */
    private static final long RETURN_LIMIT_MILLIS = 30_000;

    private static final long FAULT_MICROS = Scenario.FAULT_SECOND * 1_000_000L;
    /** Offers may still be made while the loss of a gateway is being detected. */
    private static final long DETECTION_MICROS = 2_000_000;

    private final Scenario scenario;
    private final History history;
    private final List<FaultEvent> events;
    private final VerificationReport report;
    private final List<Exchange> exchanges = new ArrayList<>();
    private final Set<String> presumedRequestIds = new HashSet<>();
    private final Map<String, Long> figures = new LinkedHashMap<>();
    private final Set<String> failures = new LinkedHashSet<>();

    ScenarioChecker(Scenario scenario, History history, List<FaultEvent> events, VerificationReport report) {
        this.scenario = scenario;
        this.history = history;
        this.events = events;
        this.report = report;
        history.forEachSecond((secondExchanges, _) -> exchanges.addAll(secondExchanges));
    }

    /** These checks need no fast machine. Their only time limit is {@link #RETURN_LIMIT_MILLIS}. */
    void checkSafety(JsonNode reconciliation, Path receiptsFile) throws IOException {
        SAFETY_CHECKS.forEach(this::requirePassed);
        Stream.of(Check.Name.P2, Check.Name.P3).forEach(this::requireNotViolated);
        if (scenario.setup() == Setup.PACED) {
            Stream.of(Check.Name.P6, Check.Name.RELEASE).forEach(this::requirePassed);
        }
        if (report.wrongReportCount() > 0) {
            failures.add("P4 has wrongReportCount=" + report.wrongReportCount());
        }
        if (!reconciliation.required("mismatches").isEmpty()
                || !reconciliation.required("missing_extents").isEmpty()) {
            failures.add("the receipts do not reconcile: %.300s".formatted(reconciliation));
        }
        checkBidsBeforeFault();
        long startMicros =
                scenario.limits() == RecoveryLimits.AFTER_REPAIR ? toRunMicros(events.getLast()) : FAULT_MICROS;
        checkMetric("money_ms", Math.max(0, findProbeExhaustionMicros() - startMicros) / 1_000, RETURN_LIMIT_MILLIS);
        checkMetric("reports_ms", computeLongestRefusalMicros(startMicros) / 1_000, RETURN_LIMIT_MILLIS);
        checkMetric("first_bid_ms", computeFirstBidDelayMicros() / 1_000, RETURN_LIMIT_MILLIS);
        if (scenario.limits() == RecoveryLimits.WITNESSED) {
            checkMetric(
                    "in_doubt_micros",
                    history.getPolls().stream()
                            .mapToLong(SpendPoll::sumInDoubtMicros)
                            .max()
                            .orElseThrow(),
                    0);
        }
        readPresumedRequestIds(receiptsFile);
        checkPresumedRequests(MAX_OUTCOME_DELAY_MICROS);
        checkGatewaysBid();
        if (scenario.setup() == Setup.HTTPS || scenario.setup() == Setup.NEXT_BUILD) {
            checkMetric(
                    "lost_requests",
                    exchanges.stream().filter(ScenarioChecker::isLost).count(),
                    0);
        }
    }

    /** Unlike a timeout or an overload, a busy machine does not excuse these outcomes. */
    private static boolean isLost(Exchange exchange) {
        return switch (exchange.answer().outcome()) {
            case LOST, UNAVAILABLE -> true;
            default -> false;
        };
    }

    /** These checks need idle CPUs. They follow {@link #checkSafety}, whose figures they use. */
    void checkRecovery() {
        Stream.of(Check.Name.P4, Check.Name.P5, Check.Name.EXHAUSTION).forEach(this::requirePassed);
        Stream.of(Check.Name.EDITS, Check.Name.DELIVERY).forEach(this::requireNotViolated);
        if (events.stream().anyMatch(event -> event.kind() == FaultEvent.Kind.CUT_OFF)) {
            requirePassed(Check.Name.P2);
        }
        if (!events.isEmpty()) {
            requirePassed(Check.Name.P3);
        }
        checkLimit("money_ms", scenario.limits().moneyMillis);
        checkLimit("reports_ms", scenario.limits().reportMillis);
        checkFailedRequests();
        checkPresumedRequests(OUTCOME_DELAY_MICROS);
    }

    boolean hasPassed() {
        return failures.isEmpty();
    }

    String formatSummary() {
        return figures.entrySet().stream().map(Object::toString).collect(Collectors.joining(" "))
                + failures.stream().map(failure -> "; " + failure).collect(Collectors.joining());
    }

    /** A fault in a cluster that is not bidding would pass every other check. */
    private void checkBidsBeforeFault() {
        long faultMicros = events.isEmpty() ? FAULT_MICROS : toRunMicros(events.getFirst());
        if (streamBids()
                .noneMatch(
                        bid -> bid.receivedMicros() > faultMicros - 1_000_000 && bid.receivedMicros() <= faultMicros)) {
            failures.add("no bid was received in the second before faultMicros=" + faultMicros);
        }
    }

    /** Returns the time from the last event until every repaired gateway has bid. */
    private long computeFirstBidDelayMicros() {
        return events.stream()
                .filter(event -> event.kind().isRepair() && event.gatewayUrl() != null)
                .mapToLong(repair -> findFirstBidMicros(repair) - toRunMicros(events.getLast()))
                .reduce(0, Math::max);
    }

    private long findFirstBidMicros(FaultEvent repair) {
        long repairMicros = toRunMicros(repair);
        return streamBids()
                .filter(bid ->
                        bid.sentMicros() >= repairMicros && bid.gatewayUrl().equals(repair.gatewayUrl()))
                .mapToLong(Exchange::receivedMicros)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private Stream<Exchange> streamBids() {
        return exchanges.stream().filter(exchange -> exchange.answer().bid() != null);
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
            long startMicros = FAULT_MICROS - TestCluster.DEADLINE.toMillis() * 1_000;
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

    private void readPresumedRequestIds(Path receiptsFile) throws IOException {
        try (MappingIterator<JsonNode> receipts =
                new ObjectMapper().readerFor(JsonNode.class).readValues(receiptsFile.toFile())) {
            receipts.forEachRemaining(receipt -> {
                if (receipt.required("status").asText().equals("presumed")) {
                    presumedRequestIds.add(receipt.required("request_id").asText());
                }
            });
        }
        figures.put("presumed_requests", (long) presumedRequestIds.size());
    }

    private void checkPresumedRequests(long outcomeDelayMicros) {
        exchanges.stream()
                .filter(exchange ->
                        presumedRequestIds.contains(exchange.request().formatId())
                                && !wasInFlightAtGatewayFault(exchange, outcomeDelayMicros))
                .findFirst()
                .ifPresent(exchange ->
                        failures.add("request %s with sentMicros=%d is presumed, but was not in flight when %s failed"
                                .formatted(
                                        exchange.request().formatId(), exchange.sentMicros(), exchange.gatewayUrl())));
    }

    private boolean wasInFlightAtGatewayFault(Exchange exchange, long outcomeDelayMicros) {
        return events.stream()
                .anyMatch(event -> !event.kind().isRepair()
                        && exchange.gatewayUrl().equals(event.gatewayUrl())
                        && exchange.receivedMicros() >= toRunMicros(event) - outcomeDelayMicros
                        && (event.kind() == FaultEvent.Kind.DEGRADE
                                || exchange.sentMicros() <= toRunMicros(event) + DETECTION_MICROS));
    }

    /** The promises allow refusals, so the verifier accepts a gateway that never bids again. */
    private void checkGatewaysBid() {
        Set<String> idleUrls = exchanges.stream()
                .filter(exchange -> exchange.answer().outcome().isAnswered())
                .map(Exchange::gatewayUrl)
                .collect(Collectors.toCollection(TreeSet::new));
        streamBids()
                .filter(exchange -> exchange.sentMicros() >= (scenario.durationSeconds() - 1) * 1_000_000L)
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

    private void requireNotViolated(Check.Name name) {
        if (report.getCheck(name).verdict() != Check.Verdict.NOT_EXERCISED) {
            requirePassed(name);
        }
    }

    private void checkMetric(String name, long value, long limit) {
        figures.put(name, value);
        checkLimit(name, limit);
    }

    private void checkLimit(String name, long limit) {
        if (Objects.requireNonNull(figures.get(name)) > limit) {
            failures.add("%s exceeds %d".formatted(name, limit));
        }
    }

    private long toRunMicros(FaultEvent event) {
        return ChronoUnit.MICROS.between(history.getStartTime(), event.time());
    }
}
