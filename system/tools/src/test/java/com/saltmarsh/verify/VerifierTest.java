package com.saltmarsh.verify;

import static com.saltmarsh.verify.Check.Verdict.NOT_EXERCISED;
import static com.saltmarsh.verify.Check.Verdict.PASSED;
import static com.saltmarsh.verify.Check.Verdict.VIOLATED;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.load.record.Answer;
import com.saltmarsh.load.record.Bid;
import com.saltmarsh.load.record.EditResult;
import com.saltmarsh.load.record.RequestOutcome;
import com.saltmarsh.load.record.SpendPoll.Report;
import com.saltmarsh.load.workload.CampaignEdit;
import com.saltmarsh.load.workload.Phase;
import com.saltmarsh.load.workload.WorkloadSpec;
import com.saltmarsh.verify.Check.Name;
import com.saltmarsh.verify.FaultEvent.Kind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VerifierTest {
    private static final int DURATION_SECONDS = 40;
    /** Has 2 USD, and reaches them after about 20 s. */
    private static final String SMALL_CAMPAIGN_ID = "w-phase0-c0";

    @TempDir
    Path directory;

    private final SimulatedRun run = new SimulatedRun(WorkloadSpec.createZipf(1, 300, 400, DURATION_SECONDS)
            .withGeneratorCount(2)
            .withPhases(Phase.createNearExhaustion(0, DURATION_SECONDS, 1), Phase.createEdits(0, 20, 4)));
    private VerificationReport report;

    @Test
    void correctRunPassesWhatItExercises() throws Exception {
        assertValid();
        assertThat(report.checks())
                .allSatisfy(check -> assertThat(check.verdict())
                        .as(check.toString())
                        .isEqualTo(
                                List.of(Name.P2, Name.P3, Name.P6, Name.RELEASE, Name.DELIVERY)
                                                .contains(check.name())
                                        ? NOT_EXERCISED
                                        : PASSED));
        assertThat(report.goodputPerSecond()).isEqualTo(400);
        assertThat(report.missesAtOnePercent().missCount()).isZero();
        var csv = new StringBuilder();
        report.timeline().writeCsv(csv);
        assertThat(csv).hasLineCount(DURATION_SECONDS + 1).contains("\n7,2027-01-01T00:00:07Z,400,400,0,");
    }

    @Test
    void detectsOneBidPastTheBudget() throws Exception {
        run.withheldMicros = (_, campaign) -> isSmall(campaign) ? -2_500 : 0;
        assertViolated(Name.P1, SMALL_CAMPAIGN_ID + " exceeded its budget by 2500 micros");
    }

    @Test
    void detectsIgnoredExclusionAndIgnoredRemoval() throws Exception {
        WorkloadSpec spec = WorkloadSpec.createZipf(1, 2, 100, 20).withPhases(Phase.createExclusions(0, 20, 2));
        report = new SimulatedRun(spec).verifyRun(directory);
        assertThat(report.goodShare()).as("%s", report.formatText()).isEqualTo(1);

        var ignoringRun = new SimulatedRun(spec);
        ignoringRun.appliesEdit = edit -> (edit.kind() == CampaignEdit.Kind.EXCLUDE) == (edit.campaignIndex() == 2);
        report = ignoringRun.verifyRun(directory);
        assertThat(report.getCheck(Name.ANSWERS).examples())
                .first()
                .asString()
                .contains("excludes the request", "w-phase0-c1");
        assertThat(report.getCheck(Name.P5).examples()).anyMatch(example -> example.startsWith("w-phase0-c0"));
    }

    @Test
    void detectsIgnoredBudgetDecrease() throws Exception {
        run.appliesEdit = edit -> edit.kind() != CampaignEdit.Kind.LOWER_BUDGET;
        assertViolated(Name.P1, "w-phase1-c1 exceeded");
    }

    @Test
    void detectsOverspendThatALaterRaiseCovers() throws Exception {
        run.withheldMicros = (second, campaign) -> second < 8 && campaign.id().equals("w-phase1-c0") ? -2_500 : 0;
        assertViolated(Name.P1, "w-phase1-c0 exceeded");
    }

    @Test
    void allowsBidsOfACutOffGatewayUntilItsLeaseExpires() throws Exception {
        cutOffGateway(12);
        assertValid();
        assertThat(report.getCheck(Name.P2).verdict()).isEqualTo(PASSED);
        assertThat(report.faults().getFirst().lostBidCount()).isBetween(1_500L, 1_700L);
        assertThat(report.faults().getFirst().goodputRecoveredMillis()).isEqualTo(10_000);
    }

    @Test
    void detectsBidsAfterLeaseExpiry() throws Exception {
        cutOffGateway(13);
        assertViolated(Name.P2, "http://gateway-1 bid on a request sent 2.0");
    }

    @Test
    void measuresWhenStrandedMoneyReturns() throws Exception {
        strandMoneyUntil(25);
        assertValid();
        assertThat(report.getCheck(Name.P3).verdict()).isEqualTo(PASSED);
        assertThat(report.faults().getFirst().moneyReturnedMillis()).isBetween(22_500L, 23_500L);
        assertThat(report.stalls()).singleElement().satisfies(stall -> {
            assertThat(stall.campaignId()).isEqualTo(SMALL_CAMPAIGN_ID);
            assertThat(stall.endMillis()).isBetween(24_000L, 25_000L);
            assertThat(stall.remainingMicros()).isEqualTo(10_000);
        });
    }

    @Test
    void detectsMoneyThatReturnsTooLate() throws Exception {
        strandMoneyUntil(35);
        assertViolated(Name.P3, "after kill bidder-0, " + SMALL_CAMPAIGN_ID + " was refused");
    }

    @Test
    void attributesAStallToLateGrantsIfTheWalletHadTheMoney() throws Exception {
        strandMoneyUntil(35);
        assertViolated(Name.P3, "did not grant it in time");
        assertThat(report.faults().getFirst().moneyStrandedMillis()).isZero();
    }

    @Test
    void attributesAStallToCellsIfTheMoneyWasLeased() throws Exception {
        strandMoneyUntil(35);
        run.reportFilter = (second, original) -> second < 35
                ? replaceLease(original, Math.min(10_000, original.availableMicros()), original.asOfMicros())
                : original;
        assertViolated(Name.P3, "leasedMicros=10000 and inDoubtMicros=0, so cells may hold");
        VerificationReport.StallSummary stall = report.stalls().getFirst();
        assertThat(stall.startMillis()).isGreaterThan(report.faults().getFirst().startMillis() + 1_000);
        assertThat(report.faults().getFirst().moneyStrandedMillis() - (stall.endMillis() - stall.startMillis()))
                .isBetween(-1L, 1L);
    }

    @Test
    void measuresWhenALostGatewaysLeaseSettlesRegardlessOfDemand() throws Exception {
        run.addEvent(2, Kind.KILL, "gateway-0");
        run.reportFilter = (second, original) -> second == 3 ? replaceLease(original, 0, 2_000_000) : original;
        assertValid();
        assertThat(report.faults().getFirst().leasesSettledMillis()).isEqualTo(2_000);
    }

    @Test
    void detectsMoneyThatStaysInDoubt() throws Exception {
        run.addEvent(2, Kind.KILL, "gateway-0");
        run.reportFilter = (second, original) -> second > 2 ? adjustReport(original, 0, 0, 1, 0) : original;
        assertViolated(Name.P3, "still in doubt at 35.000 s");
    }

    @Test
    void detectsCampaignThatEndsTwoPricesShort() throws Exception {
        run.withheldMicros = (_, campaign) -> isSmall(campaign) ? 5_000 : 0;
        assertViolated(Name.EXHAUSTION, "chargedMicros=1995000");
    }

    @Test
    void detectsDecreasingReport() throws Exception {
        run.reportFilter = (second, original) -> second == 9 ? adjustReport(original, 1_000_000, 0, 0, 0) : original;
        assertViolated(Name.P4, "decreased");
        assertThat(report.wrongReportCount()).isPositive();
    }

    @Test
    void detectsLaggingReport() throws Exception {
        run.reportFilter = (second, original) ->
                second > 4 ? original : withAsOf(adjustReport(original, -original.spentMicros(), 0, 0, 0), -2_000_000);
        assertViolated(Name.P4, "more than 2 s earlier");
    }

    @Test
    void detectsAsOfThatClaimsTooMuch() throws Exception {
        run.reportFilter = (_, original) -> withAsOf(original, 100_000);
        assertViolated(Name.P4, "before its as_of");
    }

    @Test
    void detectsOldReportPassedOffAsCurrent() throws Exception {
        run.reportFilter = (_, original) -> withAsOf(original, -2_001_000);
        assertViolated(Name.P4, "not marked stale");
    }

    @Test
    void detectsNegativeTermInReport() throws Exception {
        run.reportFilter = (_, original) -> adjustReport(original, 0, -1, 0, 0);
        assertViolated(Name.P4, "does not add up");
    }

    @Test
    void detectsRefusedReportInAHealthyCluster() throws Exception {
        run.refusesReports = second -> second == 9;
        assertViolated(Name.P4, "outside any fault window");
        assertThat(report.wrongReportCount()).isZero();
    }

    @Test
    void detectsLongRefusalAfterOneFailure() throws Exception {
        run.addEvent(9, Kind.KILL, "wallet-0");
        run.refusesReports = second -> second >= 9 && second < 12;
        assertViolated(Name.P4, "no report was current for 3.000 s");
    }

    @ParameterizedTest
    @ValueSource(strings = {"gateway-1", "wallet-0"})
    void limitsRefusalsToTwoSecondsIfNoBidderIsKilledWithGateway(String otherNodeName) throws Exception {
        run.addEvent(9, Kind.KILL, "gateway-0");
        run.addEvent(9, Kind.KILL, otherNodeName);
        run.refusesReports = second -> second >= 9 && second < 12;
        assertViolated(Name.P4, "no report was current for 3.000 s");
    }

    @Test
    void limitsRefusalsToFourSecondsIfWitnessesCanCloseStream() throws Exception {
        killGatewayAndBidder(14);
        assertViolated(Name.P4, "no report was current for 5.000 s");
    }

    /** The lease lasts 2 s. */
    @ParameterizedTest
    @CsvSource({
        "3, gateway-1, 2, true",
        "3, gateway-1, 3, false",
        "3, gateway-1 wallet-0, 4, true",
        "3, gateway-1 wallet-0, 5, false",
        "3, gateway-1 bidder-0 bidder-1, 11, true",
        "3, gateway-0 gateway-1, 4, true",
        "3, gateway-0 gateway-1, 5, false",
        "2, gateway-1, 2, true",
        "2, gateway-1, 3, false",
        "2, gateway-1 bidder-0, 4, true",
        "2, gateway-1 bidder-0, 5, false",
        "2, gateway-0 gateway-1, 6, true",
        "2, gateway-0 gateway-1, 7, false"
    })
    void limitsRefusalsDuringCutOff(int gatewayCount, String nodeNames, int refusalSeconds, boolean isValid)
            throws Exception {
        run.gatewayUrls = IntStream.range(0, gatewayCount)
                .mapToObj(index -> "http://gateway-" + index)
                .toList();
        for (String name : nodeNames.split(" ", -1)) {
            run.addEvent(10, name.startsWith("gateway") ? Kind.CUT_OFF : Kind.PARTITION, name);
            run.addEvent(20, Kind.HEAL, name);
        }
        run.refusesReports = second -> second >= 10 && second < 10 + refusalSeconds;
        assertThat(run.verifyRun(directory).getCheck(Name.P4).verdict()).isEqualTo(isValid ? PASSED : VIOLATED);
    }

    @Test
    void detectsUnresponsiveReplicaWithoutFault() throws Exception {
        run.addEvent(2, Kind.KILL, "bidder-0");
        run.hasUnresponsiveReplica = second -> second >= 9;
        assertViolated(Name.P4, "scope=UNRESPONSIVE_REPLICA from 9.000 s");
    }

    @Test
    void allowsUnresponsiveReplicaAfterItsKill() throws Exception {
        run.addEvent(9, Kind.KILL, "wallet-0");
        run.hasUnresponsiveReplica = second -> second >= 9;
        assertValid();
    }

    @Test
    void allowsRefusalsWhileWitnessesCloseStream() throws Exception {
        killGatewayAndBidder(13);
        assertValid();
    }

    @Test
    void allowsRefusalsAndMissesUntilATripleFailureIsRepaired() throws Exception {
        run.addEvent(9, Kind.KILL, "bidder-1");
        run.addEvent(9, Kind.KILL, "gateway-0");
        run.addEvent(9, Kind.KILL, "bidder-0");
        run.addEvent(30, Kind.RESTART, "gateway-0");
        run.refusesReports = second -> second >= 9 && second < 32;
        run.withheldMicros = (second, campaign) -> run.refusesReports.test(second) && isSmall(campaign) ? 2_000_000 : 0;
        assertValid();
        assertThat(report.faults()).hasSize(1);
        assertThat(report.faults().getFirst().longestReportRefusalMillis()).isEqualTo(23_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"gateway-0 bidder-0", "b1-0"})
    void endsWindowOfKillsWithoutRepair(String nodeNames) throws Exception {
        List.of(nodeNames.split(" ")).forEach(name -> run.addEvent(2, Kind.KILL, name));
        run.reportFilter = (second, original) -> second > 2 ? adjustReport(original, 0, 0, 1, 0) : original;
        assertViolated(Name.P3, "still in doubt at 35.000 s");
        assertThat(report.getCheck(Name.P4).examples().getFirst()).contains("from 8.000 s");
    }

    @Test
    void detectsBidsInTheSecondAfterAcknowledgedEnd() throws Exception {
        run.endDelay = Duration.ofSeconds(1);
        assertViolated(Name.ANSWERS, "paused or has ended");
    }

    @Test
    void allowsRefusedDecreaseOnlyBelowSpend() throws Exception {
        run.refusesEdit = edit -> edit.kind() == CampaignEdit.Kind.LOWER_BUDGET;
        assertViolated(Name.EDITS, "REFUSED");

        // With 4 requests each, some campaigns pass 60% of their expected demand early.
        var sparseRun = new SimulatedRun(
                WorkloadSpec.createZipf(1, 300, 80, 20).withPhases(new Phase(Phase.Kind.EDITS, 0, 20, 1, 400, 0)));
        Check check = sparseRun.verifyRun(directory).getCheck(Name.EDITS);
        assertThat(sparseRun.refusedEditCount).isPositive();
        assertThat(check.verdict()).isEqualTo(PASSED);
    }

    @Test
    void derivesEditedBudgetsFromTrafficShare() throws Exception {
        var busyRun = new SimulatedRun(
                WorkloadSpec.createZipf(1, 300, 500, 20).withPhases(new Phase(Phase.Kind.EDITS, 0, 20, 1, 4, 0)));

        assertThat(busyRun.verifyRun(directory).isValid()).isTrue();
        assertThat(busyRun.refusedEditCount).isZero();
    }

    @Test
    void countsAMissEvenIfARunnerUpBids() throws Exception {
        run.withheldMicros = (second, campaign) -> second == 5 && isSmall(campaign) ? 2_000_000 : 0;
        assertViolated(Name.P5, SMALL_CAMPAIGN_ID);
        assertThat(report.missesAtFivePercent().missShare()).isLessThan(0.01);
        assertThat(report.missesAtFivePercent().budgetNoBidCount()).isZero();
        assertThat(Math.round(report.goodputPerSecond() * DURATION_SECONDS))
                .isEqualTo(report.requestCount() - report.missesAtFivePercent().missCount());
    }

    @Test
    void countsOnlyStrictMissesWhenTheLastBidsAreStillInFlight() throws Exception {
        run.answerFilter =
                (second, answer) -> second >= 17 && answer.getWinnerId().equals(SMALL_CAMPAIGN_ID)
                        ? new Answer(answer.outcome(), answer.bid(), 5_000_000, answer.gatewayIndex())
                        : answer;
        report = run.verifyRun(directory);
        assertThat(report.getCheck(Name.P5).verdict()).isEqualTo(PASSED);
        assertThat(report.missesAtFivePercent().missCount()).isZero();
        assertThat(report.strictMisses().worstMissShare()).isGreaterThan(0.01);
    }

    @Test
    void countsMissesWithoutABidAsBudgetNoBids() throws Exception {
        run.withheldMicros = (second, campaign) -> second == 5 ? campaign.budgetMicros() : 0;
        assertViolated(Name.P5, "overall misses");
        assertThat(report.missesAtFivePercent().budgetNoBidCount())
                .isEqualTo(report.missesAtFivePercent().missCount());
    }

    @Test
    void reportsMissesBelowFivePercentSeparately() throws Exception {
        run.withheldMicros = (second, campaign) -> second < 25 && isSmall(campaign) ? 97_500 : 0;
        assertValid();
        assertThat(report.missesAtFivePercent().missCount()).isZero();
        assertThat(report.missesAtOnePercent().worstCampaignId()).isEqualTo(SMALL_CAMPAIGN_ID);
    }

    @Test
    void detectsIgnoredResumption() throws Exception {
        run.appliesEdit = edit -> edit.kind() != CampaignEdit.Kind.RESUME;
        assertViolated(Name.P5, "w-phase1-c2");
    }

    @Test
    void detectsBidAfterAcknowledgedPause() throws Exception {
        run.appliesEdit = edit -> edit.kind() != CampaignEdit.Kind.PAUSE;
        assertViolated(Name.ANSWERS, "paused or has ended");
    }

    @Test
    void detectsWrongPrice() throws Exception {
        replaceOneBid(
                RequestOutcome.BID,
                bid -> new Bid(
                        bid.campaignId(), bid.creativeId(), bid.dealId(), bid.priceMicros() - 1, bid.contentHash()));
        assertViolated(Name.ANSWERS, "the price must be");
    }

    @Test
    void detectsIneligibleWinner() throws Exception {
        replaceOneBid(
                RequestOutcome.BID,
                bid -> new Bid("w-phase1-c1", bid.creativeId(), bid.dealId(), 2_500, bid.contentHash()));
        assertViolated(Name.ANSWERS, "not eligible");
    }

    @Test
    void detectsWrongMarkup() throws Exception {
        replaceOneBid(
                RequestOutcome.BID,
                bid -> new Bid(bid.campaignId(), bid.creativeId(), bid.dealId(), bid.priceMicros(), 0));
        assertViolated(Name.ANSWERS, "adm, adomain or a notice URL differs");
    }

    @Test
    void detectsFalseNoMatch() throws Exception {
        replaceOneBid(RequestOutcome.NO_MATCH, _ -> null);
        assertViolated(Name.ANSWERS, "the reason is no-match");
    }

    @Test
    void detectsRepeatedBidId() throws Exception {
        run.bidIdHash = second -> second % 39L;
        assertViolated(Name.ANSWERS, "second=39 was used before");
    }

    @Test
    void detectsChargedNoBid() throws Exception {
        replaceOneBid(RequestOutcome.TIMEOUT, _ -> null);
        assertViolated(Name.ACCOUNTING, "lost at most 0");
        assertThat(report.getCheck(Name.RECEIPTS).examples())
                .singleElement()
                .asString()
                .startsWith("1 confirmed receipts match no");
    }

    @Test
    void detectsMissingAndRepeatedReceipts() throws Exception {
        run.answerFilter = (second, answer) -> {
            if (second == 1) {
                run.receiptLines.set(1, run.receiptLines.getFirst());
            }
            return answer;
        };
        assertViolated(Name.RECEIPTS, "has no receipt");
        assertThat(report.getCheck(Name.RECEIPTS).examples().getFirst()).startsWith("the export repeats");
    }

    @Test
    void allowsPresumedSecondOfferOfAHedgedRequest() throws Exception {
        copyOneReceipt(line -> line.replace("\"1-", "\"2-").replace("confirmed", "presumed"));
        assertValid();
    }

    @Test
    void detectsConfirmedSecondOfferOfAHedgedRequest() throws Exception {
        copyOneReceipt(line -> line.replace("\"1-", "\"2-"));
        assertViolated(Name.RECEIPTS, "the export repeats");
    }

    @Test
    void detectsOfferThatIsBothConfirmedAndPresumed() throws Exception {
        copyOneReceipt(line -> line.replace("confirmed", "presumed"));
        assertViolated(Name.RECEIPTS, "the export repeats");
    }

    @Test
    void budgetExhaustedAfterTheDeadlineDoesNotExerciseP3() throws Exception {
        run.addEvent(-30, Kind.KILL, "bidder-0");
        assertValid();
        assertThat(report.getCheck(Name.P3).verdict()).isEqualTo(NOT_EXERCISED);
    }

    @Test
    void allowsChargeForALostAnswer() throws Exception {
        replaceOneBid(RequestOutcome.LOST, _ -> null);
        assertValid();
    }

    @Test
    void detectsOneUnchargedMicro() throws Exception {
        run.reportFilter =
                (second, original) -> second > DURATION_SECONDS ? adjustReport(original, -1, 0, 0, 0) : original;
        assertViolated(Name.ACCOUNTING, "w-c0 has spentMicros");
    }

    @Test
    void allowsPresumedSpendAfterAGatewayFailure() throws Exception {
        presumeSpendAfterKilling("gateway-0");
        assertValid();
        assertThat(report.faults().getFirst().presumedMicros()).isEqualTo(700);
    }

    @Test
    void detectsPresumedSpendAfterABidderFailure() throws Exception {
        presumeSpendAfterKilling("bidder-0");
        assertViolated(Name.ACCOUNTING, "no gateway failed");
    }

    @Test
    void detectsUnacknowledgedEditWithoutAssumingItsEffect() throws Exception {
        run.editStatus = EditResult.Status.UNKNOWN;
        run.appliesEdit = edit -> edit.campaignIndex() % 2 == 0;
        assertViolated(Name.EDITS, "UNKNOWN");
        assertThat(report.checks())
                .filteredOn(check -> check.verdict() == VIOLATED)
                .hasSize(1);
    }

    private void killGatewayAndBidder(int firstCurrentSecond) {
        run.addEvent(9, Kind.KILL, "gateway-0");
        run.addEvent(9, Kind.KILL, "bidder-0");
        run.addEvent(30, Kind.RESTART, "gateway-0");
        run.refusesReports = second -> second >= 9 && second < firstCurrentSecond;
    }

    private void cutOffGateway(int firstRefusingSecond) {
        run.addEvent(10, Kind.CUT_OFF, "gateway-1");
        run.addEvent(20, Kind.HEAL, "gateway-1");
        run.isGatewayAvailable = (second, gateway) -> gateway == 0 || second < firstRefusingSecond || second >= 20;
    }

    private void strandMoneyUntil(int returnSecond) {
        run.addEvent(2, Kind.KILL, "bidder-0");
        run.withheldMicros = (second, campaign) -> second < returnSecond && isSmall(campaign) ? 10_000 : 0;
    }

    private void presumeSpendAfterKilling(String node) {
        run.addEvent(9, Kind.KILL, node);
        run.reportFilter = (second, original) -> second > 9 ? adjustReport(original, 700, 0, 0, 700) : original;
    }

    private void copyOneReceipt(UnaryOperator<String> editLine) {
        var isCopied = new AtomicBoolean();
        run.answerFilter = (second, answer) -> {
            if (second == 30 && !isCopied.getAndSet(true)) {
                run.receiptLines.add(editLine.apply(run.receiptLines.getLast()));
            }
            return answer;
        };
    }

    private void replaceOneBid(RequestOutcome outcome, UnaryOperator<Bid> replacement) {
        var isReplaced = new AtomicBoolean();
        run.answerFilter = (second, answer) -> second == 30 && answer.bid() != null && !isReplaced.getAndSet(true)
                ? new Answer(outcome, replacement.apply(answer.bid()), answer.latencyMicros(), answer.gatewayIndex())
                : answer;
    }

    private static Report replaceLease(Report original, long leasedMicros, long asOfMicros) {
        return new Report(
                original.campaignIndex(),
                original.budgetMicros(),
                original.spentMicros(),
                leasedMicros,
                0,
                original.availableMicros() - leasedMicros,
                0,
                asOfMicros,
                false);
    }

    /** Moves money of the first campaign out of {@code available}. */
    private static Report adjustReport(Report original, long spent, long leased, long inDoubt, long presumed) {
        return original.campaignIndex() > 0
                ? original
                : new Report(
                        0,
                        original.budgetMicros(),
                        original.spentMicros() + spent,
                        leased,
                        inDoubt,
                        original.availableMicros() - spent - leased - inDoubt,
                        presumed,
                        original.asOfMicros(),
                        false);
    }

    private static Report withAsOf(Report original, long shiftMicros) {
        return new Report(
                original.campaignIndex(),
                original.budgetMicros(),
                original.spentMicros(),
                0,
                0,
                original.availableMicros(),
                0,
                original.asOfMicros() + shiftMicros,
                false);
    }

    private static boolean isSmall(Campaign campaign) {
        return campaign.id().equals(SMALL_CAMPAIGN_ID);
    }

    private void assertValid() throws Exception {
        report = run.verifyRun(directory);
        assertThat(report.isValid()).as("%s", report.formatText()).isTrue();
    }

    private void assertViolated(Name name, String expectedText) throws Exception {
        report = run.verifyRun(directory);
        assertThat(report.isValid()).isFalse();
        assertThat(report.getCheck(name).verdict())
                .as("%s", report.formatText())
                .isEqualTo(VIOLATED);
        assertThat(String.join("\n", report.getCheck(name).examples())).contains(expectedText);
    }
}
