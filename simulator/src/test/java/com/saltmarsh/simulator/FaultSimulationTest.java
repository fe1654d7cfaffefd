package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.ClosedStream.Closer;
import com.saltmarsh.protocol.message.CellMessage.CellPhase;
import com.saltmarsh.protocol.model.InvariantViolation;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.simulator.cluster.CheckFailure;
import com.saltmarsh.simulator.fault.FaultSimulation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FaultSimulationTest {
    @Test
    void fixedSeedsPassAndReachEveryKindOfRecovery() {
        Set<String> exercised = new HashSet<>();
        for (long seed = 1; seed <= 500; seed++) {
            try {
                exercised.addAll(new FaultSimulation(seed, null).runSeed().keySet());
            } catch (RuntimeException | InvariantViolation failure) {
                throw new AssertionError("reproduce with: bin/simulate faults --trace --seed " + seed, failure);
            }
        }

        assertThat(Closer.values()).allMatch(closer -> exercised.contains("streams closed by " + closer));
        assertThat(CellPhase.values()).allMatch(phase -> exercised.contains("cell reports " + phase));
        assertThat(Kind.values()).allMatch(kind -> exercised.contains("recovered receipts " + kind));
        assertThat(exercised)
                .contains(
                        "entries with late receipts",
                        "grants from followers",
                        "bids delivered in batches",
                        "bids that completed a daily budget");
        assertThat(Durability.values())
                .allMatch(durability -> exercised.contains("embedded bids with durability " + durability));
    }

    @Test
    void drainWaitsForTheResponsesOfAClosedLease() {
        assertThat(recordTrace(27_427_090)).anyMatch(line -> line.endsWith("gateway-0 exits with drained=true"));
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/undecided-offer-released.md", withExceptions = CheckFailure.class)
    void witnessKeepsAnUndecidedOfferUntilItsReceiptHasABackup() {
        assertThat(new FaultSimulation(27_483_430, null).runSeed()).containsKey("streams closed by " + Closer.LOG);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/throttled-campaign-stalls.md", withExceptions = CheckFailure.class)
    void throttledCampaignBidsAgainAfterFaults() {
        assertThat(new FaultSimulation(31_979_576, null).runSeed()).isNotEmpty();
    }

    @Test
    void sameSeedGivesTheSameTrace() {
        for (long seed = 1; seed <= 20; seed++) {
            assertThat(recordTrace(seed)).as("seed=%d", seed).isNotEmpty().isEqualTo(recordTrace(seed));
        }
    }

    private static List<String> recordTrace(long seed) {
        List<String> lines = new ArrayList<>();
        new FaultSimulation(seed, lines::add).runSeed();
        return lines;
    }
}
