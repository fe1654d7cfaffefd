package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.ReplicaProber;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.message.Message.LatencyProbe;
import com.saltmarsh.protocol.message.Message.ReplicaProbe;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Asks for the leadership when most gateways reach this follower and not the leader, or when most bidders do and every
 * gateway reaches this follower. Every node that reaches the leader has an open lease or stream. Each transfer therefore
 * serves more gateways, or the same gateways and more bidders, so transfers cannot form a cycle. It also asks when the
 * {@link SlowLeaderDetector} finds the leader slow.
 */
final class LeadershipRequester {
    /** Longer than an election, and shorter than the default fence timeout. */
    private static final Duration MIN_PROBE_DURATION = Duration.ofMillis(400);

    /** Lets the nodes find a new leader and open their leases and streams, before they are counted. */
    private static final Duration REQUEST_DELAY = Duration.ofMillis(500);

    private final ReplicatedLog log;
    private final Ticker ticker;
    private final SlowLeaderDetector slowLeaderDetector;

    /** By role and incarnation, the time of the last probe of each node that reaches this replica and not the leader. */
    private final Map<Role, Map<Long, Long>> probeNanos = new EnumMap<>(Role.class);

    private final Map<Connection, Long> gatewayIncarnations = new HashMap<>();
    private long followedTerm;
    private long delayStartNanos;
    private boolean hasNewProbe;

    LeadershipRequester(ReplicatedLog log, Ticker ticker) {
        this.log = log;
        this.ticker = ticker;
        this.slowLeaderDetector = new SlowLeaderDetector(ticker);
    }

    void onProbe(Connection connection, LatencyProbe probe) {
        slowLeaderDetector.onProbe(connection, probe);
    }

    void onProbe(Connection connection, ReplicaProbe probe) {
        if (probe.role() == Role.GATEWAY) {
            gatewayIncarnations.put(connection, probe.incarnation());
        }
        if (ReplicaProber.getInterval(probe.role())
                        .multipliedBy(probe.answeredCount())
                        .compareTo(MIN_PROBE_DURATION)
                >= 0) {
            getProbeNanos(probe.role()).put(probe.incarnation(), ticker.getRunningNanos());
            hasNewProbe = true;
        }
    }

    void onClosed(Connection connection) {
        gatewayIncarnations.remove(connection);
    }

    void requestLeadershipIfDue(Ledger ledger) {
        long term = log.getFollowedTerm();
        if (term != followedTerm) {
            followedTerm = term;
            delayStartNanos = ticker.getRunningNanos();
            getProbeNanos(Role.BIDDER).clear();
        }
        boolean isLeaderSlow = slowLeaderDetector.detectSlowLeader(term, ledger);
        if (!hasNewProbe && !isLeaderSlow) {
            return;
        }
        hasNewProbe = false;
        probeNanos.forEach((role, times) -> {
            Duration validity = ReplicaProber.getInterval(role).multipliedBy(2);
            times.values().removeIf(nanos -> ticker.hasElapsed(nanos, validity));
        });
        if (followedTerm != 0
                && ticker.hasElapsed(delayStartNanos, REQUEST_DELAY)
                && (isLeaderSlow || servesMoreNodes(ledger))) {
            delayStartNanos = ticker.getRunningNanos();
            log.requestLeadership(followedTerm);
        }
    }

    private boolean servesMoreNodes(Ledger ledger) {
        // During a restore no gateway gets a lease, from any leader.
        if (ledger.getPendingRestore().isPending()) {
            return false;
        }
        List<CellLease> leases = ledger.getLeaseTable().getLeases().stream()
                .filter(CellLease::isOpen)
                .toList();
        List<NodeInfo> gateways =
                leases.stream().map(lease -> lease.getTerms().gateway()).toList();
        return isMajorityProbing(Role.GATEWAY, gateways.stream())
                || (!gateways.isEmpty()
                        && Set.copyOf(gatewayIncarnations.values())
                                .containsAll(gateways.stream()
                                        .map(NodeInfo::incarnation)
                                        .toList())
                        && isMajorityProbing(
                                Role.BIDDER,
                                leases.stream()
                                        .flatMap(lease -> lease.listStandaloneStreams().stream())
                                        .map(LedgerStream::getBidder)));
    }

    private boolean isMajorityProbing(Role role, Stream<NodeInfo> servedNodes) {
        Set<Long> incarnations = getProbeNanos(role).keySet();
        return incarnations.size()
                > servedNodes
                        .filter(node -> !incarnations.contains(node.incarnation()))
                        .count();
    }

    private Map<Long, Long> getProbeNanos(Role role) {
        return probeNanos.computeIfAbsent(role, _ -> new HashMap<>());
    }
}
