package com.saltmarsh.load;

import com.saltmarsh.load.record.RequestOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * One sender's gateway weights for {@link Routing#LATENCY}. Weight moves from slow gateways to fast ones until their
 * costs are equal or a limit is reached. See journal/routing.md.
 */
final class GatewayBalancer {
    static final long UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The cost of a failed request. Latency alone would hide it, because a gateway answers at its deadline. */
    private static final long FAILURE_COST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Weights are relative to an even share. The minimum keeps a slow gateway measured. */
    private static final double MIN_WEIGHT = 1.0 / 32;

    private static final double MAX_WEIGHT = 2;

    /** One update multiplies a weight by the ratio of the mean cost to the gateway's cost, raised to this power. */
    private static final double GAIN = 0.5;

    private static final class Entry {
        double weight = 1;
        long totalCostNanos;
        int answerCount;
    }

    private final List<Entry> entries = new ArrayList<>();
    private double totalWeight;

    void addGateway() {
        entries.add(new Entry());
        totalWeight++;
    }

    void recordAnswer(int gatewayIndex, RequestOutcome outcome, long latencyNanos) {
        Entry entry = entries.get(gatewayIndex);
        entry.answerCount++;
        entry.totalCostNanos += switch (outcome) {
            case BID, NO_MATCH, BUDGET -> Math.clamp(latencyNanos, 1, FAILURE_COST_NANOS);
            default -> FAILURE_COST_NANOS;
        };
    }

    /** Maps a {@code fraction} that is uniform in [0, 1) to a gateway index, in proportion to the weights. */
    int selectGatewayIndex(double fraction) {
        double remainingWeight = fraction * totalWeight;
        int index = 0;
        while (index < entries.size() - 1 && (remainingWeight -= entries.get(index).weight) >= 0) {
            index++;
        }
        return index;
    }

    void updateWeights() {
        double meanCostNanos =
                (double) entries.stream().mapToLong(entry -> entry.totalCostNanos).sum()
                        / entries.stream().mapToInt(entry -> entry.answerCount).sum();
        double scale = entries.size() / totalWeight;
        totalWeight = 0;
        for (Entry entry : entries) {
            double costRatio = entry.answerCount == 0 ? 1 : meanCostNanos * entry.answerCount / entry.totalCostNanos;
            entry.weight = Math.clamp(scale * entry.weight * Math.pow(costRatio, GAIN), MIN_WEIGHT, MAX_WEIGHT);
            entry.totalCostNanos = 0;
            entry.answerCount = 0;
            totalWeight += entry.weight;
        }
    }
}
