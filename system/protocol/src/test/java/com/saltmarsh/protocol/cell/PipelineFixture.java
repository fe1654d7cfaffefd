package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.message.AuctionReply.Offers;
import com.saltmarsh.protocol.message.CellMessage.CellPhase;
import com.saltmarsh.protocol.message.CellMessage.ReportReply;
import com.saltmarsh.protocol.message.StreamMessage.ReplyBatch;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.CopyFloor;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LedgerTime;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.StandingCredits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** A request pipeline with a valid lease, which records its answers. */
abstract class PipelineFixture extends CellFixture implements Caller {
    final List<String> answers = new ArrayList<>();
    final List<BidderStream> streams = new ArrayList<>();
    CellAdmission admission;
    RequestPipeline pipeline;
    int tmaxMillis;

    @BeforeEach
    void createPipeline() {
        log.onSynced(logPosition);
        reporter.sendReportIfDue(CellPhase.SERVING, 0, clock.getNanos(), clock.getNanos());
        reporter.tryAcceptReply(new ReportReply(
                1,
                1,
                LeaseState.OPEN,
                0,
                new LedgerTime(0, clock.getEpochMillis()),
                0,
                new Amounts(),
                StandingCredits.NONE,
                new Amounts(),
                List.of(),
                List.of(),
                List.of(),
                1,
                0,
                CopyFloor.ONE_HOST,
                CopyFloor.ONE_HOST,
                ""));
        stream.state = BidderStream.State.READY;
        streams.add(stream);
        var tuning = GatewayTuning.create(DEADLINE_NANOS);
        var router = new StreamRouter(streams, tuning, log, () -> 0, clock.getNanos());
        admission = new CellAdmission(tuning, router);
        pipeline = new RequestPipeline(
                DEADLINE_NANOS,
                clock,
                router,
                admission,
                funder,
                grants,
                new ReceiptRecorder(1, config, clock, link, log, selector),
                reporter,
                log);
    }

    @Override
    public void sendBids(String requestId, List<Bid> bids) {
        answers.add("bid " + bids.getFirst().receipt().campaignIndex());
    }

    @Override
    public void sendNoBid(NoBidReason reason) {
        answers.add(reason.getHeaderValue());
    }

    @Override
    public void sendRejection(String error) {
        answers.add(error);
    }

    void receiveOffer() {
        pipeline.onRequest(new byte[0], clock.getNanos(), this);
        stream.sendBatch(clock.getNanos());
        pipeline.onReplies(
                stream, new ReplyBatch(0, 0, 0, List.of(new Offers("request", tmaxMillis, List.of(createOffer())))));
    }

    void finishSync() {
        log.onSynced(logPosition);
        pipeline.onLogSynced();
        advanceMillis(0);
    }

    void receiveGrant(int campaignIndex) {
        pipeline.onGrantReply(createGrantReply(0, campaignIndex));
        advanceMillis(0);
    }

    void advanceMillis(int millis) {
        clock.advanceTime(Duration.ofMillis(millis));
        pipeline.runTimers();
        pipeline.sendResponses();
    }
}
