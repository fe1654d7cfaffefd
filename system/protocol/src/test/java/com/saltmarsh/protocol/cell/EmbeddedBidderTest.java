package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.ProtocolNode;
import com.saltmarsh.protocol.bidder.IndexMatcher;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.StreamMessage.StreamSwitch;
import com.saltmarsh.protocol.message.StreamMessage.StreamSwitched;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.EncodedOffers;
import com.saltmarsh.protocol.model.WitnessPolicy;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cell may number a batch's offers itself only while it and its embedded bidder agree on the next offer. */
class EmbeddedBidderTest extends CellFixture implements ProtocolNode {
    private EmbeddedBidder bidder;
    private StreamChain chain;
    private Connection bidderConnection;

    @BeforeEach
    void startStream() {
        chain = new StreamChain(1, log, WitnessPolicy.NONE);
        bidder = new EmbeddedBidder(this, config, clock, new IndexMatcher(1), (_, _) -> {});
        bidder.startStream(1, 1);
        bidder.deliverMessages();
        assertThat(bidder.isInStep(chain)).isTrue();
    }

    @Test
    void isNotInStepFromTheRequestOfASwitchUntilItsAnswer() {
        chain.addSuccessor(new OfferStream(2, log, StreamWitnesses.createEmpty()));
        chain.switching = true;
        bidderConnection.send(new StreamSwitch(2));
        assertThat(bidder.isInStep(chain)).isFalse();

        bidder.deliverMessages();

        assertThat(chain.current.id).isEqualTo(2);
        assertThat(bidder.isInStep(chain)).isTrue();
    }

    @Test
    void isNotInStepWhileItHasAnOfferThatTheCellLacks() {
        var offers = new EncodedOffers(1);
        int endOffset = offers.addOffer("request", "1", new Candidate(WINNER, 1, 0, PRICE, ""));
        bidder.retainOffer(offers.getRange(0, endOffset), clock.getEpochMillis());
        assertThat(bidder.isInStep(chain)).isFalse();

        chain.current.unreported.skipOffers(1);

        assertThat(bidder.isInStep(chain)).isTrue();
    }

    @Test
    void isNotInStepWithAStreamThatItHasEnded() {
        bidderConnection.close();
        bidder.deliverMessages();
        assertThat(bidder.isInStep(chain)).isFalse();

        bidder.startStream(1, 2);

        assertThat(bidder.isInStep(chain)).isFalse();
        assertThat(bidder.isInStep(new StreamChain(2, log, WitnessPolicy.NONE))).isTrue();
    }

    @Override
    public void onMessage(Connection connection, Message message) {
        bidderConnection = connection;
        if (message instanceof StreamSwitched switched) {
            assertThat(chain.trySwitch(switched)).isTrue();
        }
    }

    @Override
    public void onClosed(Connection connection) {}

    @Override
    public long poll() {
        return Long.MAX_VALUE;
    }
}
