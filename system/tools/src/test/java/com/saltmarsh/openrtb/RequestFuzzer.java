package com.saltmarsh.openrtb;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.saltmarsh.auction.CampaignIndex;
import com.saltmarsh.auction.MatchCursor;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.load.workload.WorkloadSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;

/** Fuzz target: a body is refused with a header-safe message, or gets well-formed bids within their price limits. */
public final class RequestFuzzer {
    private static final Workload WORKLOAD = new Workload(WorkloadSpec.createZipf(1, 100, 100, 1));
    private static final BidRequestParser PARSER = new BidRequestParser();
    private static final CampaignIndex INDEX = new CampaignIndex(1);
    private static final JsonMapper MAPPER = new JsonMapper();

    private RequestFuzzer() {}

    /** Builds the index, and seeds the corpus directory {@code arguments[0]} with valid requests. */
    public static void fuzzerInitialize(String[] arguments) throws IOException {
        for (int index = 0; index < WORKLOAD.getCampaigns().size(); index++) {
            INDEX.put(index, WORKLOAD.getCampaigns().get(index));
            Files.write(Path.of(arguments[0], "seed-" + index), WORKLOAD.createRequestJson(0, index));
        }
    }

    public static void fuzzerTestOneInput(byte[] body) throws IOException {
        try {
            checkResponse(PARSER.parse(body, 0, body.length));
        } catch (InvalidRequestException e) {
            assertTrue(e.getMessage().matches("[ -~]{1,200}"), e.getMessage());
        }
    }

    private static boolean hasFixedPriceDeal(BidRequest request, int impressionIndex) {
        long deals = request.impressions().get(impressionIndex).deals;
        return IntStream.range(Spans.getStart(deals), Spans.getEnd(deals))
                .anyMatch(index -> request.getDeal(index).isFixedPrice);
    }

    private static void checkResponse(BidRequest request) throws IOException {
        var writer = new BidResponseWriter();
        int bidCount = 0;
        INDEX.loadRequest(request, 0);
        writer.begin(request.id());
        for (int index = 0; index < request.impressions().size(); index++) {
            MatchCursor cursor = INDEX.match(index);
            if (cursor.next()) {
                Campaign campaign = WORKLOAD.getCampaigns().get(cursor.campaignIndex());
                long priceMicros = cursor.priceMicros();
                assertTrue(priceMicros > 0 && priceMicros <= campaign.maxBidPriceMicros());
                assertTrue(priceMicros >= campaign.bidPriceMicros() || hasFixedPriceDeal(request, index));
                writer.addBid(
                        "bid",
                        request.impressions().get(index).id(),
                        priceMicros,
                        cursor.dealId(),
                        CreativeTemplate.of(campaign, cursor.creativeIndex()));
                bidCount++;
            }
        }
        writer.end();
        assertEquals(
                bidCount,
                MAPPER.readTree(writer.array(), 0, writer.size())
                        .at("/seatbid/0/bid")
                        .size());
    }
}
