package com.saltmarsh.simulator.slice;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.model.FundingSource;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.verify.Check;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SliceSimulationTest {
    private static SliceResult runSmallCluster(SliceWorkload workload, GrantMode grantMode, long commitMicros) {
        int requestsPerSecond = workload == SliceWorkload.CASCADE ? 15_000 : 2500;
        var config = new SliceConfig(
                1, grantMode, requestsPerSecond, 5, 3, 12, 400, 2000, commitMicros, NetworkProfile.UNIFORM);
        return new SliceSimulation(workload, config).runWorkload();
    }

    private static void assertStrictMissesMeetTargets(SliceResult result) {
        assertThat(result.strictMissesWithLostRequests().missShare())
                .as(result::formatReport)
                .isLessThan(0.0001);
        assertThat(result.strictMissesWithLostRequests().worstMissShare())
                .as(result::formatReport)
                .isLessThan(0.01);
    }

    @Test
    void cascadeWithALongDeadlineDoesNotOverloadACongestedLeader() {
        var config = new SliceConfig(
                43_001,
                GrantMode.MEMORY,
                20_000,
                3,
                8,
                32,
                3200,
                2000,
                5000,
                NetworkProfile.CONGESTED,
                Durability.LOCAL,
                Duration.ofMillis(100));
        SliceResult result = new SliceSimulation(SliceWorkload.CASCADE, config).runWorkload();

        assertThat(result.linearizedMisses().missCount())
                .as(result::formatReport)
                .isZero();
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"PACED", "MIDNIGHT"})
    void neverStallsWithMemoryGrants(SliceWorkload workload) {
        SliceResult result = runSmallCluster(workload, GrantMode.MEMORY, 5000);
        // The first seconds of a cold start have a higher on-demand share, because the small budgets run out then.
        assertThat(result.listMissedTargets()).as(result::formatReport).isSubsetOf("under 0.5% on demand");
        assertStrictMissesMeetTargets(result);
        if (workload.hasOnlyZipfDemand()) {
            assertThat(result.computeFundedPercent(FundingSource.ON_DEMAND)).isLessThan(1.5);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"PACED", "MIDNIGHT"})
    void deliversReleasedMoney(SliceWorkload workload) {
        var config = new SliceConfig(1, GrantMode.MEMORY, 2500, 12, 3, 12, 400, 2000, 5000, NetworkProfile.UNIFORM);
        SliceResult result = new SliceSimulation(workload, config).runWorkload();

        assertThat(result.listMissedTargets()).as(result::formatReport).isEmpty();
        assertThat(result.pacingChecks().getLast().verdict())
                .as(result::formatReport)
                .isEqualTo(Check.Verdict.PASSED);
    }

    @Test
    void followersAnswerGrantRequestsAndStrandNoMoney() {
        var config = new SliceConfig(
                1,
                GrantMode.MEMORY,
                10_000,
                4,
                16,
                48,
                400,
                2000,
                5000,
                NetworkProfile.UNIFORM,
                Durability.LOCAL,
                Duration.ofMillis(10),
                /* embedsBidder= */ true,
                /* minDelegatedCellCount= */ 1);

        SliceResult result = new SliceSimulation(SliceWorkload.FLOORS, config).runWorkload();

        assertThat(result.listMissedTargets()).as(result::formatReport).isEmpty();
        assertThat(result.exhaustedCount()).isPositive();
        Map<String, Long> rates = result.walletLoad().messageRates();
        assertThat(rates.get("DelegatedBatch")).as(result::formatReport).isPositive();
    }

    @Test
    void singleCellFundsCascadeFromSlicesWhileWalletStalls() {
        var config = new SliceConfig(2, GrantMode.MEMORY, 20_000, 3, 1, 3, 20_000, 200, 2000, NetworkProfile.STALLING);

        SliceResult result = new SliceSimulation(SliceWorkload.CASCADE, config).runWorkload();

        assertThat(result.exhaustedCount()).isPositive();
        assertThat(result.violatingCampaigns()).as(result::formatReport).isEmpty();
        assertThat(result.computeFundedPercent(FundingSource.ON_DEMAND)).isLessThan(2);
    }

    @Test
    void cascadeHasNoMissWhenResponsesKeepTheirOrder() {
        var config = new SliceConfig(1, GrantMode.MEMORY, 15_000, 5, 3, 12, 400, 2000, 5000, NetworkProfile.CONSTANT);
        SliceResult result = new SliceSimulation(SliceWorkload.CASCADE, config).runWorkload();
        assertThat(result.exhaustedCount()).isPositive();
        assertThat(result.strictMissesWithLostRequests().missCount())
                .as(result::formatReport)
                .isZero();
    }

    @Test
    void exhaustsCascadeWithCommittedGrantsWhenCommitFitsDeadline() {
        SliceResult result = runSmallCluster(SliceWorkload.CASCADE, GrantMode.COMMITTED, 2000);
        assertThat(result.listMissedTargets()).as(result::formatReport).isEmpty();
        assertStrictMissesMeetTargets(result);
        assertThat(result.exhaustedCount()).isPositive();
    }

    @Test
    void fundsRunnerUpAndCountsMissWhenCommitExceedsDeadline() {
        SliceResult timely = runSmallCluster(SliceWorkload.FLASH_5, GrantMode.COMMITTED, 2000);
        SliceResult late = runSmallCluster(SliceWorkload.FLASH_5, GrantMode.COMMITTED, 20_000);
        assertThat(timely.exhaustedCount()).isPositive();
        assertThat(late.missesAtOnePercent().missCount())
                .isGreaterThan(timely.missesAtOnePercent().missCount());
        assertThat(late.countBids()).isGreaterThan(timely.countBids() * 99 / 100);
    }

    @Test
    void keepsBiddingInCascadeThatSaturatesWalletNetwork() {
        var config = new SliceConfig(1, GrantMode.MEMORY, 15_000, 3, 3, 12, 400, 2000, 5000, NetworkProfile.CONGESTED);
        SliceResult result = new SliceSimulation(SliceWorkload.CASCADE, config).runWorkload();
        assertThat(result.countBids()).as(result::formatReport).isGreaterThan(result.requestCount() * 97 / 100);
        assertThat(result.exhaustedCount()).isPositive();
        assertThat(result.maxRemainingPrices()).isLessThanOrEqualTo(1);
    }

    /** Misses are 1.4% with the gateways' limit on late grant batches, and 13% without. */
    @Test
    void limitsLateGrantBatchesThatWouldSaturateWalletNetwork() {
        var config =
                new SliceConfig(1, GrantMode.COMMITTED, 20_000, 2, 8, 16, 4000, 2000, 5000, NetworkProfile.CONGESTED);
        SliceResult result = new SliceSimulation(SliceWorkload.CASCADE, config).runWorkload();

        assertThat(result.walletLoad().messageRates().get("GrantBatch"))
                .as(result::formatReport)
                .isLessThan(400);
        assertThat(result.linearizedMisses().missShare())
                .as(result::formatReport)
                .isLessThan(0.05);
    }

    @Test
    void fundsMovingCrowdFromSlicesWhenNoGrantFitsDeadline() {
        var config =
                new SliceConfig(1, GrantMode.COMMITTED, 30_000, 2, 4, 12, 400, 2000, 20_000, NetworkProfile.UNIFORM);
        SliceResult result = new SliceSimulation(SliceWorkload.MOVING_CROWD, config).runWorkload();
        assertThat(result.linearizedMisses().budgetNoBidCount())
                .as(result::formatReport)
                .isZero();
        assertThat(result.linearizedMisses().missShare())
                .as(result::formatReport)
                .isLessThan(0.01);
    }

    @Test
    void missesFewerImpressionsThanTimeOutWhenNodesStall() {
        var config = new SliceConfig(1, GrantMode.MEMORY, 20_000, 5, 8, 16, 20_000, 500, 2500, NetworkProfile.STALLING);

        SliceResult result = new SliceSimulation(SliceWorkload.CASCADE, config).runWorkload();

        assertThat(result.exhaustedCount()).isPositive();
        assertThat(result.strictMisses().missCount()).as(result::formatReport).isLessThan(result.lostRequestCount());
        assertThat(result.maxRemainingPrices()).isLessThanOrEqualTo(1);
    }

    @Test
    void spendsBudgetToLastPriceWhenNoGrantFitsDeadline() {
        SliceResult result = runSmallCluster(SliceWorkload.SCALING, GrantMode.COMMITTED, 20_000);
        assertThat(result.computeFundedPercent(FundingSource.ON_DEMAND))
                .as("late grants that other offers used")
                .isLessThan(0.01);
        assertThat(result.exhaustedCount()).isPositive();
        assertThat(result.maxRemainingPrices()).as(result::formatReport).isLessThan(1);
    }

    @Test
    void placesEachCellOnAboutThreeHostsAndStopsMoving() {
        var config = new SliceConfig(1, GrantMode.MEMORY, 100, 15, 8, 96, 100, 2000, 5000, NetworkProfile.UNIFORM);
        SliceResult result = new SliceSimulation(SliceWorkload.ZIPF, config).runWorkload();
        assertThat(result.lostRequestCount()).isZero();
        assertThat(result.layout().biddersPerCell().getMin()).isEqualTo(12);
        assertThat(result.layout().hostsPerCell().getMin()).isEqualTo(3);
        assertThat(result.layout().hostsPerCell().getAverage()).isLessThan(4);
        assertThat(result.layout().lastMoveSeconds()).isLessThan(10);
    }

    @Test
    void losesNoRequestWhenAllBiddersOfCellDrain() {
        var config = new SliceConfig(1, GrantMode.MEMORY, 1000, 1, 19, 64, 100, 2000, 5000, NetworkProfile.UNIFORM);
        assertThat(new SliceSimulation(SliceWorkload.SCALING, config)
                        .runWorkload()
                        .lostRequestCount())
                .isZero();
    }
}
