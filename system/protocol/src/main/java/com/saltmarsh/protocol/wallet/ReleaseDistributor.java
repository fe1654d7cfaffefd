package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.PacingPolicy;
import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.Pricing;
import com.saltmarsh.protocol.model.RefusedPrice;
import com.saltmarsh.protocol.wallet.RefillRecipients.Recipient;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;

/**
 * Sends the released money of throttled campaigns to the cells. A paced campaign is throttled while its demand uses up what
 * its schedule releases. The wallet then announces that it grants nothing, so the campaign is eligible only in the cells that
 * hold its money. If released money accumulates, the ordinary rules for slices and grants apply again. See docs/slices.md.
 *
 * <p>A campaign with {@linkplain #hasAmpleRelease ample released money} is never throttled. The reviewer's sweep checks that, so
 * it depends on no timer, request or probe.
 *
 * <p>This is policy only: each refill is reserved from the {@link Allocator} when its report is appended.
 */
final class ReleaseDistributor {
    /** This bounds the leader's work when all campaigns are due at once, as at midnight. */
    private static final int MAX_STEPS_PER_TICK = 2048;

    /** A step is a review, a refill, or a read of this many cells' balances. */
    private static final int CELLS_PER_STEP = 4;

    private static final int MAX_REFILLS_PER_REVIEW = 8;
    /** Without known demand, further probes wait until no timer is due, so that a start of all campaigns delays no requested refill. */
    private static final int MAX_PROBES_PER_REVIEW = 2;

    private static final long RETRY_MILLIS = 25;
    /** A timer is repeated after this time, in case a correction of ledger time has moved the release. */
    private static final long MAX_TIMER_MILLIS = 30_000;

    private static final long NEVER = Long.MAX_VALUE;

    private record RefillRequest(Recipient cell, long micros) {}

    /** The state of one throttled campaign. */
    private static final class Throttle {
        /** At most one for each cell, in order of arrival. */
        final ArrayDeque<RefillRequest> requests = new ArrayDeque<>(1);
        /** The sum of its {@link Recipient#queuedRefills}. */
        long queuedMicros;
        /** Since when its money has been accumulating. */
        long surplusSinceMillis = NEVER;
        /** When a cell last requested a refill, or the throttling began. */
        long activeMillis;
        /** A cell has requested a refill, so the others probably have demand too. */
        boolean hasDemand;
        /** Its burst holds so little of its release that a delayed refill loses some. */
        boolean hasShortBurst;

        /** The timers and refills of other campaigns only probe for demand, so they wait. */
        boolean isUrgent() {
            return hasDemand || hasShortBurst;
        }
    }

    private final CampaignTable campaigns;
    private final Accounts accounts;
    private final Allocator allocator;
    private final RefillRecipients recipients;
    private final IntToLongFunction unspentFunction;
    private final IntConsumer stateListener;
    private final Int2ObjectOpenHashMap<Throttle> throttles = new Int2ObjectOpenHashMap<>();
    private final CampaignTimers urgentTimers = new CampaignTimers();
    private final CampaignTimers probeTimers = new CampaignTimers();
    /** The campaigns that have money for more probes. */
    private final IntLinkedOpenHashSet probeBacklog = new IntLinkedOpenHashSet();

    /** When each even campaign was last asked for a grant. */
    private final LongColumn grantMillis = new LongColumn();

    private int queuedRefillCount;
    private int stepCount;

    /**
     * @param unspentFunction returns a campaign's released and unspent micros
     * @param stateListener learns of each campaign whose throttling a grant request starts or a timer ends
     */
    ReleaseDistributor(
            Ledger ledger,
            Allocator allocator,
            CellSessions sessions,
            SliceBalances slices,
            IntToLongFunction unspentFunction,
            IntConsumer stateListener) {
        this.campaigns = ledger.getCampaigns();
        this.accounts = campaigns.getAccounts();
        this.allocator = allocator;
        this.recipients = new RefillRecipients(sessions, slices);
        this.unspentFunction = unspentFunction;
        this.stateListener = stateListener;
    }

    boolean isThrottled(int campaignIndex) {
        return throttles.containsKey(campaignIndex);
    }

    /** Returns whether the campaign is paced, and has so much released and unspent money that no cell may skip it. */
    boolean hasAmpleRelease(int campaignIndex) {
        return accounts.isPaced(campaignIndex)
                && unspentFunction.applyAsLong(campaignIndex) >= getAmpleMicros(campaignIndex);
    }

    private long getAmpleMicros(int campaignIndex) {
        return PacingPolicy.computeAmpleThreshold(
                accounts.getReleaseMicros(campaignIndex, PacingPolicy.AMPLE_RELEASE_MILLIS),
                accounts.getBurstMicros(campaignIndex),
                campaigns.getPricing(campaignIndex));
    }

    /** Returns false for a campaign without ample money that has a timer, or is even and only waits for a grant request. */
    boolean needsSweep(int campaignIndex, long refusedPriceMicros) {
        if (isThrottled(campaignIndex)) {
            return hasAmpleRelease(campaignIndex);
        }
        boolean isIdle = refusedPriceMicros == RefusedPrice.NONE
                && accounts.isEven(campaignIndex)
                && accounts.get(campaignIndex, Accounts.Field.LEASED) == 0
                && accounts.getStandingSlices().getPoolMicros(campaignIndex) == 0
                && allocator.allowances.getLimitMicros(campaignIndex) > 0
                && canThrottle(campaignIndex);
        return !isIdle || hasAmpleRelease(campaignIndex);
    }

    /**
     * Follows a change of the campaign or of its money. Returns the {@link RefusedPrice} to announce, given that a recall can
     * bring {@code recallableMicros}.
     */
    long reviewRefusedPrice(int campaignIndex, long recallableMicros) {
        if (updateThrottling(campaignIndex)) {
            return RefusedPrice.THROTTLED;
        }
        long priceMicros = allocator.getRefusedPriceMicros(campaignIndex, recallableMicros);
        return priceMicros != RefusedPrice.NONE && hasUnreleasedMoney(campaignIndex) ? -priceMicros : priceMicros;
    }

    /** Returns whether the campaign's schedule has yet to release a part of its budget. */
    private boolean hasUnreleasedMoney(int campaignIndex) {
        return accounts.isPaced(campaignIndex) && accounts.getUnreleasedMicros(campaignIndex) > 0;
    }

    /** Returns whether the campaign is throttled now. */
    private boolean updateThrottling(int campaignIndex) {
        if (!isThrottled(campaignIndex)) {
            if (!hasUnreleasedMoney(campaignIndex) || !canThrottle(campaignIndex) || !isScarce(campaignIndex)) {
                return false;
            }
            startThrottling(campaignIndex);
        } else if (!canThrottle(campaignIndex) || hasAmpleRelease(campaignIndex)) {
            endThrottling(campaignIndex);
            return false;
        }
        setTimer(campaignIndex, allocator.getEpochMillis());
        return true;
    }

    private void setTimer(int campaignIndex, long epochMillis) {
        boolean isUrgent = throttles.get(campaignIndex).isUrgent();
        (isUrgent ? probeTimers : urgentTimers).cancelTimer(campaignIndex);
        (isUrgent ? urgentTimers : probeTimers).setTimer(campaignIndex, epochMillis);
    }

    /** A pause, an end and a decrease need the recalls of the ordinary rules. */
    private boolean canThrottle(int campaignIndex) {
        return accounts.isPaced(campaignIndex)
                && allocator.isActive(campaignIndex)
                && accounts.getPendingDecreaseMicros(campaignIndex) == 0;
    }

    private boolean isScarce(int campaignIndex) {
        long unspentMicros = unspentFunction.applyAsLong(campaignIndex);
        return PacingPolicy.isScarce(unspentMicros, getWindowMicros(campaignIndex), campaigns.getPricing(campaignIndex))
                && !hasSurplus(campaignIndex, unspentMicros);
    }

    /** Returns whether the campaign can bid, and its unspent money stops further releases or is the last for some time. */
    private boolean hasSurplus(int campaignIndex, long unspentMicros) {
        return unspentMicros >= campaigns.getPricing(campaignIndex).bidPriceMicros()
                && (unspentMicros >= PacingPolicy.computeSurplusThreshold(getWindowMicros(campaignIndex))
                        || !isReleasing(campaignIndex));
    }

    private boolean isReleasing(int campaignIndex) {
        return findReleaseMillis(
                        campaignIndex, campaigns.getPricing(campaignIndex).bidPriceMicros())
                <= allocator.getEpochMillis() + PacingPolicy.RELEASE_HORIZON_MILLIS;
    }

    /** Returns when {@code micros} more will be released. */
    private long findReleaseMillis(int campaignIndex, long micros) {
        return accounts.getReleaseMillis(campaignIndex, accounts.getAvailableMicros(campaignIndex) + micros);
    }

    /** Returns 0 for a campaign that has only a daily budget. */
    private long getBurstMicros(int campaignIndex) {
        return accounts.isEven(campaignIndex) ? accounts.getBurstMicros(campaignIndex) : 0;
    }

    private long getWindowMicros(int campaignIndex) {
        return PacingPolicy.computeWindow(getBurstMicros(campaignIndex), getAmpleMicros(campaignIndex));
    }

    /** Throttles a campaign whose grant requests are not rare, unless its slices can replace them. */
    void recordGrantDemand(int campaignIndex) {
        if (isThrottled(campaignIndex) || !hasSmallBurst(campaignIndex)) {
            return;
        }
        long nowMillis = allocator.getEpochMillis();
        if (nowMillis - grantMillis.get(campaignIndex) < PacingPolicy.IDLE_TIMEOUT_MILLIS
                && hasUnreleasedMoney(campaignIndex)
                && canThrottle(campaignIndex)
                && !hasAmpleRelease(campaignIndex)) {
            startThrottling(campaignIndex);
            stateListener.accept(campaignIndex);
        }
        grantMillis.set(campaignIndex, nowMillis);
    }

    private boolean hasSmallBurst(int campaignIndex) {
        return accounts.isEven(campaignIndex) && getBurstMicros(campaignIndex) < getAmpleMicros(campaignIndex);
    }

    private void startThrottling(int campaignIndex) {
        var throttle = new Throttle();
        throttle.activeMillis = allocator.getEpochMillis();
        throttle.hasShortBurst = getBurstMicros(campaignIndex)
                < accounts.getReleaseMicros(campaignIndex, PacingPolicy.SHORT_BURST_MILLIS);
        throttles.put(campaignIndex, throttle);
    }

    private void endThrottling(int campaignIndex) {
        if (throttles.remove(campaignIndex).queuedMicros > 0) {
            recipients
                    .getCells()
                    .forEach(cell -> queuedRefillCount -= cell.queuedRefills.remove(campaignIndex) > 0 ? 1 : 0);
        }
        urgentTimers.cancelTimer(campaignIndex);
        probeTimers.cancelTimer(campaignIndex);
    }

    /** Queues a cell's refill request, and returns false if the campaign is not throttled. */
    boolean tryQueueRequest(CellSession session, int campaignIndex, long micros) {
        Throttle throttle = throttles.get(campaignIndex);
        Recipient cell = throttle == null ? null : recipients.findCell(session);
        if (cell != null && !cell.queuedRefills.containsKey(campaignIndex) && !hasRequest(throttle, cell)) {
            throttle.requests.add(new RefillRequest(cell, micros));
            throttle.activeMillis = allocator.getEpochMillis();
            throttle.hasDemand = true;
            if (throttle.requests.size() == 1) {
                distributeMoney(campaignIndex, throttle, /* canEnd= */ false);
            }
        }
        return throttle != null;
    }

    private static boolean hasRequest(Throttle throttle, Recipient cell) {
        for (RefillRequest request : throttle.requests) {
            if (request.cell().equals(cell)) {
                return true;
            }
        }
        return false;
    }

    /** Reserves the refills that have waited for this report of {@code session}, and adds them to {@code refills}. */
    void reserveRefills(CellSession session, Amounts refills) {
        Recipient cell = recipients.findCell(session);
        for (int count = 0;
                cell != null && count < PacingPolicy.MAX_THROTTLED_REFILLS_PER_REPORT && !cell.queuedRefills.isEmpty();
                count++) {
            int campaignIndex = cell.queuedRefills.firstIntKey();
            long micros = Math.min(dequeueRefill(cell), allocator.getGrantableMicros(campaignIndex));
            if (micros > 0) {
                allocator.reserveMoney(refills, campaignIndex, micros);
                cell.balances.setMicros(campaignIndex, cell.balances.getMicros(campaignIndex) + micros);
            }
        }
    }

    private long dequeueRefill(Recipient cell) {
        Throttle throttle = throttles.get(cell.queuedRefills.firstIntKey());
        long micros = cell.queuedRefills.removeFirstLong();
        throttle.queuedMicros -= micros;
        queuedRefillCount--;
        return micros;
    }

    /** Call on every tick. */
    void runTimers() {
        long nowMillis = allocator.getEpochMillis();
        for (Recipient removed : recipients.updateCells()) {
            while (!removed.queuedRefills.isEmpty()) {
                setTimer(removed.queuedRefills.firstIntKey(), nowMillis);
                dequeueRefill(removed);
            }
        }
        for (Recipient cell : recipients.getCells()) {
            // A cell that is new, or was silent and lost its requests, needs a probe of every campaign.
            int endIndex = Math.min(cell.lease.getAdoptedCount(), cell.probedCount + MAX_STEPS_PER_TICK);
            for (; cell.probedCount < endIndex; cell.probedCount++) {
                if (isThrottled(cell.probedCount)) {
                    probeBacklog.add(cell.probedCount);
                }
            }
        }
        // Money that is assigned long before its delivery may miss the cells that have requested it meanwhile.
        int maxQueuedCount = Math.max(1, recipients.size()) * PacingPolicy.MAX_THROTTLED_REFILLS_PER_REPORT;
        stepCount = 0;
        runDueTimers(urgentTimers, 2 * maxQueuedCount);
        runDueTimers(probeTimers, maxQueuedCount);
        for (;
                stepCount < MAX_STEPS_PER_TICK && queuedRefillCount < maxQueuedCount / 2 && !probeBacklog.isEmpty();
                stepCount++) {
            int campaignIndex = probeBacklog.removeFirstInt();
            Throttle throttle = throttles.get(campaignIndex);
            if (throttle != null && throttle.requests.isEmpty()) {
                long freeMicros = allocator.getGrantableMicros(campaignIndex) - throttle.queuedMicros;
                queueProbes(campaignIndex, throttle, freeMicros, MAX_REFILLS_PER_REVIEW);
                if (!probeBacklog.contains(campaignIndex)) {
                    setTimer(campaignIndex, nowMillis); // Cells that are still empty need the next release.
                }
            }
        }
    }

    private void runDueTimers(CampaignTimers timers, int maxQueuedCount) {
        long nowMillis = allocator.getEpochMillis();
        for (;
                stepCount < MAX_STEPS_PER_TICK && queuedRefillCount < maxQueuedCount && timers.hasDueTimer(nowMillis);
                stepCount++) {
            int campaignIndex = timers.removeFirstTimer();
            distributeMoney(campaignIndex, throttles.get(campaignIndex), /* canEnd= */ true);
        }
    }

    /** Queues the refills that the released money pays for, and sets the campaign's timer or ends its throttling. */
    private void distributeMoney(int campaignIndex, Throttle throttle, boolean canEnd) {
        long nowMillis = allocator.getEpochMillis();
        long unspentMicros = unspentFunction.applyAsLong(campaignIndex);
        Pricing pricing = campaigns.getPricing(campaignIndex);
        long windowMicros = getWindowMicros(campaignIndex);
        long dueMillis;
        boolean isFinished = !canThrottle(campaignIndex)
                || unspentMicros >= getAmpleMicros(campaignIndex)
                || (unspentMicros < pricing.bidPriceMicros() && !hasUnreleasedMoney(campaignIndex));
        if (hasSurplus(campaignIndex, unspentMicros)) {
            throttle.surplusSinceMillis = Math.min(throttle.surplusSinceMillis, nowMillis);
            dueMillis = PacingPolicy.IDLE_TIMEOUT_MILLIS
                    + Math.max(throttle.surplusSinceMillis, hasSmallBurst(campaignIndex) ? throttle.activeMillis : 0);
            isFinished |= dueMillis <= nowMillis;
        } else {
            throttle.surplusSinceMillis = NEVER;
            long thresholdMicros =
                    Math.max(PacingPolicy.computeSurplusThreshold(windowMicros), pricing.bidPriceMicros());
            dueMillis = findReleaseMillis(campaignIndex, thresholdMicros - unspentMicros);
            dueMillis = dueMillis == NEVER ? nowMillis + PacingPolicy.IDLE_TIMEOUT_MILLIS : dueMillis;
        }
        if (isFinished && canEnd) {
            endThrottling(campaignIndex);
            stateListener.accept(campaignIndex);
            return;
        }
        dueMillis = Math.min(
                dueMillis, isFinished ? nowMillis : queueRefills(campaignIndex, throttle, unspentMicros, windowMicros));
        dueMillis = Math.min(dueMillis, pricing.activeUntilMillis());
        setTimer(campaignIndex, Math.clamp(dueMillis, nowMillis + 1, nowMillis + MAX_TIMER_MILLIS));
    }

    /** Serves the requests, and then the cells without money. Returns when it can serve another. */
    private long queueRefills(int campaignIndex, Throttle throttle, long unspentMicros, long windowMicros) {
        Pricing pricing = campaigns.getPricing(campaignIndex);
        long freeMicros = allocator.getGrantableMicros(campaignIndex) - throttle.queuedMicros;
        long batchMicros = PacingPolicy.computeBatchSize(getBurstMicros(campaignIndex), windowMicros, pricing);
        if (freeMicros < batchMicros && freeMicros >= pricing.bidPriceMicros() && !hasUnreleasedMoney(campaignIndex)) {
            batchMicros = freeMicros;
        }
        long shareMicros =
                PacingPolicy.computeCellShare(Math.max(windowMicros, unspentMicros), recipients.size(), pricing);
        for (int count = 0; !throttle.requests.isEmpty(); count++) {
            if (count == MAX_REFILLS_PER_REVIEW) {
                return allocator.getEpochMillis();
            }
            // A campaign that falls behind needs the cells that spend soonest.
            RefillRequest request = unspentMicros < windowMicros / 2
                    ? throttle.requests.element()
                    : Collections.max(throttle.requests, Comparator.comparingLong(RefillRequest::micros));
            long limitMicros = Math.max(
                    shareMicros,
                    PacingPolicy.scaleRequest(
                            request.micros(), windowMicros, accounts.getReleaseMicros(campaignIndex, 1000)));
            long neededMicros = request.cell().isRemoved
                    ? 0
                    : Math.min(request.micros(), limitMicros - request.cell().getExpectedMicros(campaignIndex));
            if (neededMicros > 0) {
                neededMicros = PacingPolicy.roundRefill(neededMicros, pricing);
                if (freeMicros < Math.min(neededMicros, batchMicros)) {
                    return findBatchMillis(campaignIndex, Math.min(neededMicros, batchMicros) - freeMicros);
                }
                freeMicros -= queueRefill(request.cell(), campaignIndex, throttle, Math.min(neededMicros, freeMicros));
            }
            throttle.requests.remove(request);
        }
        if (freeMicros >= batchMicros) {
            long probedMicros = queueProbes(
                    campaignIndex,
                    throttle,
                    freeMicros,
                    throttle.hasDemand ? recipients.size() : MAX_PROBES_PER_REVIEW);
            if (probedMicros == 0) {
                return NEVER; // Every cell has money, and requests more when it has spent half.
            }
            freeMicros -= probedMicros;
        }
        return findReleaseMillis(campaignIndex, freeMicros < batchMicros ? batchMicros - freeMicros : batchMicros);
    }

    /** A burst that is full can make room with the charge of any report. */
    private long findBatchMillis(int campaignIndex, long micros) {
        long dueMillis = findReleaseMillis(campaignIndex, micros);
        return dueMillis == NEVER ? allocator.getEpochMillis() + RETRY_MILLIS : dueMillis;
    }

    /**
     * Gives money to the cells that have none, the busiest first, and returns its sum. Their demand is unknown, because their
     * bidders skip the campaign.
     */
    private long queueProbes(int campaignIndex, Throttle throttle, long freeMicros, int maxCount) {
        Pricing pricing = campaigns.getPricing(campaignIndex);
        long probeMicros = Math.clamp(
                freeMicros,
                pricing.bidPriceMicros(),
                PacingPolicy.computeProbeSize(freeMicros, recipients.size(), pricing));
        long totalMicros = 0;
        stepCount += recipients.size() / CELLS_PER_STEP;
        for (int index = 0; index < recipients.size() && totalMicros + probeMicros <= freeMicros; index++) {
            Recipient cell = recipients.getProbedCell(campaignIndex, index);
            if (cell.lease.getAdoptedCount() > campaignIndex
                    && cell.getExpectedMicros(campaignIndex) < pricing.maxPriceMicros()) {
                if (totalMicros == maxCount * probeMicros) {
                    probeBacklog.add(campaignIndex);
                    break;
                }
                totalMicros += queueRefill(cell, campaignIndex, throttle, probeMicros);
            }
        }
        return totalMicros;
    }

    private long queueRefill(Recipient cell, int campaignIndex, Throttle throttle, long micros) {
        queuedRefillCount += cell.queuedRefills.addTo(campaignIndex, micros) == 0 ? 1 : 0;
        if (throttle.isUrgent()) {
            cell.queuedRefills.getAndMoveToFirst(campaignIndex);
        }
        throttle.queuedMicros += micros;
        stepCount++;
        return micros;
    }
}
