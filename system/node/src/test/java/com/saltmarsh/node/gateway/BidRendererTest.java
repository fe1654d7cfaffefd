package com.saltmarsh.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.protocol.cell.Caller.Bid;
import com.saltmarsh.protocol.message.AuctionReply;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.FundingSource;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Receipt;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class BidRendererTest {
    private static final CampaignDefinition LARGE_CAMPAIGN =
            CampaignDefinition.of(CampaignJson.parse("""
            {"id": "large", "advertiser_id": "a", "budget_micros": 1, "bid_price_micros": 1,
             "creatives": [{"id": "b", "width": 1, "height": 1, "markup": "%s"}]}""".formatted("x".repeat(256 << 10))));

    private final List<String> errors = new ArrayList<>();
    private final BidRenderer renderer = new BidRenderer(new TemplateCache(), (_, detail) -> errors.add(detail));

    @Test
    void refusesResponseAboveItsLimit() {
        assertThat(renderer.renderResponse(new byte[0], "r", createBids(15, LARGE_CAMPAIGN)))
                .isNull();
        assertThat(renderer.renderResponse(new byte[0], "r", createBids(16, LARGE_CAMPAIGN)))
                .isInstanceOf(AuctionReply.Rejection.class);
    }

    @Test
    void reportsCampaignThatCannotBeDecodedAndRendersTheNextResponse() {
        assertThat(renderer.renderResponse(new byte[0], "r", createBids(1, LARGE_CAMPAIGN.withoutMarkup())))
                .isEqualTo(new AuctionReply.NoOffer(NoBidReason.UNAVAILABLE));

        assertThat(errors).singleElement().asString().contains("campaignIds=[large]");
        assertThat(renderer.renderResponse(new byte[0], "r", createBids(1, LARGE_CAMPAIGN)))
                .isNull();
    }

    private static List<Bid> createBids(int bidCount, CampaignDefinition definition) {
        return Collections.nCopies(
                bidCount,
                new Bid(
                        new Receipt(1, 0, 0, 1, 0, "r", "1"),
                        new CatalogEntry(0, 1, definition),
                        new Candidate(0, 1, 0, 1, ""),
                        FundingSource.BIDDER));
    }
}
