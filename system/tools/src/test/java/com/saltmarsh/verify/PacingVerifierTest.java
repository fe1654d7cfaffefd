package com.saltmarsh.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.load.record.Answer;
import com.saltmarsh.load.record.RequestOutcome;
import com.saltmarsh.load.workload.Phase;
import com.saltmarsh.load.workload.WorkloadSpec;
import com.saltmarsh.verify.Check.Name;
import com.saltmarsh.verify.Check.Verdict;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PacingVerifierTest {
    private static final long ALL_MICROS = Long.MAX_VALUE / 4;

    @TempDir
    Path directory;

    private static SimulatedRun createRun(Phase phase) {
        var run = new SimulatedRun(WorkloadSpec.createZipf(1, 60, 400, phase.endSecond())
                .withGeneratorCount(2)
                .withPhases(phase));
        // A campaign without released money is not eligible.
        run.answerFilter = (_, answer) -> answer.outcome() == RequestOutcome.BUDGET
                ? new Answer(RequestOutcome.NO_MATCH, null, answer.latencyMicros(), answer.gatewayIndex())
                : answer;
        return run;
    }

    private static SimulatedRun createPacedRun() {
        return createRun(Phase.createPaced(0, 75));
    }

    /** Midnight is at 10 s. */
    private static SimulatedRun createMidnightRun() {
        return createRun(Phase.createMidnight(0, 20));
    }

    @Test
    void exactPacerPassesEveryCheck() throws Exception {
        for (SimulatedRun run : List.of(createPacedRun(), createMidnightRun())) {
            VerificationReport report = run.verifyRun(directory);
            assertThat(report.isValid()).as("%s", report.formatText()).isTrue();
            assertThat(report.goodShare()).isEqualTo(1);
            assertThat(List.of(Name.P5, Name.P6, Name.DELIVERY))
                    .allSatisfy(
                            name -> assertThat(report.getCheck(name).verdict()).isEqualTo(Verdict.PASSED));
        }
    }

    @Test
    void detectsBidsPastTheDailyBudget() throws Exception {
        SimulatedRun run = createMidnightRun();
        run.withheldMicros = (second, campaign) -> second > 10 ? -campaign.maxBidPriceMicros() : 0;

        assertViolated(run, Name.P6, "has received bids of");
    }

    @Test
    void detectsDayThatStartsEarly() throws Exception {
        SimulatedRun run = createMidnightRun();
        run.pacerOffset = Duration.ofSeconds(1);

        assertViolated(run, Name.P6, "micros in the day from 0.000 s");
    }

    @Test
    void detectsPresumedReceiptsPastTheDailyBudget() throws Exception {
        SimulatedRun run = createMidnightRun();
        run.receiptLines.add("""
                {"bid_id": "9-1", "campaign_id": "w-c50", "request_id": "0123456789abcdef", "price_micros": 20000001, \
                "time": "2027-01-01T00:00:10Z", "status": "presumed"}""");

        assertViolated(run, Name.P6, "w-c50 has receipts of");
    }

    @Test
    void detectsDayThatStartsLate() throws Exception {
        SimulatedRun run = createMidnightRun();
        run.pacerOffset = Duration.ofSeconds(-6);

        assertViolated(run, Name.DELIVERY, "did not bid within 5 s of its midnight at 10.000 s");
    }

    @Test
    void budgetNoBidIsNoDemandOfCampaignsBelowTheOneThatMissedIt() throws Exception {
        var run = new SimulatedRun(WorkloadSpec.createZipf(1, 3000, 1000, 20).withPhases(Phase.createPaced(0, 20)));
        // These flights have ample money, and no demand reaches their rate.
        Set<String> largeIds = run.workload.getCampaigns().stream()
                .filter(campaign -> campaign.endTime() != null && campaign.budgetMicros() > 500_000_000_000L)
                .map(Campaign::id)
                .collect(Collectors.toSet());
        run.answerFilter = (second, answer) -> second >= 7 && largeIds.contains(answer.getWinnerId())
                ? new Answer(RequestOutcome.BUDGET, null, answer.latencyMicros(), answer.gatewayIndex())
                : answer;

        VerificationReport report = run.verifyRun(directory);

        assertThat(report.getCheck(Name.P5).verdict()).isEqualTo(Verdict.VIOLATED);
        assertThat(report.getCheck(Name.DELIVERY).verdict())
                .as("%s", report.formatText())
                .isEqualTo(Verdict.PASSED);
    }

    @Test
    void detectsLateDayWhoseRequestsGetBudgetNoBids() throws Exception {
        SimulatedRun run = createMidnightRun();
        run.answerFilter = (second, answer) -> second >= 9 && second < 16
                ? new Answer(RequestOutcome.BUDGET, null, answer.latencyMicros(), answer.gatewayIndex())
                : answer;

        assertViolated(run, Name.DELIVERY, "did not bid within 5 s of its midnight at 10.000 s");
    }

    @Test
    void detectsSpendAheadOfTheSchedule() throws Exception {
        SimulatedRun run = createPacedRun();
        run.pacerOffset = Duration.ofMillis(500);

        assertViolated(run, Name.RELEASE, "were released");
    }

    @Test
    void detectsLagOfAShortFlight() throws Exception {
        SimulatedRun run = createPacedRun();
        run.withheldMicros = (second, campaign) -> second >= 20 && second < 23 && isShort(campaign) ? ALL_MICROS : 0;

        assertViolated(run, Name.DELIVERY, "behind the schedule of the flight");
    }

    @Test
    void detectsUnspentEndOfAShortFlight() throws Exception {
        SimulatedRun run = createPacedRun();
        run.withheldMicros = (_, campaign) -> isShort(campaign) ? campaign.budgetMicros() / 70 : 0;

        assertViolated(run, Name.DELIVERY, "unspent");
    }

    @Test
    void detectsSkippedCampaignWithAmpleReleasedMoney() throws Exception {
        SimulatedRun run = createPacedRun();
        run.withheldMicros =
                (second, campaign) -> second == 40 && campaign.advertiserId().equals("house") ? ALL_MICROS : 0;

        assertViolated(run, Name.P5, "w-c0 with budgetMicros");
    }

    @Test
    void judgesShortFlightWhoseBurstHasAmpleMoney() {
        // 2% of a flight of 50 s is 1 s of its rate, and 1,000 prices of 2,000 micros.
        var flight = new ReleasePeriod(0, 50 * ReleasePeriod.SECOND_MICROS, 98_000_000, false, true, false);
        var spend = new SpendSeries();
        spend.accumulateBids();

        BitSet ampleSeconds = AmpleRelease.findAmpleSeconds(List.of(flight), spend, 0, 2_000, 60);

        assertThat(ampleSeconds.stream())
                .containsExactlyElementsOf(IntStream.range(3, 50).boxed().toList());
    }

    @Test
    void detectsBidAfterTheFlight() throws Exception {
        SimulatedRun run = createPacedRun();
        run.bidderOffset = Duration.ofSeconds(-2);

        assertViolated(run, Name.ANSWERS, "outside the campaign's flight");
    }

    private static boolean isShort(Campaign campaign) {
        return campaign.endTime() != null && campaign.endTime().isBefore(SimulatedRun.START_TIME.plusSeconds(75));
    }

    private void assertViolated(SimulatedRun run, Name name, String expectedText) throws Exception {
        VerificationReport report = run.verifyRun(directory);

        assertThat(String.join("\n", report.getCheck(name).examples()))
                .as("%s", report.formatText())
                .contains(expectedText);
        assertThat(report.isValid()).isFalse();
    }
}
