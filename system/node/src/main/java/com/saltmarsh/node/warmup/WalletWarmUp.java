package com.saltmarsh.node.warmup;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.node.SystemClock;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AdminCommand.PutCampaigns;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandCodec;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.CommandResult.Opened;
import com.saltmarsh.protocol.ledger.LeaderCommand.OpenLease;
import com.saltmarsh.protocol.ledger.LeaderCommand.OpenStream;
import com.saltmarsh.protocol.message.BidderMessage.BidderPhase;
import com.saltmarsh.protocol.message.BidderMessage.BidderStatus;
import com.saltmarsh.protocol.message.CellMessage.CellHello;
import com.saltmarsh.protocol.message.CellMessage.CellPhase;
import com.saltmarsh.protocol.message.CellMessage.CellProgress;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantReply;
import com.saltmarsh.protocol.message.CellMessage.GrantRequest;
import com.saltmarsh.protocol.message.CellMessage.LateGrantShare;
import com.saltmarsh.protocol.message.CellMessage.PendingBatch;
import com.saltmarsh.protocol.message.CellMessage.StreamRange;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.MessageCodec;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.wallet.WalletReplica;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Acts as a gateway that requests on-demand grants from a temporary wallet leader, with no sockets or disk. Linking
 * that path's lambdas and reflective codecs takes longer than a bid's deadline, and any replica can become the leader.
 * See journal/on-demand-grants.md.
 */
public final class WalletWarmUp implements Connection {
    private static final Logger LOG = LoggerFactory.getLogger(WalletWarmUp.class);

    /** The JVM generates code again at a method handle's 128th call, and compiles a method at about its 200th. */
    static final int GRANT_COUNT = 300;

    private static final int CANDIDATE_COUNT = 16;
    private static final long TERM = 1;
    private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Queue<Command> uncommittedCommands = new ArrayDeque<>();
    private final WalletReplica replica = new WalletReplica(
            WarmUpCluster.TIMEOUTS, new SystemClock(), (_, command) -> uncommittedCommands.add(command), (_, _) -> {});
    private long lastIndex;
    private int receivedGrantCount;

    public static void warmWallet() {
        long startNanos = System.nanoTime();
        int grantCount = new WalletWarmUp().requestGrants();
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        LOG.info("Warmed up with grantCount={} in {} ms", grantCount, elapsedMillis);
    }

    /** Exhausts {@link #GRANT_COUNT} campaigns with one grant each, and returns the number of grants received. */
    int requestGrants() {
        var terms = new LeaseTerms(
                WarmUpCluster.createIdentity(Role.GATEWAY, WarmUpCluster.ANY_LOOPBACK_PORT),
                Durability.QUORUM,
                GrantMode.MEMORY);
        long leaseId = ((Opened) applyCommand(new OpenLease(terms, 0))).id();
        NodeInfo bidder = WarmUpCluster.createIdentity(Role.BIDDER, WarmUpCluster.ANY_LOOPBACK_PORT);
        long streamId = ((Opened) applyCommand(new OpenStream(leaseId, bidder))).id();
        replica.onLeaderStart(TERM);
        deliverMessage(new CellHello(TERM, terms, leaseId));
        for (int index = 0; index < GRANT_COUNT; index++) {
            deliverMessage(new BidderStatus(bidder, BidderPhase.READY, streamId, streamId, List.of(), List.of()));
            exhaustCampaign(leaseId, streamId, index);
        }
        return receivedGrantCount;
    }

    @Override
    public void send(Message message) {
        if (copyThroughCodec(message) instanceof GrantReply reply) {
            receivedGrantCount += reply.grants().size();
        }
    }

    @Override
    public void close() {}

    /** {@code index} is both the new campaign's index and the sequence number of its only offer. */
    private void exhaustCampaign(long leaseId, long streamId, int index) {
        Campaign campaign = WarmUpTraffic.createBannerCampaign(Integer.toString(index), Targeting.ANY);
        long priceMicros = campaign.bidPriceMicros();
        var change = CampaignChange.of(campaign.withBudgetMicros(priceMicros), CampaignChange.ANY_VERSION);
        applyCommand(new PutCampaigns(0, 0, List.of(change), "warm-up", 0));

        var price = new Amounts();
        price.add(index, priceMicros);
        var candidates = new Amounts();
        for (int campaignIndex = Math.max(0, index + 1 - CANDIDATE_COUNT); campaignIndex <= index; campaignIndex++) {
            candidates.add(campaignIndex, priceMicros);
        }
        // The wallet refuses the exhausted candidates, and all of the second request.
        deliverMessage(new GrantBatch(
                leaseId,
                TIMEOUT_NANOS,
                List.of(
                        new GrantRequest(streamId, index, candidates, TIMEOUT_NANOS),
                        new GrantRequest(streamId, index + 1, candidates))));
        deliverMessage(
                new PendingBatch(leaseId, index, List.of(new Receipt(streamId, index, index, priceMicros, 0, "", ""))));

        var empty = new Amounts();
        var range = new StreamRange(streamId, index, index + 1, empty, price, List.of(), false);
        var progress = new CellProgress(index + 1, 0, 0, 0, 0, 0, 0);
        if (index % 2 == 1) {
            deliverMessage(new LateGrantShare(1));
        }
        List<Grant> cancellations =
                index % 2 == 1 ? List.of(Grant.createCancellation(streamId, index, index)) : List.of();
        deliverMessage(new CellReport(
                leaseId, progress, CellPhase.SERVING, List.of(range), empty, empty, price, TERM, cancellations));
    }

    private void deliverMessage(Message message) {
        replica.onMessage(this, copyThroughCodec(message));
        replica.poll();
        while (!uncommittedCommands.isEmpty()) {
            applyCommand(uncommittedCommands.remove());
        }
    }

    private CommandResult applyCommand(Command command) {
        return replica.applyCommand(
                ++lastIndex, TERM, CommandCodec.INSTANCE.decode(CommandCodec.INSTANCE.encode(command)));
    }

    private static Message copyThroughCodec(Message message) {
        return MessageCodec.INSTANCE.decode(MessageCodec.INSTANCE.encode(message));
    }
}
