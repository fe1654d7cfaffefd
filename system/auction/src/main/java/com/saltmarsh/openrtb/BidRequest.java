package com.saltmarsh.openrtb;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * The fields of an OpenRTB request that decide an auction. Only the parser writes them, and it reuses the object.
 *
 * <p>A string is a {@linkplain Spans span} of {@link #getText}, and a list is a span of {@link #getElement}. An absent
 * value is 0 or empty. All lists share one array, so memory is bounded by the size of the largest body.
 */
public final class BidRequest {
    /** False when {@code cur} lists currencies and USD is not one of them. */
    public boolean allowsUsd;

    /** False when a privacy signal forbids the use of {@link #segments}. */
    public boolean allowsSegments;

    /** Whether the seller rejects a bid without the transparency data of the Digital Services Act. */
    public boolean requiresDsaData;

    /** {@code regs.ext.s22580}: the content is directed at minors, so some products must not be advertised. */
    public boolean restrictsProductsForMinors;

    /** Whether {@code prodfeed} is present, so that a bid must name a product of the seller's feed. */
    public boolean hasProductFeed;

    public boolean supportsScripts;
    public int deviceType;
    public int categoryTaxonomy;

    // Strings.
    public long siteDomain;
    public long sitePage;
    public long appBundle;
    public long country;

    // Lists of strings.
    public long segments;
    public long allowedSeats;
    public long blockedSeats;
    public long allowedCategories;
    public long blockedCategories;
    public long blockedAdvertisers;
    public long blockedApps;
    public long allowedLanguages;
    public long allowedLanguageTags;

    final LongArrayList elements = new LongArrayList();
    final ReusableList<Impression> impressions = new ReusableList<>(() -> new Impression(this));
    final ReusableList<Impression.Deal> deals = new ReusableList<>(Impression.Deal::new);
    byte[] text = {};
    long id;
    int tmaxMillis;
    boolean test;

    BidRequest() {}

    public String id() {
        return decodeString(id);
    }

    /** Returns the caller's timeout, or 0 for none. */
    public int tmaxMillis() {
        return tmaxMillis;
    }

    public boolean test() {
        return test;
    }

    public List<Impression> impressions() {
        return impressions;
    }

    /** Returns the array that holds the strings, in UTF-8 and without escape sequences. */
    public byte[] getText() {
        return text;
    }

    public long getElement(int index) {
        return elements.getLong(index);
    }

    public Impression.Deal getDeal(int index) {
        return deals.get(index);
    }

    public String decodeString(long span) {
        return Spans.decodeString(text, span);
    }

    void clear() {
        allowsUsd = allowsSegments = supportsScripts = true;
        test = requiresDsaData = restrictsProductsForMinors = hasProductFeed = false;
        deviceType = categoryTaxonomy = tmaxMillis = 0;
        id = siteDomain = sitePage = appBundle = country = Spans.EMPTY;
        segments = allowedSeats = blockedSeats = allowedCategories = blockedCategories = Spans.EMPTY;
        blockedAdvertisers = blockedApps = allowedLanguages = allowedLanguageTags = Spans.EMPTY;
        elements.clear();
        impressions.clear();
        deals.clear();
    }
}
