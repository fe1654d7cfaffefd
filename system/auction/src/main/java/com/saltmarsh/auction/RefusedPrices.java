package com.saltmarsh.auction;

import java.util.Arrays;

/**
 * The lowest price that each campaign lacks the money for. It is {@link #NONE} if the campaign can pay its maximum price,
 * and is negated if the campaign's schedule will release more. Searchers may read it during a write.
 */
final class RefusedPrices {
    static final long NONE = 0;

    private volatile long[] pricesMicros = {};

    static boolean canPay(long refusedPriceMicros, long priceMicros) {
        return refusedPriceMicros == NONE || priceMicros < Math.abs(refusedPriceMicros);
    }

    /** Returns whether the campaign lacks budget, and not only released money. */
    static boolean isExhausted(long refusedPriceMicros) {
        return refusedPriceMicros > 0;
    }

    long get(int campaignIndex) {
        long[] current = pricesMicros;
        return campaignIndex < current.length ? current[campaignIndex] : NONE;
    }

    void set(int campaignIndex, long priceMicros) {
        if (campaignIndex >= pricesMicros.length) {
            pricesMicros = Arrays.copyOf(pricesMicros, 2 * campaignIndex + 16);
        }
        pricesMicros[campaignIndex] = priceMicros;
    }
}
