package com.saltmarsh.simulator.fault;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AdminCommand.PutCampaigns;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.simulator.cluster.CheckFailure;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Makes admin calls whose proposals are delayed and duplicated, and checks that no edit overwrites a later one. */
final class AdminCaller implements ClusterObserver {
    private static final long MAX_DELAY_NANOS = 3_000_000_000L;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Map<String, Long> lastAppliedCalls = new HashMap<>();
    private long callCount;

    AdminCaller(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.getScheduler().getRandom();
    }

    /** The import id of the command is the number of the call. */
    void putCampaign(Campaign campaign) {
        List<CampaignChange> changes = List.of(CampaignChange.of(campaign, CampaignChange.ANY_VERSION));
        proposeCommand(new PutCampaigns(
                ++callCount, 0, changes, "simulator", cluster.getScheduler().getEpochMillis()));
    }

    void proposeCommand(AdminCommand command) {
        var write =
                new AdminCommand.Conditional(cluster.getLedger().getWriteOrder().getWriteCount(), command);
        for (int copyCount = random.nextInt(4) == 0 ? 2 : 1; copyCount > 0; copyCount--) {
            long delayNanos = random.nextInt(3) == 0 ? random.nextLong(MAX_DELAY_NANOS) : 0;
            cluster.getScheduler()
                    .scheduleAfter(delayNanos, () -> cluster.getConsensus().proposeCommand(write));
        }
    }

    @Override
    public void onCommit(Command command, CommandResult result) {
        if (command instanceof PutCampaigns put
                && put.importId() != 0
                && result instanceof CommandResult.CampaignsPut) {
            String campaignId = put.changes().getFirst().definition().id();
            Long lastCall = lastAppliedCalls.put(campaignId, put.importId());
            if (lastCall != null && lastCall >= put.importId()) {
                throw new CheckFailure(
                        "edit order: call=%d overwrote the acknowledged call=%d of campaign %s",
                        put.importId(), lastCall, campaignId);
            }
        }
    }
}
