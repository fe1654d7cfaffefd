package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.message.AuctionReply;
import com.saltmarsh.protocol.message.StreamMessage.ReplyBatch;
import com.saltmarsh.protocol.model.NoBidReason;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CellAdmissionTest extends PipelineFixture {
    @ParameterizedTest
    @CsvSource({"10, 800, 950", "300, 25, 32"})
    void burstIsAdmittedAsFarAsTheMeasuredServiceTimeFitsTheDeadline(int serviceMicros, int minCount, int maxCount) {
        measureServiceTime(serviceMicros);

        for (int index = 0; index < 2000; index++) {
            sendRequest(Duration.ZERO);
        }

        assertThat(answers).containsOnly("overload");
        assertThat(pipeline.getInFlightCount()).isBetween(minCount, maxCount);
    }

    @Test
    void oldRequestIsAdmittedAfterAStallAndRefusedWhileTheWaitPersists() {
        sendRequest(Duration.ofMillis(6));
        assertThat(answers).isEmpty();
        answerBatch(0);

        for (int tickCount = 0; tickCount < 10; tickCount++) {
            sendRequest(Duration.ofMillis(9));
            admission.onTick();
        }
        answers.clear();
        sendRequest(Duration.ofMillis(6));
        sendRequest(Duration.ofMillis(1));

        assertThat(answers).containsExactly("overload");
        assertThat(pipeline.getInFlightCount()).isEqualTo(1);
    }

    private void measureServiceTime(int serviceMicros) {
        sendRequest(Duration.ZERO);
        answerBatch(serviceMicros);
        answers.clear();
    }

    private void answerBatch(int serviceMicros) {
        advanceMillis(0);
        clock.advanceTime(Duration.ofNanos(1000L * serviceMicros));
        List<AuctionReply> replies = Collections.nCopies(1, new AuctionReply.NoOffer(NoBidReason.NO_MATCH));
        pipeline.onReplies(stream, new ReplyBatch(0, 0, 1000L * serviceMicros, replies));
    }

    private void sendRequest(Duration age) {
        pipeline.onRequest(new byte[0], clock.getNanos() - age.toNanos(), this);
    }
}
