package com.saltmarsh.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.protocol.EventListener.Event;
import com.saltmarsh.protocol.bidder.Bidder;
import com.saltmarsh.protocol.bidder.IndexMatcher;
import com.saltmarsh.protocol.bidder.Matcher;
import com.saltmarsh.protocol.message.AuctionReply;
import com.saltmarsh.protocol.message.AuctionReply.NoOffer;
import com.saltmarsh.protocol.message.AuctionReply.Offers;
import com.saltmarsh.protocol.message.AuctionRequest;
import com.saltmarsh.protocol.message.BidderMessage.StreamAssignment;
import com.saltmarsh.protocol.message.Message.CatalogDelta;
import com.saltmarsh.protocol.message.Message.LeaderAnnouncement;
import com.saltmarsh.protocol.message.StreamMessage.AuctionBatch;
import com.saltmarsh.protocol.message.StreamMessage.ReplyBatch;
import com.saltmarsh.protocol.message.StreamMessage.StreamUpdate;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.Offer;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An exception that one request or one campaign causes affects nothing else. */
class BidderFailureTest {
    private static final long PRICE = 1000;
    private static final String IMPRESSION = "{\"id\": %d, \"banner\": {\"w\": 1, \"h\": 1}}";

    private final RecordingConnection gateway = new RecordingConnection();
    private final List<Event> events = new ArrayList<>();
    private final IndexMatcher matcher = new IndexMatcher(1);
    private final Bidder bidder = new Bidder(
            new NodeInfo(Role.BIDDER, "bidder", 1, "host", "", "", ""),
            Timeouts.DEFAULT,
            new ManualClock(),
            (Matcher) Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {Matcher.class},
                    (_, method, arguments) -> failOnSecondImpression(method, arguments)),
            _ -> gateway,
            (event, _) -> events.add(event));

    @BeforeEach
    void startStream() {
        var leader = new RecordingConnection();
        bidder.onMessage(leader, new LeaderAnnouncement(2, 0, 0));
        bidder.onMessage(leader, new StreamAssignment(1, 7, "gateway"));
        putCampaign(0, createDefinition(PRICE));
    }

    @Test
    void requestThatFailsInItsSecondImpressionLeavesNoOfferAndNoDebit() {
        assertThat(runAuction(PRICE, IMPRESSION.formatted(1) + "," + IMPRESSION.formatted(2)))
                .isEqualTo(new NoOffer(NoBidReason.UNAVAILABLE));

        assertThat(events).containsExactly(Event.INTERNAL_ERROR);
        assertThat(bidder.getRetainedOfferCount()).isZero();
        assertThat(getNextOffer().funded()).isTrue();
        assertThat(getNextOffer().funded()).isFalse();
    }

    @Test
    void campaignThatCannotBeIndexedStopsBiddingUntilItIsReplaced() {
        putCampaign(1, createDefinition(2 * PRICE));
        putCampaign(1, new CampaignDefinition("c", PRICE, PRICE, Long.MAX_VALUE, new byte[] {99}, new byte[0]));

        assertThat(events).containsExactly(Event.INTERNAL_ERROR);
        assertThat(getNextOffer().candidates().getFirst().campaignIndex()).isZero();

        putCampaign(1, createDefinition(2 * PRICE));
        assertThat(getNextOffer().candidates().getFirst().campaignIndex()).isOne();
    }

    private Object failOnSecondImpression(Method method, Object[] arguments) throws Throwable {
        if (method.getName().equals("startMatch") && arguments[1].equals(1)) {
            throw new IllegalStateException("a defect of the matcher");
        }
        try {
            return method.invoke(matcher, arguments);
        } catch (InvocationTargetException exception) {
            throw exception.getTargetException();
        }
    }

    private void putCampaign(int campaignIndex, CampaignDefinition definition) {
        long revision = bidder.getCatalogVersion() + 1;
        bidder.onMessage(
                gateway, new CatalogDelta(List.of(new CatalogEntry(campaignIndex, revision, definition)), revision));
        bidder.poll();
    }

    private static CampaignDefinition createDefinition(long priceMicros) {
        return CampaignDefinition.of(CampaignJson.parse("""
                {"id": "c", "advertiser_id": "a", "budget_micros": 1, "bid_price_micros": %d,
                 "creatives": [{"id": "b", "width": 1, "height": 1, "markup": "Sale"}]}""".formatted(priceMicros)));
    }

    private Offer getNextOffer() {
        return ((Offers) runAuction(0, IMPRESSION.formatted(1))).offers().getFirst();
    }

    private AuctionReply runAuction(long sliceMicros, String impressions) {
        var slices = new Amounts();
        slices.add(0, sliceMicros);
        var update = new StreamUpdate(List.of(), slices, new Amounts(), new Amounts(), 0, 0);
        byte[] body = ("{\"id\": 1, \"imp\": [" + impressions + "]}").getBytes(UTF_8);
        bidder.onMessage(
                gateway,
                new AuctionBatch(
                        update, 3, 0, 0, 0, false, List.of(new AuctionRequest(ByteRange.wrap(body), 1, List.of()))));
        return gateway.takeMessages(ReplyBatch.class).getFirst().replies().getFirst();
    }
}
