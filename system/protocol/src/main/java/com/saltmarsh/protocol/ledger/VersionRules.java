package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.CommandResult.Reason;
import com.saltmarsh.protocol.ledger.CommandResult.Refused;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.wire.ClusterVersion;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The active cluster version, in which the ledger is stored. Every replica, gateway and stream's bidder that the ledger
 * names supports it, so none of the nodes that can hold money or receipts is ever excluded by an activation.
 */
public final class VersionRules {
    private static final int MAX_LISTED_NAMES = 20;

    /** The latest activation; 0 in a cluster from before cluster versions. The rules use no constant of the build, so every release replays them alike. */
    private int activeVersion;

    VersionRules(int activeVersion) {
        this.activeVersion = activeVersion;
    }

    /** A version that this release no longer supports can only be opened after a stop of every node, and is then replaced. */
    static int selectVersionInUse(int activeVersion) {
        return Math.max(activeVersion, ClusterVersion.SUPPORTED.oldest());
    }

    int getActiveVersion() {
        return activeVersion;
    }

    /** Returns the nodes whose versions an activation checks. A name repeats if an earlier process still has a lease or stream. */
    public static List<NodeInfo> listRequiredNodes(LedgerView ledger) {
        Stream<NodeInfo> leaseHolders = ledger.getLeaseTable().getLeases().stream()
                .flatMap(lease -> Stream.concat(
                        Stream.of(lease.getTerms().gateway()),
                        lease.getStreams().stream()
                                .flatMap(stream -> Stream.concat(
                                        Stream.of(stream.getBidder()), stream.getWitnesses().listAwaited().stream()))));
        return Stream.concat(ledger.getNodes().stream(), leaseHolders)
                .distinct()
                .toList();
    }

    CommandResult activateVersion(LedgerView ledger, int version) {
        if (version <= activeVersion) {
            return new CommandResult.Applied();
        }
        List<String> outdatedNames = listRequiredNodes(ledger).stream()
                .filter(node -> node.newestVersion() < version)
                .map(NodeInfo::name)
                .distinct()
                .sorted()
                .toList();
        if (!outdatedNames.isEmpty()) {
            return new Refused(
                    Reason.WRONG_STATE,
                    "cluster version %d is not supported by nodeCount=%d, such as %s; start each with the new release, or remove it"
                            .formatted(
                                    version,
                                    outdatedNames.size(),
                                    outdatedNames.stream()
                                            .limit(MAX_LISTED_NAMES)
                                            .toList()));
        }
        activeVersion = version;
        return new CommandResult.Applied();
    }

    /** Refuses a node that was rolled back just before the activation, and whose entry follows it in the log. */
    @Nullable
    Refused checkCommand(Command command) {
        return switch (command) {
            case AdminCommand.RegisterNode register -> checkNode(register.node());
            case LeaderCommand.OpenLease open -> checkNode(open.terms().gateway());
            case LeaderCommand.OpenStream open -> checkNode(open.bidder());
            default -> null;
        };
    }

    private @Nullable Refused checkNode(NodeInfo node) {
        return node.newestVersion() >= activeVersion
                ? null
                : new Refused(
                        Reason.WRONG_STATE,
                        "node %s supports cluster versions up to %d, but version %d is active"
                                .formatted(node.name(), node.newestVersion(), activeVersion));
    }
}
