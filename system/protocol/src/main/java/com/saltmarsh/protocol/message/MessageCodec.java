package com.saltmarsh.protocol.message;

import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import java.util.List;

/** The wire form of every {@link Message}. */
public final class MessageCodec {
    public static final Codec<Message> INSTANCE = Codecs.deriveUnionCodec(List.of(
            StreamMessage.AuctionBatch.class,
            StreamMessage.ReplyBatch.class,
            StreamMessage.StreamLeave.class,
            StreamMessage.StreamHello.class,
            StreamMessage.StreamReady.class,
            Message.LeaderAnnouncement.class,
            Message.CatalogRequest.class,
            Message.CatalogDelta.class,
            CellMessage.CellHello.class,
            CellMessage.LeaseOpened.class,
            CellMessage.CellReport.class,
            CellMessage.ReportReply.class,
            CellMessage.BudgetNotice.class,
            CellMessage.BackupAssignment.class,
            CellMessage.GrantBatch.class,
            CellMessage.GrantReply.class,
            CellMessage.PendingBatch.class,
            CellMessage.PendingAccepted.class,
            CellMessage.SampleRequest.class,
            CellMessage.SampleReply.class,
            CellMessage.LogRequest.class,
            CellMessage.LogReport.class,
            BidderMessage.BidderStatus.class,
            BidderMessage.StreamAssignment.class,
            BidderMessage.LeaveRequest.class,
            BidderMessage.RecoveryRequest.class,
            BidderMessage.RecoveryReport.class,
            BidderMessage.StreamRelease.class,
            Message.ReplicaList.class,
            Message.TokenList.class,
            Message.ReplicaProbe.class,
            Message.ProbeReply.class,
            Message.LatencyProbe.class,
            Message.LatencyReply.class,
            Message.PingInterval.class,
            CellMessage.LateGrantShare.class,
            StreamMessage.StreamSwitch.class,
            StreamMessage.StreamSwitched.class,
            WitnessMessage.StartCopy.class,
            WitnessMessage.ActiveWitnesses.class,
            WitnessMessage.StopCopy.class,
            WitnessMessage.CopyRequest.class,
            WitnessMessage.OfferCopy.class,
            WitnessMessage.CopyAck.class,
            WitnessMessage.WitnessRequest.class,
            WitnessMessage.WitnessReport.class,
            BidderMessage.CrashedBidders.class,
            Message.ReplicaIdentity.class,
            CellMessage.DrainRequest.class,
            CellMessage.DrainConfirmation.class,
            Message.TokenRequest.class,
            Message.TokenLease.class,
            WitnessMessage.WitnessProbe.class,
            WitnessMessage.ReachableWitnesses.class,
            Message.OutageNotice.class,
            WitnessMessage.RelayedAck.class,
            StreamMessage.StreamBlocked.class));

    private MessageCodec() {}
}
