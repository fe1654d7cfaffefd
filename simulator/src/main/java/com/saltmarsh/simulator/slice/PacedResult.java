package com.saltmarsh.simulator.slice;

import com.saltmarsh.protocol.model.FundingSource;
import com.saltmarsh.protocol.model.NoBidReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What a {@link SliceSimulation} of paced campaigns measured.
 *
 * @param shortFlights those that end within the run
 * @param skippedPerRequest the mean number of campaigns that outbid the winner and had no money in its cell
 */
record PacedResult(
        SliceWorkload workload,
        SliceConfig config,
        PacingOracle.Delivery shortFlights,
        PacingOracle.Delivery longFlights,
        MidnightOracle.Resumption resumption,
        double skippedPerRequest,
        long requestCount,
        Map<FundingSource, Long> bidCounts,
        Map<NoBidReason, Long> noBidCounts,
        SliceResult.WalletLoad walletLoad) {
    long countBids() {
        return bidCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    double computeFundedPercent(FundingSource source) {
        return 100.0 * bidCounts.getOrDefault(source, 0L) / countBids();
    }

    /** Returns the targets of docs/slices.md that the run did not meet. */
    List<String> listMissedTargets() {
        List<String> missed = new ArrayList<>();
        SliceResult.checkTarget(
                missed, shortFlights.deviatingCount() + longFlights.deviatingCount() == 0, "within 2% of the schedule");
        SliceResult.checkTarget(missed, shortFlights.underspentCount() == 0, "99% spent");
        SliceResult.checkTarget(missed, resumption.maxDelayMillis() < 5000, "bids within 5 s of midnight");
        SliceResult.checkTarget(missed, computeFundedPercent(FundingSource.ON_DEMAND) < 1, "under 1% on demand");
        SliceResult.checkTarget(
                missed,
                noBidCounts.getOrDefault(NoBidReason.BUDGET, 0L) < 0.0001 * requestCount,
                "budget no-bids under 0.01%");
        SliceResult.checkTarget(missed, walletLoad.sumMessageRates() < 3000, "under 3,000 wallet messages/s");
        return missed;
    }

    String formatReport() {
        List<String> missed = listMissedTargets();
        return String.format(
                Locale.ROOT,
                """
                %s, %s grants, seed %d: %s
                  ended      %s; %d under 99%% spent, the least %.2f%%
                  running    %s
                  midnight   %d campaigns had spent their daily budget; the last was skipped %d ms into the new day
                  requests   %d, %.2f%% bid, no-bids %s; %.1f better campaigns skipped in each
                  funded     by bidder %.2f%%, cell %.2f%%, on demand %.3f%%
                  wallet     %d packets/s, %d messages/s %s
                  ledger     %d spend and %d slice entries/s; %d USD leased
                """,
                workload,
                config.grantMode(),
                config.seed(),
                missed.isEmpty() ? "all targets met" : "NOT MET: " + String.join("; ", missed),
                formatDelivery(shortFlights),
                shortFlights.underspentCount(),
                100 * shortFlights.minSpentShare(),
                formatDelivery(longFlights),
                resumption.campaignCount(),
                resumption.maxDelayMillis(),
                requestCount,
                100.0 * countBids() / requestCount,
                noBidCounts,
                skippedPerRequest,
                computeFundedPercent(FundingSource.BIDDER),
                computeFundedPercent(FundingSource.CELL),
                computeFundedPercent(FundingSource.ON_DEMAND),
                walletLoad.packetRate(),
                walletLoad.sumMessageRates(),
                walletLoad.messageRates(),
                walletLoad.spendEntryRate(),
                walletLoad.sliceEntryRate(),
                walletLoad.leasedMicros() / 1_000_000);
    }

    private static String formatDelivery(PacingOracle.Delivery delivery) {
        return String.format(
                Locale.ROOT,
                "%d campaigns with ample demand, %d off schedule, the worst by %.2f tolerances; %.1f%% delivered in the second half",
                delivery.campaignCount(),
                delivery.deviatingCount(),
                delivery.maxDeviation(),
                100 * delivery.lateDeliveryShare());
    }
}
