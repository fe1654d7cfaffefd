package com.saltmarsh.protocol.bidder;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.message.WitnessMessage.CopyRequest;
import com.saltmarsh.protocol.message.WitnessMessage.OfferCopy;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetainedOffersTest {
    @Test
    void releasesNoCopyOfEarlierConnectionOfSameIncarnation() {
        var offers = new RetainedOffers(7);
        offers.applyOutcomes(List.of(), 10, 0);
        assertThat(offers.createRelease(createCursor(3))).isNull();
        assertThat(offers.createRelease(createCursor(7))).returns(5L, OfferCopy::releasedSequence);
    }

    private static RetainedOffers.Cursor createCursor(long streamId) {
        return new RetainedOffers.Cursor(new CopyRequest(1, streamId, 0, 5, 5));
    }
}
