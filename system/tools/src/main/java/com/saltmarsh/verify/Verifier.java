package com.saltmarsh.verify;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.saltmarsh.load.record.Exchange;
import com.saltmarsh.load.record.History;
import com.saltmarsh.load.record.Percentiles;
import com.saltmarsh.load.record.RequestOutcome;
import com.saltmarsh.load.record.SpendPoll;
import com.saltmarsh.verify.VerificationReport.FaultImpact;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Checks a run from what its callers saw: their answers and the spend reports that they polled. A first pass over the
 * history builds each campaign's spend over time, and a second checks every answer against it.
 */
public final class Verifier {
    private final History history;
    private final VerifyOptions options;
    private final FaultSchedule schedule;
    private final List<CampaignHistory> campaigns;
    private final AnswerChecker answerChecker;
    private final Timeline timeline;
    private final MissCounter missesAtFivePercent;
    private final MissCounter strictMisses;
    private final MissCounter missesAtOnePercent;
    private final CutOffChecker cutOffs;
    private final ReportChecker reports;
    private final AccountingChecker accounting;
    private final PacingChecker pacing;
    private final DeliveryChecker delivery;
    private final ReceiptChecker receipts;
    private final @Nullable FailureWriter failures;
    private final StallTracker stalls = new StallTracker();
    private final Violations wrongAnswers = new Violations(Check.Name.ANSWERS);
    /** A bitmap of the bid ids' hashes, most of which are consecutive, in words of 64 bits. */
    private final Long2LongMap bidIdWords = new Long2LongOpenHashMap();

    private long bidIdCount;

    private Verifier(History history, VerifyOptions options, @Nullable Writer failureOutput) throws IOException {
        this.history = history;
        this.options = options;
        long clockSkewMicros = MICROSECONDS.convert(options.clockSkew());
        schedule = new FaultSchedule(options.events(), history.getStartTime(), options.witnessCount());
        campaigns = CampaignHistory.buildHistories(history, clockSkewMicros);
        answerChecker = new AnswerChecker(history.getWorkload(), campaigns, clockSkewMicros);
        timeline = new Timeline(history, MICROSECONDS.convert(options.latencyLimit()));
        missesAtFivePercent = new MissCounter(history.getWorkload().getCampaigns());
        strictMisses = new MissCounter(history.getWorkload().getCampaigns());
        missesAtOnePercent = new MissCounter(history.getWorkload().getCampaigns());
        cutOffs = new CutOffChecker(schedule, history.getLeaseTtlMicros(), clockSkewMicros);
        reports = new ReportChecker(history, campaigns, schedule, clockSkewMicros);
        failures = failureOutput == null ? null : new FailureWriter(failureOutput, campaigns);
        accounting = new AccountingChecker(campaigns);
        pacing = new PacingChecker(history.getWorkload(), campaigns, clockSkewMicros);
        delivery = new DeliveryChecker(history.getWorkload(), campaigns);
        receipts = new ReceiptChecker(history.getWorkload(), pacing);
    }

    /** Checks the records of all generators of one run. */
    public static VerificationReport verifyRecords(List<Path> recordFiles, VerifyOptions options) throws IOException {
        return verifyRecords(recordFiles, options, null);
    }

    /** Also writes each answer that is not correct to {@code failureOutput} as CSV, unless that is null. */
    public static VerificationReport verifyRecords(
            List<Path> recordFiles, VerifyOptions options, @Nullable Writer failureOutput) throws IOException {
        Verifier verifier = new Verifier(History.readRecords(recordFiles), options, failureOutput);
        if (options.receiptsFile() != null) {
            verifier.receipts.readExport(options.receiptsFile());
        }
        verifier.history.forEachSecond(verifier::checkSecond);
        return verifier.createReport();
    }

    private void checkSecond(List<Exchange> exchanges, int second) {
        answerChecker.checkSecond(exchanges, second).forEach(this::addAnswer);
        if (schedule.isHealthy(second * 1_000_000L, (second + 1) * 1_000_000L)) {
            delivery.addSecond(exchanges, second);
        }
        for (long hash : history.decodeBidIdHashes(second)) {
            bidIdCount++;
            long mask = 1L << Math.floorMod(hash, Long.SIZE);
            long wordIndex = Math.floorDiv(hash, Long.SIZE);
            if ((bidIdWords.put(wordIndex, bidIdWords.get(wordIndex) | mask) & mask) != 0) {
                wrongAnswers.addViolation("a bid id in second=%d was used before".formatted(second));
            }
        }
    }

    private void addAnswer(CheckedAnswer checked) {
        Exchange exchange = checked.exchange();
        timeline.addAnswer(checked);
        if (failures != null) {
            failures.writeIfIncorrect(checked);
        }
        cutOffs.checkExchange(exchange);
        receipts.checkExchange(exchange);
        pacing.addExchange(
                exchange,
                history.getWorkload().findCampaignIndex(exchange.answer().getWinnerId()));
        if (checked.error() != null) {
            wrongAnswers.addViolation(checked.error() + ": " + exchange);
        }
        if (exchange.answer().outcome() == RequestOutcome.LOST) {
            Set<CandidateIndex.Candidate> candidates = answerChecker.findCandidates(exchange);
            accounting.addLostAnswer(candidates);
            receipts.addLostAnswer(exchange, candidates);
        }
        if (checked.refusedCampaign() != null) {
            stalls.addRefusal(checked.refusedCampaign(), exchange);
        }
        if (schedule.isHealthy(exchange.sentMicros(), exchange.receivedMicros())) {
            boolean hasBid = exchange.answer().bid() != null;
            missesAtFivePercent.countImpression(checked.entitlements().get(MissDefinition.LINEARIZED), hasBid);
            strictMisses.countImpression(checked.entitlements().get(MissDefinition.STRICT), hasBid);
            missesAtOnePercent.countImpression(
                    checked.entitlements().get(MissDefinition.LINEARIZED_AT_ONE_PERCENT), hasBid);
        }
    }

    private VerificationReport createReport() {
        BudgetChecker budgets = new BudgetChecker(history, campaigns, schedule, stalls.getStalls());
        int firstSecond = history.getWarmupSeconds();
        int endSecond = history.getWorkload().getSpec().durationSeconds();
        Timeline.Counts measured = timeline.sumCounts(firstSecond * 1_000_000L, Incident.NEVER);
        Histogram latenciesMicros = new Histogram(3);
        IntStream.range(firstSecond, endSecond).forEach(second -> latenciesMicros.add(history.decodeLatencies(second)));
        return new VerificationReport(
                runChecks(budgets),
                reports.countWrongReports(),
                measured.requestCount,
                (double) measured.goodCount / history.getWorkload().getSpec().countSendingSeconds(firstSecond),
                measured.computeGoodShare(),
                (double) measured.byOutcome[RequestOutcome.BID.ordinal()] / measured.requestCount,
                Percentiles.fromHistogram(latenciesMicros),
                missesAtFivePercent.summarizeMisses(),
                strictMisses.summarizeMisses(),
                missesAtOnePercent.summarizeMisses(),
                schedule.incidents.stream()
                        .map(incident -> measureImpact(incident, budgets))
                        .toList(),
                stalls.getStalls().stream().map(StallTracker.Stall::toSummary).toList(),
                timeline);
    }

    private List<Check> runChecks(BudgetChecker budgets) {
        Timeline.Counts total = timeline.sumCounts(0, Incident.NEVER);
        long bidCount = total.byOutcome[RequestOutcome.BID.ordinal()];
        return List.of(
                budgets.checkNoOverspend(),
                cutOffs.toCheck(),
                budgets.checkReturn(),
                reports.checkReports(MICROSECONDS.convert(options.maxReportRefusal())),
                missesAtFivePercent.checkNoStall(options.maxMissShare()),
                pacing.checkDailyLimits(),
                pacing.checkRelease(),
                delivery.checkDelivery(),
                wrongAnswers.toCheck(
                        bidCount > 0,
                        "%d requests with %d bids; %d bid ids compared"
                                .formatted(total.requestCount, bidCount, bidIdCount)),
                accounting.checkFinalReports(
                        history.findFinalPoll().map(SpendPoll::reports).orElse(List.of()),
                        schedule.incidents.stream().anyMatch(Incident::mayLoseGateway)),
                budgets.checkExhaustion(),
                reports.checkEdits(),
                receipts.toCheck());
    }

    private FaultImpact measureImpact(Incident incident, BudgetChecker budgets) {
        long presumedBeforeMicros = 0;
        long presumedMicros = 0;
        long maxInDoubtMicros = 0;
        for (SpendPoll poll : history.getPolls()) {
            boolean coversAllCampaigns = poll.reports().size() == campaigns.size();
            if (coversAllCampaigns && poll.receivedMicros() < incident.getWindowStartMicros()) {
                presumedBeforeMicros = poll.sumPresumedMicros();
            } else if (schedule.isLatestIncident(incident, poll.receivedMicros())) {
                maxInDoubtMicros = Math.max(maxInDoubtMicros, poll.sumInDoubtMicros());
                presumedMicros = coversAllCampaigns ? poll.sumPresumedMicros() - presumedBeforeMicros : presumedMicros;
            }
        }
        Timeline.Counts counts = timeline.sumCounts(incident.getWindowStartMicros(), incident.computeWindowEndMicros());
        return new FaultImpact(
                incident.describeFaults(),
                incident.getStartMicros() / 1_000,
                counts.failedCount,
                counts.byOutcome[RequestOutcome.LOST.ordinal()],
                presumedMicros,
                maxInDoubtMicros,
                budgets.computeStrandedMicros(incident) / 1_000,
                computeDelayMillis(incident, budgets.findReturnMicros(incident)),
                incident.mayLoseGateway()
                        ? computeDelayMillis(
                                incident,
                                budgets.findSettlementMicros(incident, MICROSECONDS.convert(options.clockSkew())))
                        : null,
                reports.computeLongestRefusalMicros(incident) / 1_000,
                computeDelayMillis(incident, timeline.findRecoveryMicros(incident)));
    }

    private static @Nullable Long computeDelayMillis(Incident incident, OptionalLong timeMicros) {
        return timeMicros.isPresent() ? (timeMicros.getAsLong() - incident.getStartMicros()) / 1_000 : null;
    }
}
