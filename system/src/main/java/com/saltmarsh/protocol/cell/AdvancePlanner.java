package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.SlicePolicy;
import com.saltmarsh.protocol.message.CellMessage.AdvanceRequest;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.Candidate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sizes the advances of a cell whose on-demand grants are late. An advance is a slice above the cap, which the cell
 * returns when it expires. A small campaign can run out sooner than a refill
 * arrives, so the runners-up that would take over its traffic get advances too.
 */
final class AdvancePlanner {
    /** Fewer offers between two reports give no estimate of a rate. */
    private static final int MIN_OFFER_COUNT = 4;

    private static final long MIN_SAMPLE_NANOS = 1_000_000;

    /** The late grant may itself hold the last price until its void offer is committed, so one request is too few. */
    private static final long MISSED_GRANT_RETRY_NANOS = 250_000_000;

    private record MissedGrant(long priceMicros, long timeNanos) {}

    /** Offers since the last report. */
    private static final class OfferRate {
        int offerCount;
        long firstOfferNanos;
        long lastOfferNanos;

        void addOffer(long nowNanos) {
            if (offerCount++ == 0) {
                firstOfferNanos = nowNanos;
            }
            lastOfferNanos = nowNanos;
        }

        long predictOfferCount() {
            return offerCount
                    * SlicePolicy.ADVANCE_HORIZON_NANOS
                    / Math.max(MIN_SAMPLE_NANOS, lastOfferNanos - firstOfferNanos);
        }
    }

    private final CellWallet wallet;
    private final GrantThrottle throttle;
    private final Clock clock;
    private final Map<CellAccount, OfferRate> rates = new LinkedHashMap<>();
    private final Map<CellAccount, MissedGrant> missedGrants = new LinkedHashMap<>();
    private OfferRate totalRate = new OfferRate();

    AdvancePlanner(CellWallet wallet, GrantThrottle throttle, Clock clock) {
        this.wallet = wallet;
        this.throttle = throttle;
        this.clock = clock;
    }

    /** Counts an offer as demand for its candidates, down to the one at which their slices cover the horizon. */
    void recordOffer(List<Candidate> candidates) {
        long nowNanos = clock.getNanos();
        totalRate.addOffer(nowNanos);
        long unfundedCount = totalRate.predictOfferCount();
        for (int index = 0; index < candidates.size() && unfundedCount > 0; index++) {
            Candidate candidate = candidates.get(index);
            CellAccount account = wallet.findAccount(candidate.campaignIndex());
            if (account == null) {
                continue;
            }
            unfundedCount -= account.heldMicros / candidate.priceMicros();
            if (unfundedCount > 0 && account.acceptsMoney()) {
                OfferRate rate = rates.computeIfAbsent(account, _ -> new OfferRate());
                rate.addOffer(nowNanos);
                if (rate.offerCount == MIN_OFFER_COUNT) {
                    wallet.queueUrgentRefill(account);
                }
            }
        }
    }

    /** Asks for one price however rare the campaign's offers are, because no slice covers the end of a budget. */
    void recordMissedGrant(int campaignIndex, long priceMicros) {
        CellAccount account = wallet.findAccount(campaignIndex);
        if (account != null && throttle.isActive()) {
            missedGrants.putIfAbsent(account, new MissedGrant(priceMicros, clock.getNanos()));
            wallet.queueUrgentRefill(account);
        }
    }

    /** Another late grant would take the price that the cell is waiting for. */
    boolean isAwaitingPrice(Candidate candidate) {
        return throttle.isActive() && missedGrants.containsKey(wallet.findAccount(candidate.campaignIndex()));
    }

    /** Returns the request for the next report, or null if grants are not throttled. */
    @Nullable
    AdvanceRequest takeRequest() {
        var targets = new Amounts();
        rates.forEach((account, rate) -> {
            long targetMicros = rate.predictOfferCount() * account.maxPriceMicros;
            if (rate.offerCount >= MIN_OFFER_COUNT && targetMicros > account.heldMicros) {
                targets.add(account.campaignIndex, targetMicros);
                missedGrants.remove(account);
            }
        });
        missedGrants
                .entrySet()
                .removeIf(entry -> entry.getKey().heldMicros >= entry.getValue().priceMicros()
                        || clock.getNanos() - entry.getValue().timeNanos() > MISSED_GRANT_RETRY_NANOS);
        missedGrants.forEach((account, missed) -> targets.add(account.campaignIndex, missed.priceMicros()));
        rates.clear();
        totalRate = new OfferRate();
        return throttle.isActive() ? new AdvanceRequest(targets) : null;
    }
}
