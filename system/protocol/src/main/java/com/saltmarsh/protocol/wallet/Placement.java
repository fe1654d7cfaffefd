package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.message.BidderMessage.LeaveRequest;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * One round of assigning bidders to cells. In order of priority: a bidder can reach its gateway, no cell is empty, a
 * bidder does not fail together with its gateway, cells have equal sizes, and a cell's bidders are on three hosts,
 * or on one more than a stream has witnesses. With fewer, a restart of one host leaves the cell with no alternative to a slow one. Each further host makes it more
 * likely that a partition takes a gateway together with one of its bidders. See journal/routing.md.
 */
final class Placement {
    private static final int UNREACHABLE_RANK = 3;
    private static final int MIN_HOSTS_PER_CELL = 3;

    /** A swap takes one bidder out of each cell for a moment. */
    private static final int MIN_SWAP_CELL_SIZE = 2;
    /** A swap must raise the sum of all {@link Group#scoreHostCount} values by this much. */
    private static final int MIN_SWAP_GAIN = 2;
    /** Each bidder is considered for a swap once in this many rounds. */
    private static final int ROUNDS_PER_SWAP_PASS = 10;

    private static final class Group {
        final CellSession cell;
        final List<BidderSession> members = new ArrayList<>();
        private final Object2IntOpenHashMap<String> hostCounts = new Object2IntOpenHashMap<>();

        /** The most bidders that the cell should have on one host. */
        int hostLimit;

        Group(CellSession cell) {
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
            hostCounts.addTo(bidder.getNode().hostId(), 1);
        }

        void removeMember(BidderSession bidder) {
            if (members.remove(bidder)) {
                hostCounts.addTo(bidder.getNode().hostId(), -1);
            }
        }

        /** Under the limit, {@code cellSize} bidders need as many hosts as their witnesses do. */
        void setHostLimit(int cellSize) {
            int hostCount = Math.max(MIN_HOSTS_PER_CELL, cell.terms.witnesses().witnessCount() + 1);
            hostLimit = Math.max(1, Math.min((cellSize - 1) / (hostCount - 1), Math.ceilDiv(cellSize, hostCount)));
        }

        /** Scores adding a bidder to {@code count} others on its host. An excess outweighs any other gain. */
        int scoreHostCount(int count) {
            return count < hostLimit ? count : 2 * hostLimit * (hostLimit - count - 1);
        }

        long countSettled() {
            return members.stream().filter(BidderSession::isSettled).count();
        }

        int rankRisk(BidderSession bidder) {
            return bidder.status.unreachableLeaseId() == cell.leaseId
                    ? UNREACHABLE_RANK
                    : bidder.getNode().rankSharedFailure(cell.terms.gateway());
        }

        boolean allowsSwap() {
            return size() >= MIN_SWAP_CELL_SIZE && countSettled() == size();
        }
    }

    private final Map<Long, Group> groups = new LinkedHashMap<>();
    private final List<BidderSession> bidders;

    Placement(List<CellSession> cells, List<BidderSession> bidders) {
        this.bidders = bidders;
        cells.forEach(cell -> groups.put(cell.leaseId, new Group(cell)));
        for (BidderSession bidder : bidders) {
            Group group = groups.get(bidder.leaseId);
            if (group != null && (bidder.moving || !bidder.needsAssignment())) {
                group.addMember(bidder);
            }
        }
        groups.values().forEach(group -> group.setHostLimit(Math.max(group.size(), bidders.size() / cells.size())));
    }

    /** Chooses the cell of a bidder that has no stream. */
    CellSession placeBidder(BidderSession bidder) {
        Group group = bidder.moving ? groups.get(bidder.leaseId) : null;
        if (group == null) {
            group = Collections.min(
                    groups.values(),
                    Comparator.<Group>comparingInt(candidate -> candidate.rankRisk(bidder))
                            .thenComparingInt(Group::size)
                            .thenComparingInt(candidate -> -candidate.scoreHostCount(candidate.countOnHost(bidder))));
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
                if (source.size() < target.size() + 2) {
                    break;
                }
                moveBestMember(source, target);
            }
        }
        Map<String, List<BidderSession>> byHost = bidders.stream()
                .collect(Collectors.groupingBy(bidder -> bidder.getNode().hostId()));
        for (int index = Math.floorMod(round, ROUNDS_PER_SWAP_PASS);
                index < bidders.size();
                index += ROUNDS_PER_SWAP_PASS) {
            BidderSession bidder = bidders.get(index);
            swapBidder(bidder, byHost.getOrDefault(bidder.getNode().hostId(), List.of()));
        }
    }

    private void moveBestMember(Group source, Group target) {
        if (source.countSettled() < 2) {
            return;
        }
        source.members.stream()
                .filter(member -> member.isSettled()
                        && target.rankRisk(member) < UNREACHABLE_RANK
                        && (target.size() == 0 || target.rankRisk(member) <= source.rankRisk(member)))
                .min(Comparator.comparingInt(target::rankRisk)
                        .thenComparingInt(member -> -computeHostGain(member, source, target)))
                .ifPresent(member -> moveMember(member, source, target));
    }

    /** Each swap raises the sum of the scores, so swapping terminates. */
    private void swapBidder(BidderSession bidder, List<BidderSession> sameHostBidders) {
        Group source = groups.get(bidder.leaseId);
        if (source == null || !bidder.isSettled() || !source.allowsSwap()) {
            return;
        }
        int bestGain = MIN_SWAP_GAIN - 1;
        Runnable bestSwap = () -> {};
        List<Group> targets = source.countOnHost(bidder) > source.hostLimit
                ? List.copyOf(groups.values())
                : sameHostBidders.stream()
                        .map(other -> groups.get(other.leaseId))
                        .filter(Objects::nonNull)
                        .distinct()
                        .toList();
        for (Group target : targets) {
            if (target.equals(source)
                    || computeHostGain(bidder, source, target) <= 0
                    || !target.allowsSwap()
                    || target.rankRisk(bidder) > source.rankRisk(bidder)) {
                continue;
            }
            for (BidderSession other : target.members) {
                int gain = computeHostGain(bidder, source, target) + computeHostGain(other, target, source);
                if (gain > bestGain
                        && !other.getNode().hostId().equals(bidder.getNode().hostId())
                        && source.rankRisk(other) <= target.rankRisk(other)) {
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

    private int computeHostGain(BidderSession member, Group from, Group to) {
        return to.scoreHostCount(to.countOnHost(member)) - from.scoreHostCount(from.countOnHost(member) - 1);
    }

    private static void moveMember(BidderSession member, Group from, Group to) {
        from.removeMember(member);
        to.addMember(member);
        member.leaseId = to.cell.leaseId;
        member.moving = true;
        member.send(new LeaveRequest(member.status.activeStreamId()));
    }
}
