package com.saltmarsh.simulator.fault;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.AddToken;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AdminCommand.PutCampaigns;
import com.saltmarsh.protocol.ledger.AdminCommand.RemoveNode;
import com.saltmarsh.protocol.ledger.AdminCommand.RevokeToken;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.TokenTable;
import com.saltmarsh.simulator.cluster.CheckFailure;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** Makes admin calls whose proposals are delayed and duplicated, and checks that none overwrites a later one. */
final class AdminCaller implements ClusterObserver {
    private static final long MAX_DELAY_NANOS = 3_000_000_000L;

    private static final String TOKEN_NAME = "operator";

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Map<String, Long> lastAppliedCalls = new HashMap<>();
    /** Several calls can send equal commands, so a commit counts for every call that has sent its command by then. */
    private final Map<AdminCommand, Long> revocationCalls = new HashMap<>();

    private long lastRevocationCall;
    private long callCount;

    AdminCaller(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.getScheduler().getRandom();
    }

    /** The import id of the command is the number of the call. */
    void putCampaign(Campaign campaign) {
        List<CampaignChange> changes = List.of(CampaignChange.of(campaign, 0)
                .withExpectedVersion(cluster.getLedger().getCampaigns().getWriteVersion(campaign.id())));
        proposeCommand(new PutCampaigns(
                ++callCount, 0, changes, "simulator", cluster.getScheduler().getEpochMillis()));
    }

    /** Revokes the token, or adds one, whether or not it exists. A new token's digest is the number of the call. */
    void toggleToken() {
        long revocationCount = cluster.getLedger().getTokens().getRevocationCount(TOKEN_NAME);
        long call = ++callCount;
        AdminCommand command = random.nextBoolean()
                ? new AddToken(new TokenTable.Entry(Long.toString(call), TOKEN_NAME, "admin"), revocationCount)
                : new RevokeToken(TOKEN_NAME, revocationCount);
        if (command instanceof RevokeToken) {
            revocationCalls.put(command, call);
        }
        proposeCommand(command);
    }

    /** A token must not be valid once a revocation that was called after its creation has been committed. */
    private void checkRevocations() {
        for (String digest : cluster.getLedger().getTokens().listDigests(TOKEN_NAME)) {
            if (Long.parseLong(digest) < lastRevocationCall) {
                throw new CheckFailure(
                        "token order: the token of call=%s is valid after the revocation of call=%d",
                        digest, lastRevocationCall);
            }
        }
    }

    /** Like the API, removes only a gateway that has no lease at the time of the call. */
    void removeGateway(String name) {
        if (!hasLease(name)) {
            NodeInfo node = cluster.getLedger().findNode(name);
            // No gateway has the incarnation of an absent one.
            proposeCommand(new RemoveNode(name, false, node == null ? -1 : node.incarnation()));
        }
    }

    void proposeCommand(AdminCommand command) {
        for (int copyCount = random.nextInt(4) == 0 ? 2 : 1; copyCount > 0; copyCount--) {
            long delayNanos = random.nextInt(3) == 0 ? random.nextLong(MAX_DELAY_NANOS) : 0;
            cluster.getScheduler()
                    .scheduleAfter(delayNanos, () -> cluster.getConsensus().proposeCommand(command));
        }
    }

    @Override
    public void onCommit(Command command, CommandResult result) {
        if (command instanceof PutCampaigns put
                && put.importId() != 0
                && result instanceof CommandResult.CampaignsPut) {
            checkOrder("campaign " + put.changes().getFirst().definition().id(), put.importId());
        } else if (command instanceof AddToken) {
            checkRevocations();
        } else if (command instanceof RevokeToken revoke) {
            lastRevocationCall = Math.max(lastRevocationCall, Objects.requireNonNull(revocationCalls.get(revoke)));
            checkRevocations();
        } else if (command instanceof RemoveNode(String name, boolean _, long _)
                && result instanceof CommandResult.Applied
                && hasLease(name)) {
            throw new CheckFailure("node removal: gateway %s has a lease", name);
        }
    }

    private boolean hasLease(String gatewayName) {
        return cluster.getLedger().getLeaseTable().getLeases().stream()
                .anyMatch(lease -> lease.getTerms().gateway().name().equals(gatewayName));
    }

    private void checkOrder(String target, long call) {
        Long lastCall = lastAppliedCalls.put(target, call);
        if (lastCall != null && lastCall >= call) {
            throw new CheckFailure(
                    "write order: call=%d overwrote the acknowledged call=%d of %s", call, lastCall, target);
        }
    }
}
