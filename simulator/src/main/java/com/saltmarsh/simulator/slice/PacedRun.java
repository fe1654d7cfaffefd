package com.saltmarsh.simulator.slice;

import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.FundingSource;
import com.saltmarsh.protocol.model.NoBidReason;
import java.time.Instant;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Records the answers to a workload whose campaigns are all paced. */
final class PacedRun {
    private final SharedIndex sharedIndex;
    private final PacingOracle pacing;
    private final MidnightOracle midnights;
    private final Map<NoBidReason, Long> noBidCounts = new EnumMap<>(NoBidReason.class);
    private long answerCount;
    private long skipCount;

    PacedRun(Workload workload, Instant startTime, SharedIndex sharedIndex) {
        this.sharedIndex = sharedIndex;
        long startMillis = startTime.toEpochMilli();
        pacing = new PacingOracle(
                workload.getCampaigns(),
                startMillis,
                startMillis + 1000L * workload.getSpec().durationSeconds());
        midnights = new MidnightOracle(workload.getCampaigns(), startTime);
    }

    void recordBid(byte[] body, Candidate winner, long epochMillis) {
        pacing.recordBid(winner, epochMillis);
        midnights.recordBid(winner, epochMillis);
        sampleDemand(body, winner, epochMillis);
    }

    void recordNoBid(byte[] body, NoBidReason reason, long epochMillis) {
        noBidCounts.merge(reason, 1L, Long::sum);
        sampleDemand(body, null, epochMillis);
    }

    private void sampleDemand(byte[] body, @Nullable Candidate winner, long epochMillis) {
        if (answerCount++ % PacingOracle.DEMAND_SAMPLE_INTERVAL != 0) {
            return;
        }
        if (winner != null) {
            pacing.recordDemand(winner);
        }
        for (Candidate skipped :
                sharedIndex.listCandidatesAbove(body, winner == null ? 0 : winner.priceMicros(), epochMillis)) {
            skipCount++;
            pacing.recordDemand(skipped);
            midnights.recordSkip(skipped, epochMillis);
        }
    }

    PacedResult createResult(
            SliceWorkload kind,
            SliceConfig config,
            Map<FundingSource, Long> bidCounts,
            SliceResult.WalletLoad walletLoad) {
        return new PacedResult(
                kind,
                config,
                pacing.summarizeDelivery(/* hasEnded= */ true),
                pacing.summarizeDelivery(/* hasEnded= */ false),
                midnights.summarizeResumption(),
                (double) skipCount * PacingOracle.DEMAND_SAMPLE_INTERVAL / answerCount,
                answerCount,
                bidCounts,
                noBidCounts,
                walletLoad);
    }
}
