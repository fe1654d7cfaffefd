package com.saltmarsh.simulator.slice;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.simulator.cluster.CheckFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Compares the bids of evenly paced campaigns without a daily budget with their schedules, which it computes from budgets and dates alone. */
final class PacingOracle {
    /** One request in this many is matched again, to find the campaigns that would have won it with money. */
    static final int DEMAND_SAMPLE_INTERVAL = 8;

    /** Ample demand is at least this multiple of the schedule, and at least {@link #MIN_DEMAND_SAMPLES}. */
    private static final int AMPLE_DEMAND_FACTOR = 4;

    private static final int MIN_DEMAND_SAMPLES = 8;
    private static final double RELEASE_SHARE = 0.98;
    private static final double TOLERATED_SHARE = 0.02;
    private static final double FINAL_SHARE = 0.99;
    private static final int TOLERATED_PRICES = 2;

    /**
     * The campaigns with ample demand of one group.
     *
     * @param deviatingCount those that left the tolerance of 2% of the budget or two prices at some time
     * @param maxDeviation the largest distance from the schedule, as a multiple of that tolerance
     * @param underspentCount those that ended with more than 1% and more than two prices left
     * @param lateDeliveryShare their spend in the second half of the run, as a share of the schedule of that time
     */
    record Delivery(
            int campaignCount,
            int deviatingCount,
            double maxDeviation,
            int underspentCount,
            double minSpentShare,
            double lateDeliveryShare) {}

    private static final class Flight {
        final Campaign campaign;
        final long startMillis;
        final long endMillis;
        long spentMicros;
        long lateSpentMicros;
        long sampledDemandMicros;
        int demandSampleCount;
        double maxDeviationMicros;

        Flight(Campaign campaign) {
            this.campaign = campaign;
            startMillis = Objects.requireNonNull(campaign.startTime()).toEpochMilli();
            endMillis = campaign.endTime() == null
                    ? Long.MAX_VALUE
                    : campaign.endTime().toEpochMilli();
        }

        double computeScheduleMicros(long epochMillis) {
            return campaign.budgetMicros()
                    * Math.clamp((epochMillis - startMillis) / (RELEASE_SHARE * (endMillis - startMillis)), 0, 1);
        }

        void measureDeviation(long epochMillis) {
            maxDeviationMicros =
                    Math.max(maxDeviationMicros, Math.abs(spentMicros - computeScheduleMicros(epochMillis)));
        }

        double computeToleranceMicros(double budgetShare) {
            return Math.max(
                    budgetShare * campaign.budgetMicros(), (double) TOLERATED_PRICES * campaign.maxBidPriceMicros());
        }
    }

    private final List<Flight> flights;
    private final long midpointMillis;
    private final long endMillis;

    /** The traffic lasts from {@code startMillis} to {@code endMillis}. */
    PacingOracle(List<Campaign> campaigns, long startMillis, long endMillis) {
        flights = campaigns.stream().map(Flight::new).toList();
        midpointMillis = (startMillis + endMillis) / 2;
        this.endMillis = endMillis;
    }

    void recordBid(Candidate bid, long epochMillis) {
        Flight flight = flights.get(bid.campaignIndex());
        flight.measureDeviation(epochMillis);
        flight.spentMicros += bid.priceMicros();
        flight.lateSpentMicros += epochMillis >= midpointMillis ? bid.priceMicros() : 0;
        flight.measureDeviation(epochMillis);
        if (flight.spentMicros > flight.campaign.budgetMicros()) {
            throw new CheckFailure(
                    "overspend: campaignIndex=%d has spentMicros=%d", bid.campaignIndex(), flight.spentMicros);
        }
    }

    /** Counts a sampled impression that {@code candidate} won, or would have won with money. */
    void recordDemand(Candidate candidate) {
        Flight flight = flights.get(candidate.campaignIndex());
        flight.sampledDemandMicros += candidate.priceMicros();
        flight.demandSampleCount++;
    }

    /** Summarizes the flights that end within the traffic if {@code hasEnded}, and otherwise the others. */
    Delivery summarizeDelivery(boolean hasEnded) {
        List<Flight> ample = new ArrayList<>(flights);
        ample.removeIf(flight -> (flight.endMillis <= endMillis) != hasEnded
                || flight.campaign.pacing().hasDailyBudget()
                || flight.demandSampleCount < MIN_DEMAND_SAMPLES
                || flight.sampledDemandMicros * DEMAND_SAMPLE_INTERVAL
                        < AMPLE_DEMAND_FACTOR * flight.computeScheduleMicros(endMillis));
        int deviatingCount = 0;
        int underspentCount = 0;
        double maxDeviation = 0;
        double minSpentShare = 1;
        double lateSpentMicros = 0;
        double lateScheduleMicros = 0;
        for (Flight flight : ample) {
            flight.measureDeviation(endMillis);
            double deviation = flight.maxDeviationMicros / flight.computeToleranceMicros(TOLERATED_SHARE);
            deviatingCount += deviation > 1 ? 1 : 0;
            maxDeviation = Math.max(maxDeviation, deviation);
            long budgetMicros = flight.campaign.budgetMicros();
            if (hasEnded) {
                underspentCount +=
                        budgetMicros - flight.spentMicros > flight.computeToleranceMicros(1 - FINAL_SHARE) ? 1 : 0;
                minSpentShare = Math.min(minSpentShare, (double) flight.spentMicros / budgetMicros);
            }
            lateSpentMicros += flight.lateSpentMicros;
            lateScheduleMicros +=
                    flight.computeScheduleMicros(endMillis) - flight.computeScheduleMicros(midpointMillis);
        }
        return new Delivery(
                ample.size(),
                deviatingCount,
                maxDeviation,
                underspentCount,
                minSpentShare,
                lateSpentMicros / lateScheduleMicros);
    }
}
