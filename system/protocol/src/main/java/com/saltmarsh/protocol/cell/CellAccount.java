package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.SlicePolicy;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.RefusedPrice;

/** One campaign's money in a cell. */
final class CellAccount {

    /** About the time from a return until the wallet can grant that money. */
    private static final long BURST_HALF_LIFE_NANOS = 10_000_000;
    /** Running time advances in ticks, so this lasts at least one. */
    private static final long EXPECTED_BURST_TTL_NANOS = 2 * Timeouts.TICK_NANOS;

    final int campaignIndex;
    CatalogEntry entry;
    // Copies of values of the entry, which the bid path would otherwise reach through two more cache misses.
    long revision;
    long maxPriceMicros;
    boolean paused;

    /** The latest revision that paused the campaign. */
    long minFundableRevision;

    /** The cell's unspent money, its bidders' slices included. */
    long heldMicros;
    /** The part of {@link #heldMicros} that is in bidders' slices. */
    long subleasedMicros;
    /** The part of {@link #heldMicros} that offers keep as their fallback while they wait for a grant. */
    long reservedMicros;
    /** This campaign's part of the {@link UnusedGrants}, which is not in {@link #heldMicros}. */
    long unusedGrantMicros;

    /** What the wallet takes {@link #heldMicros} to be at most: the latest reported balance, plus refills. */
    long statedMicros;

    /** The most that the wallet last allowed the cell to hold. */
    long limitMicros;

    /** The lowest price that the wallet cannot grant, or 0 if it can grant any. The cell still spends what it holds. */
    long refusedGrantMicros;

    /** The next report returns the money above {@link #limitMicros}. */
    boolean recallDeferred;

    /** The bidders offer only prices that the cell can pay. See {@link CandidateSuspender}. */
    boolean isSuspended;

    boolean refillQueued;
    /** The latest {@link #limitMicros} that the cell set itself, in advance of a burst. */
    long trimmedLimitMicros = -1;

    /** While the campaign is throttled, a balance below this requests a refill. */
    long refillThresholdMicros;

    /** The revision from which {@link #isPaced} was decoded. */
    private long pacingRevision;

    private boolean isPaced;
    private long recentDemandMicros;
    private long burstDemandMicros;
    private long demandNanos;
    private long expectedBurstEndNanos;

    CellAccount(CatalogEntry entry) {
        this.campaignIndex = entry.campaignIndex();
        this.entry = entry;
    }

    /** Returns the sum of offered prices, each halved for every half-life since its offer. */
    long getRecentDemandMicros(long nowNanos) {
        return decayDemand(recentDemandMicros, nowNanos, SlicePolicy.DEMAND_HALF_LIFE_NANOS);
    }

    /** As {@link #getRecentDemandMicros}, with a half-life of milliseconds. */
    long getBurstDemandMicros(long nowNanos) {
        return decayDemand(burstDemandMicros, nowNanos, BURST_HALF_LIFE_NANOS);
    }

    private long decayDemand(long micros, long nowNanos, long halfLifeNanos) {
        return micros >> Math.min(nowNanos / halfLifeNanos - demandNanos / halfLifeNanos, Long.SIZE - 1);
    }

    void addDemand(long nowNanos, long priceMicros) {
        recentDemandMicros = Math.min(getRecentDemandMicros(nowNanos), Long.MAX_VALUE / 2) + priceMicros;
        burstDemandMicros = Math.min(getBurstDemandMicros(nowNanos), Long.MAX_VALUE / 2) + priceMicros;
        demandNanos = nowNanos;
    }

    /** Raises the recent demand to that of {@code winner}, whose traffic this campaign is about to get. */
    void inheritDemand(long nowNanos, CellAccount winner) {
        addDemand(nowNanos, 0);
        recentDemandMicros = Math.max(recentDemandMicros, winner.getRecentDemandMicros(nowNanos));
    }

    /** Marks the runner-up of a burst, which takes that demand over. */
    void expectBurst(long nowNanos) {
        expectedBurstEndNanos = nowNanos + EXPECTED_BURST_TTL_NANOS;
    }

    boolean isBurstExpected(long nowNanos) {
        return nowNanos < expectedBurstEndNanos;
    }

    boolean isTrimmed() {
        return limitMicros == trimmedLimitMicros;
    }

    boolean canWalletGrant(long priceMicros) {
        return RefusedPrice.canPay(refusedGrantMicros, priceMicros);
    }

    /** Returns the lowest price that neither the cell nor the wallet can pay, or 0 if they can pay any. */
    long getRefusedPriceMicros() {
        if (paused) {
            return 1; // The paused revision can reach the bidders seconds later.
        }
        long refusedMicros = isSuspended ? 1 : Math.abs(refusedGrantMicros);
        if (refusedMicros == RefusedPrice.NONE) {
            return RefusedPrice.NONE;
        }
        long priceMicros = RefusedPrice.computeRefusedPrice(
                Math.max(refusedMicros - 1, Math.max(heldMicros, unusedGrantMicros)), maxPriceMicros);
        return refusedGrantMicros < 0 ? -priceMicros : priceMicros;
    }

    /** Returns whether the wallet grants nothing, and sends refills as the campaign's schedule releases money. */
    boolean isThrottled() {
        return refusedGrantMicros == RefusedPrice.THROTTLED;
    }

    /** Returns whether the campaign is even or has a daily budget. */
    boolean isPaced() {
        if (pacingRevision != revision) {
            pacingRevision = revision;
            isPaced = entry.definition().isPaced();
        }
        return isPaced;
    }

    long getBidPriceMicros() {
        return entry.definition().bidPriceMicros();
    }

    boolean acceptsMoney() {
        return !paused
                && (refusedGrantMicros == RefusedPrice.NONE || isThrottled() || canWalletGrant(getBidPriceMicros()));
    }
}
