package com.saltmarsh.auction;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.saltmarsh.campaign.Countries;
import com.saltmarsh.campaign.Domains;
import com.saltmarsh.campaign.LetterCase;
import com.saltmarsh.openrtb.Impression;
import com.saltmarsh.openrtb.Spans;
import com.saltmarsh.openrtb.Words;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;

/**
 * Converts targeting values to terms. A term is the seeded 64-bit hash of a normalized value, so the index needs no
 * dictionary and holds no strings. Two different values share a term with a probability of 2^-64.
 */
final class Terms {
    // The targeting dimensions.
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

    /** The {@link #FORMAT} term of every native creative. */
    static final long NATIVE = 3;

    private static final long WWW_PREFIX = 'w' | ('w' << 8) | ('w' << 16) | ('.' << 24);
    private static final long SCHEME_SEPARATOR = ':' | ('/' << 8) | ('/' << 16);
    private static final long STORE_ID_PREFIX = 'i' | ('d' << 8);

    /** How a string is normalized before it is hashed. */
    enum Normalization {
        NONE,
        LOWER_CASE,
        DOMAIN,
        APP_ID,
        COUNTRY
    }

    private final long seed;
    private final Long2LongOpenHashMap countryTermsByCodeHash = new Long2LongOpenHashMap(512);

    Terms(long seed) {
        this.seed = HashCommon.murmurHash3(seed ^ 0x9E3779B97F4A7C15L);
        for (String code : Countries.getCodes()) {
            countryTermsByCodeHash.put(hashIgnoringCase(code), hashNumber(Countries.findIndex(code)));
        }
    }

    long hashId(String id) {
        return hashString(id, Normalization.NONE);
    }

    long hashIgnoringCase(String name) {
        return hashString(name, Normalization.LOWER_CASE);
    }

    long hashDomain(String domainOrUrl) {
        return hashString(domainOrUrl, Normalization.DOMAIN);
    }

    /** Release 0.1.0 stored domains with a path. No request has their term, because the host would be the whole site. */
    long hashTargetedDomain(String domainOrUrl) {
        return Domains.isWithoutPath(domainOrUrl) ? hashDomain(domainOrUrl) : hashId(domainOrUrl);
    }

    long hashAppId(String bundleOrStoreId) {
        return hashString(bundleOrStoreId, Normalization.APP_ID);
    }

    long hashCountry(String code) {
        return hashString(code, Normalization.COUNTRY);
    }

    long hashBannerSize(int width, int height) {
        return hashNumber(Impression.Banner.packSize(width, height));
    }

    long hashNumber(long number) {
        return HashCommon.murmurHash3(seed + number);
    }

    /** Returns the term of an AdCOM code or a duration. Those below 64 have distinct bits in a {@link TermSet}'s filter. */
    long encodeCode(long code) {
        return code * (seed | 1);
    }

    /** Returns a hash of a sequence, given the hash of its prefix and its last value. */
    static long combineHash(long prefixHash, long value) {
        return HashCommon.murmurHash3(prefixHash + value + 0x9E3779B97F4A7C15L) + prefixHash * 0xD6E8FEB86659FD93L;
    }

    /** Hashes a span of padded UTF-8 text. Allocates only to normalize an unusual URL or non-ASCII text. */
    long hashSpan(byte[] text, long span, Normalization normalization) {
        return switch (normalization) {
            case NONE -> hashBytes(text, span, /* ignoresCase= */ false);
            case LOWER_CASE ->
                Words.isAscii(text, span)
                        ? hashBytes(text, span, /* ignoresCase= */ true)
                        : hashId(LetterCase.convertToLowerCase(Spans.decodeString(text, span)));
            case DOMAIN -> {
                long host = findPlainHost(text, span);
                yield host != Spans.EMPTY
                        ? hashBytes(text, removeWwwPrefix(text, host), /* ignoresCase= */ true)
                        : hashId(Domains.normalizeDomain(Spans.decodeString(text, span)));
            }
            case APP_ID -> hashSpan(text, removeStoreIdPrefix(text, span), Normalization.LOWER_CASE);
            case COUNTRY -> {
                long codeHash = hashSpan(text, span, Normalization.LOWER_CASE);
                yield countryTermsByCodeHash.getOrDefault(codeHash, codeHash);
            }
        };
    }

    private long hashString(String value, Normalization normalization) {
        byte[] bytes = value.getBytes(UTF_8);
        byte[] paddedBytes = Arrays.copyOf(bytes, bytes.length + Long.BYTES);
        return hashSpan(paddedBytes, Spans.createSpan(0, bytes.length), normalization);
    }

    private long hashBytes(byte[] text, long span, boolean ignoresCase) {
        long hash = hashNumber(~Spans.getLength(span));
        for (int index = Spans.getStart(span), end = Spans.getEnd(span); index < end; index += Long.BYTES) {
            long word = Words.readPrefix(text, index, end - index);
            hash = HashCommon.murmurHash3(hash ^ (ignoresCase ? convertToLowerCase(word) : word));
        }
        return hash;
    }

    /**
     * Returns the span that {@link Domains#getHost} would return in lower case, for an ASCII host with at most a scheme
     * and a path. Returns an empty span for every other text.
     */
    private static long findPlainHost(byte[] text, long span) {
        int start = Spans.getStart(span);
        int end = Spans.getEnd(span);
        int hostEnd = Words.findNameEnd(text, start, end);
        if (hostEnd + 3 <= end && Words.readPrefix(text, hostEnd, 3) == SCHEME_SEPARATOR) {
            start = hostEnd + 3;
            hostEnd = Words.findNameEnd(text, start, end);
            if (hostEnd < end && text[hostEnd] == '/') {
                end = hostEnd;
            }
        }
        return hostEnd == end && start < end && text[end - 1] != '.' ? Spans.createSpan(start, end) : Spans.EMPTY;
    }

    private static long removeWwwPrefix(byte[] text, long span) {
        int start = Spans.getStart(span);
        long prefix = Words.readPrefix(text, start, Math.min(Spans.getLength(span), 4));
        return convertToLowerCase(prefix) == WWW_PREFIX ? Spans.createSpan(start + 4, Spans.getEnd(span)) : span;
    }

    /** Apple's store writes the app {@code 123} as {@code id123} in URLs, and exchanges send both forms. */
    private static long removeStoreIdPrefix(byte[] text, long span) {
        int start = Spans.getStart(span);
        int end = Spans.getEnd(span);
        if (end - start <= 2 || convertToLowerCase(Words.readPrefix(text, start, 2)) != STORE_ID_PREFIX) {
            return span;
        }
        for (int index = start + 2; index < end; index++) {
            if (text[index] < '0' || text[index] > '9') {
                return span;
            }
        }
        return Spans.createSpan(start + 2, end);
    }

    private static long convertToLowerCase(long asciiWord) {
        return asciiWord | (Words.flagRange(asciiWord, 'A', 'Z') >>> 2);
    }
}
