package com.saltmarsh.load.workload;

/**
 * An interval in which a share of the traffic goes to campaigns of the phase's own, through private deals. A cheap
 * campaign with a large budget wins those requests once they are exhausted. Where phases overlap, each takes its share
 * of what the earlier ones leave.
 *
 * @param endSecond exclusive; may lie after the end of the run
 * @param trafficShare from 0 to 1; 0 stands for {@link #PACED_REQUESTS_PER_SECOND} for each campaign
 * @param budgetMicros the budget of each campaign, or 0 where {@code kind} determines it
 */
public record Phase(
        Kind kind, int startSecond, int endSecond, double trafficShare, int campaignCount, long budgetMicros) {

    public static final int PACED_REQUESTS_PER_SECOND = 40;

    /** How a phase's campaigns share its requests. */
    public enum Kind {
        /** Each campaign has a deal of its own and an equal share of the requests. */
        PARALLEL,
        /** All campaigns bid on one deal, so they take all requests one after another, in price order. */
        CASCADE,
        /** As {@link #PARALLEL}, while the campaigns are edited. */
        EDITS,
        /** Each campaign has a deal of its own, and all requests move to the next deal every 50 ms, in a cycle. */
        MOVING,
        /** As {@link #PARALLEL}, with floors from 1 to 20 times the campaigns' price. */
        FLOORS,
        /** As {@link #PARALLEL}, while the campaigns exclude their requests for a time. */
        EXCLUSIONS,
        /** Has no campaigns or requests of its own, and paces those under Zipf demand. See {@link PacingSampler}. */
        PACED,
        /** As {@link #PACED}, with a daily budget for each campaign and one midnight for all. */
        MIDNIGHT;

        public boolean isPacing() {
            return this == PACED || this == MIDNIGHT;
        }
    }

    public Phase {
        WorkloadSpec.requireRange("phase end", endSecond, startSecond + 1L, Integer.MAX_VALUE);
        WorkloadSpec.requireRange("phase share", trafficShare, 0, 1);
        WorkloadSpec.requireRange("phase campaigns", campaignCount, 1, 100_000);
        WorkloadSpec.requireRange("phase budgetMicros", budgetMicros, kind == Kind.PARALLEL ? 1 : 0, Long.MAX_VALUE);
    }

    /** An idle campaign jumps to 40% of all traffic. */
    public static Phase createFlashCrowd(int startSecond, int endSecond, long budgetMicros) {
        return new Phase(Kind.PARALLEL, startSecond, endSecond, 0.4, 1, budgetMicros);
    }

    /** 40% of all traffic moves between campaigns of 2 to 20 USD. */
    public static Phase createMovingCrowd(int startSecond, int endSecond, int campaignCount) {
        return new Phase(Kind.MOVING, startSecond, endSecond, 0.4, campaignCount, 0);
    }

    /** Campaigns of 2 to 20 USD share 10% of all traffic, at prices from 1 to 20 USD CPM. */
    public static Phase createVaryingFloors(int startSecond, int endSecond, int campaignCount) {
        return new Phase(Kind.FLOORS, startSecond, endSecond, 0.1, campaignCount, 0);
    }

    /** Campaigns of 2 to 20 USD take all traffic, one after another. */
    public static Phase createCascade(int startSecond, int endSecond, int campaignCount) {
        return new Phase(Kind.CASCADE, startSecond, endSecond, 1, campaignCount, 0);
    }

    /** Campaigns of 2 USD spend 5% a second, so they have 10% left 18 s after {@code startSecond}. */
    public static Phase createNearExhaustion(int startSecond, int endSecond, int campaignCount) {
        return new Phase(Kind.PARALLEL, startSecond, endSecond, 0, campaignCount, 2_000_000);
    }

    /** One campaign of 100 million USD wins every request. */
    public static Phase createSingleWinner(int startSecond, int endSecond) {
        return new Phase(Kind.PARALLEL, startSecond, endSecond, 1, 1, 100_000_000_000_000L);
    }

    /** A quarter of the campaigns each is raised after exhaustion, lowered, paused and resumed, or ended. */
    public static Phase createEdits(int startSecond, int endSecond, int campaignCount) {
        return new Phase(Kind.EDITS, startSecond, endSecond, 0, campaignCount, 0);
    }

    /** Each campaign excludes its requests' domain for a part of the phase. Half of them use a shared list for that. */
    public static Phase createExclusions(int startSecond, int endSecond, int campaignCount) {
        return new Phase(Kind.EXCLUSIONS, startSecond, endSecond, 0, campaignCount, 0);
    }

    /** All campaigns under Zipf demand are paced for the whole run. Short flights and midnights lie within the phase. */
    public static Phase createPaced(int startSecond, int endSecond) {
        return new Phase(Kind.PACED, startSecond, endSecond, 0, 1, 0);
    }

    /** All campaigns under Zipf demand have a daily budget, and their day ends in the middle of the phase. */
    public static Phase createMidnight(int startSecond, int endSecond) {
        return new Phase(Kind.MIDNIGHT, startSecond, endSecond, 0, 1, 0);
    }

    double computeTrafficShare(long second, int requestsPerSecond) {
        if (second < startSecond || second >= endSecond) {
            return 0;
        }
        return trafficShare > 0 ? trafficShare : (double) campaignCount * PACED_REQUESTS_PER_SECOND / requestsPerSecond;
    }
}
