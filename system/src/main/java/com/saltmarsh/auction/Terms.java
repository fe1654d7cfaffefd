package com.saltmarsh.auction;

import com.saltmarsh.campaign.Countries;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Converts targeting values to terms. A term is the seeded 64-bit hash of a normalized value, so the index needs no
 * dictionary and holds no strings. Two different values share a term with a probability of 2^-64.
 */
final class Terms {
    // The targeting dimensions, in the order of the levels of the index.
    static final int DEAL = 0;
    static final int DOMAIN = 1;
    static final int SEGMENT = 2;
    static final int FORMAT = 3;
    static final int COUNTRY = 4;
    static final int DEVICE_TYPE = 5;
    static final int DIMENSION_COUNT = 6;

    /** The {@link #DEAL} term of the open auction. */
    static final long OPEN_AUCTION = 1;

    /** The {@link #FORMAT} term of every video. */
    static final long VIDEO = 2;

    private final long seed;

    Terms(long seed) {
        this.seed = HashCommon.murmurHash3(seed ^ 0x9E3779B97F4A7C15L);
    }

    long hashId(String id) {
        return hashText(id, /* ignoreCase= */ false);
    }

    long hashIgnoringCase(String name) {
        return hashText(name, /* ignoreCase= */ true);
    }

    /** Ignores a trailing slash, which some exchanges leave on the domains in {@code badv}. */
    long hashAdvertiser(String domain) {
        return hashIgnoringCase(domain.endsWith("/") ? domain.substring(0, domain.length() - 1) : domain);
    }

    /** Differs from the advertiser term of the same text, so that both kinds can share one block list. */
    long hashCategory(String category) {
        return ~hashIgnoringCase(category);
    }

    long hashCountry(String code) {
        int index = Countries.findIndex(code);
        return index == Countries.UNKNOWN ? hashIgnoringCase(code) : hashNumber(index);
    }

    long hashBannerSize(int width, int height) {
        return hashNumber(((long) width << Integer.SIZE) | Integer.toUnsignedLong(height));
    }

    long hashNumber(long number) {
        return HashCommon.murmurHash3(seed + number);
    }

    private long hashText(String text, boolean ignoreCase) {
        long hash = hashNumber(text.length());
        long word = 0;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            word = (word << Character.SIZE) | (ignoreCase ? Character.toLowerCase(character) : character);
            if ((index & 3) == 3) {
                hash = HashCommon.murmurHash3(hash ^ word);
            }
        }
        return HashCommon.murmurHash3(hash ^ word);
    }
}
