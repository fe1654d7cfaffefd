package com.saltmarsh.simulator.fault;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.BidRequestParser;
import com.saltmarsh.openrtb.InvalidRequestException;
import com.saltmarsh.protocol.bidder.Matcher;
import com.saltmarsh.protocol.bidder.PriceLimits;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.RefusedPrice;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A cheap matcher for up to 32 campaigns, whose requests list the campaigns that they match. */
public final class SyntheticMatcher implements Matcher {
    /** A request body that the bidder rejects. */
    static final byte[] MALFORMED_BODY = {};

    private final Map<Integer, CatalogEntry> entries = new TreeMap<>();
    private final LongColumn refusedPrices = new LongColumn();
    private final PriorityQueue<Candidate> candidates =
            new PriorityQueue<>(Comparator.comparingLong(Candidate::priceMicros).reversed());

    /** By impression count and {@code tmax}, as {@link #createRequest} encodes them. */
    private final Map<Long, BidRequest> requestsByShape = new TreeMap<>();

    private @Nullable Candidate lastCandidate;
    private int campaignMask;
    private int pricePercent;
    private boolean exhaustedMatch;

    /**
     * Encodes a request.
     *
     * @param campaignMask has the bit of each campaign index that matches
     * @param pricePercent 0 for each campaign's bid price, and 100 for its maximum price
     */
    public static byte[] createRequest(int campaignMask, int pricePercent, int impressionCount, int tmaxMillis) {
        return ByteBuffer.allocate(4 * Integer.BYTES)
                .putInt(campaignMask)
                .putInt(pricePercent)
                .putInt(impressionCount)
                .putInt(tmaxMillis)
                .array();
    }

    public static Campaign createCampaign(int campaignIndex, long budgetMicros, long priceMicros, long maxPriceMicros) {
        var creative =
                new Creative("banner", Creative.Format.BANNER, 300, 250, 0, "", "<img>", "example.com", List.of());
        return new Campaign(
                "campaign-" + campaignIndex,
                "advertiser",
                Campaign.Status.ACTIVE,
                budgetMicros,
                priceMicros,
                maxPriceMicros,
                null,
                null,
                Targeting.ANY,
                List.of(creative));
    }

    @Override
    public void putCampaign(CatalogEntry entry) {
        entries.put(entry.campaignIndex(), entry);
    }

    @Override
    public void setRefusedPrice(int campaignIndex, long priceMicros) {
        refusedPrices.set(campaignIndex, priceMicros);
    }

    @Override
    public BidRequest parseRequest(ByteRange body) throws InvalidRequestException {
        if (body.length() == 0) {
            return new BidRequestParser().parse(body.array(), 0, 0); // Throws.
        }
        ByteBuffer input = ByteBuffer.wrap(body.array(), body.offset(), body.length());
        campaignMask = input.getInt();
        pricePercent = input.getInt();
        long shape = input.getLong();
        BidRequest request = requestsByShape.get(shape);
        if (request == null) {
            request = createParsedRequest((int) (shape >>> Integer.SIZE), (int) shape);
            requestsByShape.put(shape, request);
        }
        return request;
    }

    private static BidRequest createParsedRequest(int impressionCount, int tmaxMillis) throws InvalidRequestException {
        List<String> impressions = IntStream.rangeClosed(1, impressionCount)
                .mapToObj("{\"id\": %d}"::formatted)
                .toList();
        byte[] json = "{\"id\": \"request\", \"tmax\": %d, \"imp\": %s}"
                .formatted(tmaxMillis, impressions)
                .getBytes(StandardCharsets.UTF_8);
        return new BidRequestParser().parse(json, 0, json.length);
    }

    @Override
    public void startMatch(BidRequest request, int impressionIndex, long epochMillis) {
        candidates.clear();
        exhaustedMatch = false;
        for (CatalogEntry entry : entries.values()) {
            CampaignDefinition definition = entry.definition();
            if ((campaignMask & (1 << entry.campaignIndex())) == 0 || epochMillis > definition.activeUntilMillis()) {
                continue;
            }
            long priceMicros = definition.bidPriceMicros()
                    + (definition.maxPriceMicros() - definition.bidPriceMicros()) * pricePercent / 100;
            if (!RefusedPrice.canPay(refusedPrices.get(entry.campaignIndex()), priceMicros)) {
                exhaustedMatch |= RefusedPrice.isExhausted(refusedPrices.get(entry.campaignIndex()));
            } else {
                candidates.add(new Candidate(entry.campaignIndex(), entry.revision(), 0, priceMicros, ""));
            }
        }
    }

    @Override
    public @Nullable Candidate nextCandidate() {
        lastCandidate = candidates.poll();
        return lastCandidate;
    }

    /** The floor is half of the built-in price. */
    @Override
    public PriceLimits getPriceLimits() {
        Candidate candidate = Objects.requireNonNull(lastCandidate);
        CatalogEntry entry = Objects.requireNonNull(entries.get(candidate.campaignIndex()));
        return new PriceLimits(candidate.priceMicros() / 2, entry.definition().maxPriceMicros());
    }

    @Override
    public boolean hasExhaustedMatch() {
        return exhaustedMatch;
    }
}
