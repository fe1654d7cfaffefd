package com.saltmarsh.auction;

import java.util.Arrays;

/** The lowest price that each campaign lacks the money for. It is {@link #NONE} if the campaign can pay its maximum price. */
final class RefusedPrices {
    static final long NONE = 0;

    private long[] pricesMicros = {};

    static boolean canPay(long refusedPriceMicros, long priceMicros) {
        return refusedPriceMicros == NONE || priceMicros < refusedPriceMicros;
    }

    long get(int campaignIndex) {
        return campaignIndex < pricesMicros.length ? pricesMicros[campaignIndex] : NONE;
    }

    void set(int campaignIndex, long priceMicros) {
        if (campaignIndex >= pricesMicros.length) {
            pricesMicros = Arrays.copyOf(pricesMicros, 2 * campaignIndex + 16);
        }
        pricesMicros[campaignIndex] = priceMicros;
    }
}
