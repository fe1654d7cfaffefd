package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.message.BidderMessage.LeaveRequest;
import com.saltmarsh.protocol.model.NodeInfo;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One round of assigning bidders to cells. In order of priority: a bidder can reach its gateway, no cell is empty, a
 * cell has a bidder outside its gateway's zone, a bidder has a witness, it is not on its gateway's host, cells have equal sizes, a cell's
 * bidders are on three hosts, or on one more than a stream has witnesses, and as many of those as a stream has witnesses
 * are outside the gateway's zone. With fewer hosts, a restart of one leaves the cell with no alternative to a slow one.
 * Each further host makes it more likely that a partition takes a gateway together with one of its bidders. See
 * journal/routing.md.
 */
final class Placement {
    private static final int SAME_ZONE_RANK = 1;
    private static final int UNREACHABLE_RANK = 3;
    private static final int MIN_HOSTS_PER_CELL = 3;

    /** A swap takes one bidder out of each cell for a moment. */
    private static final int MIN_SWAP_CELL_SIZE = 2;
    /** A swap must raise the sum of all cells' scores by this much. */
    private static final int MIN_SWAP_GAIN = 2;
    /** Each bidder is considered for a swap once in this many rounds. */
    private static final int ROUNDS_PER_SWAP_PASS = 10;

    // Each of these outweighs the ones below it, and the gain from a bidder's neighbors on its host.
    private static final long FIRST_REMOTE_HOST_SCORE = 1L << 48;
    private static final long EXCESS_BIDDER_PENALTY = 1L << 28;
    private static final long FURTHER_REMOTE_HOST_SCORE = 1L << 20;

    private static final class Group {
        final CellSession cell;
        private final Function<BidderSession, NodeInfo> hostNodes;
        final List<BidderSession> members = new ArrayList<>();
        private final Object2IntOpenHashMap<String> hostCounts = new Object2IntOpenHashMap<>();

        /** The most bidders that the cell should have on one host. */
        int hostLimit;
        /** The number of hosts outside the gateway's zone that have a member. */
        private int remoteHostCount;

        Group(CellSession cell, Function<BidderSession, NodeInfo> hostNodes) {
            this.hostNodes = hostNodes;
            this.cell = cell;
        }

        int size() {
            return members.size();
        }

        int countOnHost(BidderSession bidder) {
            return hostCounts.getInt(bidder.getNode().hostId());
        }

        void addMember(BidderSession bidder) {
            members.add(bidder);
            remoteHostCount += isRemote(bidder) && countOnHost(bidder) == 0 ? 1 : 0;
            hostCounts.addTo(bidder.getNode().hostId(), 1);
        }

        void removeMember(BidderSession bidder) {
            if (members.remove(bidder)) {
                remoteHostCount = countRemoteHostsWithout(bidder);
                hostCounts.addTo(bidder.getNode().hostId(), -1);
            }
        }

        /** Under the limit, {@code cellSize} bidders need as many hosts as their witnesses do. */
        void setHostLimit(int cellSize) {
            int hostCount = Math.max(MIN_HOSTS_PER_CELL, cell.terms.witnesses().witnessCount() + 1);
            hostLimit = Math.max(1, Math.min((cellSize - 1) / (hostCount - 1), Math.ceilDiv(cellSize, hostCount)));
        }

        /** Scores adding a bidder to {@code count} others on its host. */
        private long scoreHostCount(int count) {
            return count < hostLimit ? count : EXCESS_BIDDER_PENALTY * (hostLimit - count - 1);
        }

        /** Scores adding a remote host to {@code count} others. */
        private long scoreRemoteHostCount(int count) {
            if (count == 0) {
                return FIRST_REMOTE_HOST_SCORE;
            }
            return count < cell.terms.witnesses().witnessCount() ? FURTHER_REMOTE_HOST_SCORE : 0;
        }

        private long scoreBidder(BidderSession bidder, int neighborCount, int otherRemoteHostCount) {
            return scoreHostCount(neighborCount)
                    + (neighborCount == 0 && isRemote(bidder) ? scoreRemoteHostCount(otherRemoteHostCount) : 0);
        }

        long scoreAddition(BidderSession bidder) {
            return scoreBidder(bidder, countOnHost(bidder), remoteHostCount);
        }

        long scoreRemoval(BidderSession member) {
            return -scoreBidder(member, countOnHost(member) - 1, countRemoteHostsWithout(member));
        }

        /** {@code member} and {@code bidder} must be on different hosts. */
        long scoreReplacement(BidderSession member, BidderSession bidder) {
            return scoreRemoval(member) + scoreBidder(bidder, countOnHost(bidder), countRemoteHostsWithout(member));
        }

        private int countRemoteHostsWithout(BidderSession member) {
            return remoteHostCount - (isRemote(member) && countOnHost(member) == 1 ? 1 : 0);
        }

        /** Returns how many fewer members lack any witness once {@code bidder} replaces {@code member}. */
        long countNewlyWitnessed(BidderSession member, BidderSession bidder) {
            List<BidderSession> swapped = new ArrayList<>(members);
            Collections.replaceAll(swapped, member, bidder);
            return countUnwitnessed(members) - countUnwitnessed(swapped);
        }

        /** A witness is on neither its bidder's host nor the gateway's. */
        private long countUnwitnessed(List<BidderSession> cellBidders) {
            List<String> witnessHostIds = cellBidders.stream()
                    .map(bidder -> bidder.getNode().hostId())
                    .filter(hostId -> !hostId.equals(cell.terms.gateway().hostId()))
                    .distinct()
                    .toList();
            return cellBidders.stream()
                    .filter(bidder ->
                            witnessHostIds.stream().allMatch(bidder.getNode().hostId()::equals))
                    .count();
        }

        private boolean hasZone() {
            return !cell.terms.gateway().zone().isEmpty();
        }

        private boolean isRemote(BidderSession bidder) {
            return hasZone() && hostNodes.apply(bidder).rankSharedFailure(cell.terms.gateway()) == 0;
        }

        /** Such a cell allows no swap, so only a move gives it a remote bidder. */
        boolean hasOnlyOneLocalBidder() {
            return hasZone() && size() == 1 && remoteHostCount == 0;
        }

        boolean lacksRemoteHosts() {
            return hasZone() && scoreRemoteHostCount(remoteHostCount) > 0;
        }

        long countSettled() {
            return members.stream().filter(BidderSession::isSettled).count();
        }

        int rankRisk(BidderSession bidder) {
            int failureIndex = bidder.status.unreachableLeaseIds().indexOf(cell.leaseId);
            if (failureIndex >= 0) {
                return UNREACHABLE_RANK + failureIndex;
            }
            int rank = bidder.getNode().rankSharedFailure(cell.terms.gateway());
            // The zone outranks the size only for a cell's first bidder, which no swap can replace while it is alone.
            return rank == SAME_ZONE_RANK && size() > 0 ? 0 : rank;
        }

        boolean allowsSwap() {
            return size() >= MIN_SWAP_CELL_SIZE && countSettled() == size();
        }
    }

    private final Map<Long, Group> groups = new LinkedHashMap<>();
    private final List<BidderSession> bidders;
    private final Map<String, NodeInfo> nodesByHost = new HashMap<>();

    Placement(List<CellSession> cells, List<BidderSession> bidders) {
        this.bidders = bidders;
        bidders.forEach(bidder -> nodesByHost.putIfAbsent(bidder.getNode().hostId(), bidder.getNode()));
        cells.forEach(cell -> groups.put(cell.leaseId, new Group(cell, this::getHostNode)));
        for (BidderSession bidder : bidders) {
            Group group = groups.get(bidder.leaseId);
            if (group != null && (bidder.moving || !bidder.needsAssignment())) {
                group.addMember(bidder);
            }
        }
        groups.values().forEach(group -> group.setHostLimit(Math.max(group.size(), bidders.size() / cells.size())));
    }

    /** Returns one node for all bidders of a host, so that scores stay consistent if those state different zones. */
    private NodeInfo getHostNode(BidderSession bidder) {
        return Objects.requireNonNull(nodesByHost.get(bidder.getNode().hostId()));
    }

    /** Chooses the cell of a bidder that has no stream. */
    CellSession placeBidder(BidderSession bidder) {
        Group group = bidder.moving ? groups.get(bidder.leaseId) : null;
        if (group == null) {
            group = Collections.min(
                    groups.values(),
                    Comparator.<Group>comparingInt(candidate -> candidate.rankRisk(bidder))
                            .thenComparingInt(Group::size)
                            .thenComparingLong(candidate -> -candidate.scoreAddition(bidder)));
            group.addMember(bidder);
        }
        bidder.leaseId = group.cell.leaseId;
        bidder.moving = false;
        return group.cell;
    }

    /** Asks bidders to move. Successive values of {@code round} try a swap for each bidder in turn. */
    void rebalanceCells(int round) {
        List<Group> bySize = new ArrayList<>(groups.values());
        bySize.sort(Comparator.comparingInt(Group::size));
        for (Group target : bySize) {
            for (Group source : bySize.reversed()) {
                if (source.size() < target.size() + (target.hasOnlyOneLocalBidder() ? 1 : 2)) {
                    break;
                }
                moveBestMember(source, target);
            }
        }
        Map<String, List<BidderSession>> byHost = bidders.stream()
                .collect(Collectors.groupingBy(bidder -> bidder.getNode().hostId()));
        List<Group> cellsLackingRemoteHosts =
                bySize.stream().filter(Group::lacksRemoteHosts).toList();
        for (int index = Math.floorMod(round, ROUNDS_PER_SWAP_PASS);
                index < bidders.size();
                index += ROUNDS_PER_SWAP_PASS) {
            BidderSession bidder = bidders.get(index);
            swapBidder(bidder, byHost.getOrDefault(bidder.getNode().hostId(), List.of()), cellsLackingRemoteHosts);
        }
    }

    private void moveBestMember(Group source, Group target) {
        if (source.countSettled() < 2) {
            return;
        }
        source.members.stream()
                .filter(member -> member.isSettled()
                        && target.rankRisk(member) < UNREACHABLE_RANK
                        && (source.size() > target.size() + 1
                                || addsFirstRemoteHost(computeHostGain(member, source, target)))
                        && (target.size() == 0
                                || isRiskAcceptable(
                                        member,
                                        source,
                                        target,
                                        addsFirstRemoteHost(computeHostGain(member, source, target)))))
                .min(Comparator.comparingInt(target::rankRisk)
                        .thenComparingLong(member -> -computeHostGain(member, source, target)))
                .ifPresent(member -> moveMember(member, source, target));
    }

    /** Each swap raises the sum of the scores, so swapping terminates. */
    private void swapBidder(
            BidderSession bidder, List<BidderSession> sameHostBidders, List<Group> cellsLackingRemoteHosts) {
        Group source = groups.get(bidder.leaseId);
        if (source == null || !bidder.isSettled() || !source.allowsSwap()) {
            return;
        }
        long bestGain = MIN_SWAP_GAIN - 1;
        Runnable bestSwap = () -> {};
        List<Group> targets = source.countOnHost(bidder) > source.hostLimit
                ? List.copyOf(groups.values())
                : Stream.concat(
                                sameHostBidders.stream().map(other -> groups.get(other.leaseId)),
                                cellsLackingRemoteHosts.stream())
                        .filter(Objects::nonNull)
                        .distinct()
                        .toList();
        for (Group target : targets) {
            if (target.equals(source) || computeHostGain(bidder, source, target) <= 0 || !target.allowsSwap()) {
                continue;
            }
            for (BidderSession other : target.members) {
                long gain = source.scoreReplacement(bidder, other) + target.scoreReplacement(other, bidder);
                if (gain > bestGain
                        && !other.getNode().hostId().equals(bidder.getNode().hostId())
                        && isSwapAcceptable(bidder, source, other, target, gain)) {
                    bestGain = gain;
                    bestSwap = () -> {
                        moveMember(bidder, source, target);
                        moveMember(other, target, source);
                    };
                }
            }
        }
        bestSwap.run();
    }

    private static boolean isSwapAcceptable(
            BidderSession bidder, Group source, BidderSession other, Group target, long gain) {
        boolean mayShareHost = addsFirstRemoteHost(gain)
                || source.countNewlyWitnessed(bidder, other) + target.countNewlyWitnessed(other, bidder) > 0;
        return isRiskAcceptable(bidder, source, target, mayShareHost)
                && isRiskAcceptable(other, target, source, mayShareHost);
    }

    private static boolean isRiskAcceptable(BidderSession member, Group from, Group to, boolean mayShareHost) {
        return to.rankRisk(member) <= from.rankRisk(member) || (to.rankRisk(member) < UNREACHABLE_RANK && mayShareHost);
    }

    private static boolean addsFirstRemoteHost(long gain) {
        return gain > FIRST_REMOTE_HOST_SCORE / 2;
    }

    private long computeHostGain(BidderSession member, Group from, Group to) {
        return to.scoreAddition(member) + from.scoreRemoval(member);
    }

    private static void moveMember(BidderSession member, Group from, Group to) {
        from.removeMember(member);
        to.addMember(member);
        member.leaseId = to.cell.leaseId;
        member.moving = true;
        member.send(new LeaveRequest(member.status.activeStreamId()));
    }
}
