package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.ledger.Topology;
import com.saltmarsh.protocol.message.BidderMessage.LeaveRequest;
import com.saltmarsh.protocol.model.CopyFloor;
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
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One round of assigning bidders to cells. In order of priority: a bidder can reach its gateway, its bids can meet the
 * {@link CopyFloor}, no cell is empty, a cell has a bidder outside its gateway's zone, a bidder has a witness, it is not on its
 * gateway's host, cells have equal sizes, a cell meets a floor of two zones after the loss of any other zone, a cell's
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
    private static final long SECOND_REMOTE_ZONE_SCORE = 1L << 38;
    private static final long EXCESS_BIDDER_PENALTY = 1L << 28;
    private static final long FURTHER_REMOTE_HOST_SCORE = 1L << 20;

    private static final class Group {
        final CellSession cell;
        private final CopyFloor floor;
        private final Function<BidderSession, NodeInfo> hostNodes;
        final List<BidderSession> members = new ArrayList<>();
        private final Object2IntOpenHashMap<String> hostCounts = new Object2IntOpenHashMap<>();

        /** The most bidders that the cell should have on one host. */
        int hostLimit;
        /** The number of hosts outside the gateway's zone that have a member. */
        private int remoteHostCount;

        /** The number of members in each zone but the gateway's. */
        private final Object2IntOpenHashMap<String> remoteZoneCounts = new Object2IntOpenHashMap<>();

        /** The number of members that pass {@link #meetsFloor}. */
        private int separateMemberCount;

        Group(CellSession cell, CopyFloor floor, Function<BidderSession, NodeInfo> hostNodes) {
            this.floor = floor;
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
            addFloorCounts(bidder, 1);
        }

        void removeMember(BidderSession bidder) {
            if (members.remove(bidder)) {
                remoteHostCount = countRemoteHostsWithout(bidder);
                hostCounts.addTo(bidder.getNode().hostId(), -1);
                addFloorCounts(bidder, -1);
            }
        }

        private void addFloorCounts(BidderSession bidder, int count) {
            separateMemberCount += meetsFloor(bidder) ? count : 0;
            String zone = hostNodes.apply(bidder).zone();
            if (isRemote(bidder) && remoteZoneCounts.addTo(zone, count) + count == 0) {
                remoteZoneCounts.removeInt(zone);
            }
        }

        /** Returns whether a copy on {@code bidder} meets the floor, as a stream's bidder or as its witness. */
        boolean meetsFloor(BidderSession bidder) {
            return floor.isMetBy(cell.terms.gateway(), bidder.getNode());
        }

        boolean isBelowFloor() {
            return separateMemberCount == 0;
        }

        /** Returns whether the bids of {@code bidder} can meet the floor in this cell. */
        boolean canUseBidder(BidderSession bidder) {
            return meetsFloor(bidder) || (cell.terms.witnesses().witnessCount() > 0 && hasWitnessMeetingFloor(bidder));
        }

        /** A member on the bidder's own host can meet the floor by stating another zone, but cannot be its witness. */
        private boolean hasWitnessMeetingFloor(BidderSession bidder) {
            String hostId = bidder.getNode().hostId();
            return !isBelowFloor()
                    && members.stream()
                            .anyMatch(member -> meetsFloor(member)
                                    && !member.getNode().hostId().equals(hostId));
        }

        boolean isReachableFrom(BidderSession bidder) {
            return rankRisk(bidder) < UNREACHABLE_RANK;
        }

        /** Returns whether {@code member} can leave now without stopping the bids of the cell. */
        boolean canSpareMember(BidderSession member) {
            return member.isSettled()
                    && (!meetsFloor(member)
                            || members.stream()
                                    .anyMatch(
                                            other -> !other.equals(member) && other.isSettled() && meetsFloor(other)));
        }

        /** Scores adding {@code bidder} to the members other than {@code removedMember}. */
        private long scoreZone(BidderSession bidder, @Nullable BidderSession removedMember) {
            if (floor != CopyFloor.TWO_ZONES || !isRemote(bidder)) {
                return 0;
            }
            String emptiedZone = removedMember != null
                            && isRemote(removedMember)
                            && remoteZoneCounts.getInt(
                                            hostNodes.apply(removedMember).zone())
                                    == 1
                    ? hostNodes.apply(removedMember).zone()
                    : null;
            String zone = hostNodes.apply(bidder).zone();
            boolean isNewZone = zone.equals(emptiedZone) || !remoteZoneCounts.containsKey(zone);
            int otherZoneCount = remoteZoneCounts.size() - (emptiedZone == null ? 0 : 1);
            return isNewZone && otherZoneCount == 1 ? SECOND_REMOTE_ZONE_SCORE : 0;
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
            return scoreBidder(bidder, countOnHost(bidder), remoteHostCount) + scoreZone(bidder, null);
        }

        long scoreRemoval(BidderSession member) {
            return -scoreBidder(member, countOnHost(member) - 1, countRemoteHostsWithout(member))
                    - scoreZone(member, member);
        }

        /** {@code member} and {@code bidder} must be on different hosts. */
        long scoreReplacement(BidderSession member, BidderSession bidder) {
            return scoreRemoval(member)
                    + scoreBidder(bidder, countOnHost(bidder), countRemoteHostsWithout(member))
                    + scoreZone(bidder, member);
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
            return hasZone()
                    && (scoreRemoteHostCount(remoteHostCount) > 0
                            || (floor == CopyFloor.TWO_ZONES && remoteZoneCounts.size() < 2));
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

    Placement(List<CellSession> cells, List<BidderSession> bidders, Topology topology) {
        this.bidders = bidders;
        bidders.forEach(bidder -> nodesByHost.putIfAbsent(bidder.getNode().hostId(), bidder.getNode()));
        cells.forEach(cell ->
                groups.put(cell.leaseId, new Group(cell, topology.computeCellFloor(cell.terms), this::getHostNode)));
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
            group = selectGroup(bidder);
            group.addMember(bidder);
        }
        bidder.leaseId = group.cell.leaseId;
        bidder.moving = false;
        return group.cell;
    }

    private Group selectGroup(BidderSession bidder) {
        return Collections.min(
                groups.values(),
                Comparator.<Group>comparingInt(group -> group.isReachableFrom(bidder) ? 0 : group.rankRisk(bidder))
                        .thenComparing(group -> !group.canUseBidder(bidder))
                        .thenComparing(group -> !group.isBelowFloor() || group.size() == 0)
                        .thenComparingInt(group -> group.rankRisk(bidder))
                        .thenComparingInt(Group::size)
                        .thenComparingLong(group -> -group.scoreAddition(bidder)));
    }

    /** Asks bidders to move. Successive values of {@code round} try a swap for each bidder in turn. */
    void rebalanceCells(int round) {
        // While a fleet starts, every cell is below the floor, and would search all others.
        if (bidders.isEmpty()) {
            return;
        }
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
        bySize.stream().filter(Group::isBelowFloor).toList().forEach(this::raiseToFloor);
        bySize.forEach(this::moveUnusableMembers);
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

    /** Moves a bidder to {@code target} with which it meets the floor. If that bidder's cell needs it, a second bidder replaces it there. */
    private void raiseToFloor(Group target) {
        Optional<BidderSession> spareBidder = findSpareBidder(target);
        if (spareBidder.isPresent()) {
            moveMember(spareBidder.get(), getGroup(spareBidder.get()), target);
            return;
        }
        for (Group source : groups.values()) {
            Optional<BidderSession> member = source.members.stream()
                    .filter(other -> other.isSettled() && target.meetsFloor(other) && target.isReachableFrom(other))
                    .findFirst();
            Optional<BidderSession> replacement = member.flatMap(_ -> findSpareBidder(source));
            if (replacement.isPresent()) {
                moveMember(replacement.get(), getGroup(replacement.get()), source);
                moveMember(member.orElseThrow(), source, target);
                return;
            }
        }
    }

    /** Returns a bidder that meets the floor of {@code target}, from the largest other cell that can spare one. */
    private Optional<BidderSession> findSpareBidder(Group target) {
        return groups.values().stream()
                .filter(source -> !source.equals(target))
                .sorted(Comparator.comparingInt(Group::size).reversed())
                .flatMap(source -> source.members.stream()
                        .filter(member -> target.meetsFloor(member)
                                && target.isReachableFrom(member)
                                && source.canSpareMember(member)))
                .findFirst();
    }

    private Group getGroup(BidderSession member) {
        return Objects.requireNonNull(groups.get(member.leaseId));
    }

    private void moveUnusableMembers(Group source) {
        for (BidderSession member : List.copyOf(source.members)) {
            if (member.isSettled() && !source.canUseBidder(member)) {
                Group target = selectGroup(member);
                if (target.canUseBidder(member) && target.isReachableFrom(member)) {
                    moveMember(member, source, target);
                }
            }
        }
    }

    private void moveBestMember(Group source, Group target) {
        if (source.countSettled() < 2) {
            return;
        }
        source.members.stream()
                .filter(member -> source.canSpareMember(member)
                        && target.canUseBidder(member)
                        && target.isReachableFrom(member)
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
        return source.canSpareMember(bidder)
                && target.canSpareMember(other)
                && target.canUseBidder(bidder)
                && source.canUseBidder(other)
                && isRiskAcceptable(bidder, source, target, mayShareHost)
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
