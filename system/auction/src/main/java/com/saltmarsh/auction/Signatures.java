package com.saltmarsh.auction;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;

/**
 * A signature is one {@code long} with a campaign's flags, and a bit for each format, country and device type that it
 * accepts. The first values seen in a dimension get a bit each, and all later ones share its overflow bit.
 */
final class Signatures {
    static final long FUNDED = 1L << 63;
    static final long EXHAUSTED = 1L << 62;
    static final long HAS_SCHEDULE = 1L << 61;

    private record Field(int dimension, int firstBit, int bitCount, Long2LongOpenHashMap bitsByTerm) {
        long getMask() {
            return ((1L << bitCount) - 1) << firstBit;
        }

        long getOverflowBit() {
            return 1L << firstBit;
        }

        long findBit(long term) {
            return bitsByTerm.getOrDefault(term, getOverflowBit());
        }

        long assignBits(IndexedCampaign campaign) {
            long bits = 0;
            for (int index = 0; index < campaign.getTermCount(dimension); index++) {
                long term = campaign.getTerm(dimension, index);
                if (bitsByTerm.size() < bitCount - 1) {
                    bitsByTerm.putIfAbsent(term, getOverflowBit() << (1 + bitsByTerm.size()));
                }
                bits |= findBit(term);
            }
            return bits == 0 ? getMask() : bits;
        }

        long findBits(Query query) {
            TermSet terms = query.getTerms(dimension);
            long bits = 0;
            for (int index = 0; index < terms.size(); index++) {
                bits |= findBit(terms.get(index));
            }
            return bits == 0 ? getOverflowBit() : bits;
        }
    }

    private final Field formats = new Field(Terms.FORMAT, 0, 22, new Long2LongOpenHashMap(128));
    private final Field countries = new Field(Terms.COUNTRY, 22, 30, new Long2LongOpenHashMap(128));
    private final Field deviceTypes = new Field(Terms.DEVICE_TYPE, 52, 9, new Long2LongOpenHashMap(128));
    private final List<Field> fields = List.of(formats, countries, deviceTypes);

    /**
     * A campaign that can pay only some of its prices has both bits, and one that waits for its schedule to release any has
     * neither. A deal's fixed price can be below the bid price.
     */
    static long computeBudgetBits(IndexedCampaign campaign, long refusedPriceMicros) {
        long minPriceMicros = campaign.hasTerm(Terms.DEAL, Terms.OPEN_AUCTION) ? campaign.getBidPriceMicros() : 1;
        if (!RefusedPrices.canPay(refusedPriceMicros, minPriceMicros)) {
            return RefusedPrices.isExhausted(refusedPriceMicros) ? EXHAUSTED : 0;
        }
        return FUNDED | (RefusedPrices.canPay(refusedPriceMicros, campaign.getMaxPriceMicros()) ? 0 : EXHAUSTED);
    }

    long computeSignature(IndexedCampaign campaign, long refusedPriceMicros) {
        long signature = computeBudgetBits(campaign, refusedPriceMicros) | (campaign.hasSchedule() ? HAS_SCHEDULE : 0);
        for (Field field : fields) {
            signature |= field.assignBits(campaign);
        }
        return signature;
    }

    /** Returns the mask of the dimensions that the campaign's {@code signature} decides without false positives. */
    int findExactDimensions(long signature) {
        int dimensionMask = 0;
        for (Field field : fields) {
            dimensionMask |= (signature & field.getOverflowBit()) == 0 ? 1 << field.dimension() : 0;
        }
        return dimensionMask;
    }

    /** Returns the bits of which a matching signature has at least one. */
    long findFormatBits(Query query) {
        return formats.findBits(query);
    }

    /** Returns the bits that every matching signature has. A query has at most one country and one device type. */
    long findRequiredBits(Query query, boolean isExhausted) {
        return (isExhausted ? EXHAUSTED : FUNDED) | countries.findBits(query) | deviceTypes.findBits(query);
    }
}
