package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.CommandResult.Applied;
import com.saltmarsh.protocol.ledger.CommandResult.Reason;
import com.saltmarsh.protocol.ledger.CommandResult.Refused;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.message.CellMessage.StreamRange;
import com.saltmarsh.protocol.model.CopyFloor;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The registered nodes, from whose hosts and zones the {@link CopyFloor}s follow. A node registers with the entry that opens its
 * lease or stream, and stays registered until it drains or an operator removes it. A node that returns under its name with another host id,
 * as after a reboot, replaces its registration. A bidder does so only within its zone, because a scheduler that restarts the
 * bidders of a failed zone elsewhere must not lower the floor. For the same reason, a cluster that has bid across
 * two hosts keeps that floor when its last node on the second host returns on the first.
 */
public final class Topology {
    /** With fewer zones, the loss of one would leave no second zone to bid with, or no quorum. */
    private static final int MIN_ZONE_COUNT = 3;

    /** Crashed bidders whose names never return are discarded once they outnumber the open streams by this many. */
    private static final int MAX_EXCESS_BIDDER_COUNT = 256;

    private static final int MAX_KEPT_BIDDER_COUNT = 64;

    /** {@code version} is the log index of the node's latest registration. */
    public record Member(NodeInfo node, long version) {}

    /** The state of a {@link Topology}, whose fields of the same names describe the components. */
    public record Snapshot(List<Member> members, boolean hasSpannedHosts, List<Member> vacatedMembers) {
        static final Snapshot EMPTY = new Snapshot(List.of(), false, List.of());
    }

    /** The number of registered nodes on each host and in each zone. */
    private static final class LocationCounts {
        final Map<String, Integer> byHost = new HashMap<>();
        final Map<String, Integer> byZone = new HashMap<>();

        void addCount(NodeInfo node, int count) {
            byHost.merge(node.hostId(), count, LocationCounts::sumOrRemove);
            if (!node.zone().isEmpty()) {
                byZone.merge(node.zone(), count, LocationCounts::sumOrRemove);
            }
        }

        private static @Nullable Integer sumOrRemove(int count, int change) {
            return count + change == 0 ? null : count + change;
        }

        /** A host is in one zone, even if its nodes state several. */
        boolean spansEnoughZones() {
            return Math.min(byZone.size(), byHost.size()) >= MIN_ZONE_COUNT;
        }
    }

    private final LeaseTable leases;
    private final Map<Role, Map<String, Member>> membersByRole = new EnumMap<>(Role.class);
    private final LocationCounts bidders = new LocationCounts();
    private final LocationCounts replicas = new LocationCounts();
    private final LocationCounts biddersAndGateways = new LocationCounts();
    private final LocationCounts stores = new LocationCounts();

    /**
     * Whether a gateway has reported offers of a bidder or witness on another host since the bid floor was last one host. Two registered host ids
     * alone do not prove two machines, because a reboot also has two until its last node has returned.
     */
    private boolean hasSpannedHosts;

    /** The replaced registration that holds the bid floor at two hosts while all gateways and bidders are on one. At most one. */
    private final List<Member> vacatedMembers;

    Topology(Snapshot snapshot, LeaseTable leases) {
        this.leases = leases;
        for (Role role : Role.values()) {
            membersByRole.put(role, new TreeMap<>());
        }
        snapshot.members().forEach(this::putMember);
        hasSpannedHosts = snapshot.hasSpannedHosts();
        vacatedMembers = new ArrayList<>(snapshot.vacatedMembers());
    }

    Snapshot captureSnapshot() {
        return new Snapshot(listCurrentMembers(), hasSpannedHosts, List.copyOf(vacatedMembers));
    }

    /** Returns the floor of a bid's copies when it is sent. */
    public CopyFloor getBidFloor() {
        if (!vacatedMembers.isEmpty()) {
            return CopyFloor.TWO_HOSTS;
        }
        return selectFloor(biddersAndGateways, bidders.spansEnoughZones() && replicas.spansEnoughZones());
    }

    /**
     * Returns the floor that the gateway of {@code terms}, a bidder and its witnesses must meet by themselves. Under quorum
     * durability that is none if every majority of the replicas meets it.
     */
    public CopyFloor computeCellFloor(LeaseTerms terms) {
        CopyFloor floor = getBidFloor();
        if (terms.durability() != LeaseTerms.Durability.QUORUM) {
            return floor;
        }
        long separateCount = getMembers(Role.WALLET).values().stream()
                .filter(replica -> floor.isMetBy(terms.gateway(), replica.node()))
                .count();
        return 2 * separateCount >= getMembers(Role.WALLET).size() ? CopyFloor.ONE_HOST : floor;
    }

    /** Returns the floor of the stored copies that let a bidder drop an offer. The replicas are among the stores. */
    public CopyFloor getStoreFloor() {
        return selectFloor(stores, replicas.spansEnoughZones());
    }

    private static CopyFloor selectFloor(LocationCounts holders, boolean spansEnoughZones) {
        if (spansEnoughZones) {
            return CopyFloor.TWO_ZONES;
        }
        return holders.byHost.size() > 1 ? CopyFloor.TWO_HOSTS : CopyFloor.ONE_HOST;
    }

    /** Returns every registration that a floor counts. */
    public List<Member> listMembers() {
        List<Member> members = listCurrentMembers();
        members.addAll(vacatedMembers);
        return members;
    }

    private List<Member> listCurrentMembers() {
        List<Member> members = new ArrayList<>();
        membersByRole.values().forEach(byName -> members.addAll(byName.values()));
        return members;
    }

    public boolean hasBidder(NodeInfo bidder) {
        return getMembers(Role.BIDDER).containsKey(formatKey(bidder));
    }

    /** Follows the commands that add or remove a node as a side effect. */
    void onApplied(long logIndex, Command command, CommandResult result) {
        if (result instanceof Refused) {
            return;
        }
        switch (command) {
            case LeaderCommand.OpenStream open -> registerNode(open.bidder(), logIndex);
            case LeaderCommand.OpenLease open -> registerNode(open.terms().gateway(), logIndex);
            case AdminCommand.RegisterNode register -> registerNode(register.node(), logIndex);
            case AdminCommand.RemoveNode remove -> {
                removeMember(Role.WALLET, remove.name());
                removeMember(Role.GATEWAY, remove.name());
            }
            default -> {}
        }
        if (getBidFloor() == CopyFloor.ONE_HOST) {
            hasSpannedHosts = false;
        } else if (!hasSpannedHosts && command instanceof LeaderCommand.ApplyReport apply) {
            hasSpannedHosts = hasRemoteOffers(apply.report());
        }
    }

    private boolean hasRemoteOffers(CellReport report) {
        for (StreamRange range : report.ranges()) {
            LedgerStream stream = leases.findOpenStream(range.streamId());
            if (stream != null
                    && range.toSequence() > range.fromSequence()
                    && (stream.bidder.isEmbedded()
                            ? !stream.witnesses.listAwaited().isEmpty()
                            : CopyFloor.TWO_HOSTS.isMetBy(stream.lease.terms.gateway(), stream.bidder))) {
                return true;
            }
        }
        return false;
    }

    CommandResult registerNode(NodeInfo node, long logIndex) {
        Member previous = getMembers(node.role()).get(formatKey(node));
        putMember(new Member(node, logIndex));
        if (biddersAndGateways.byHost.size() > 1) {
            vacatedMembers.clear();
        } else if (hasSpannedHosts && previous != null && vacatedMembers.isEmpty()) {
            vacatedMembers.add(previous);
        }
        if (getMembers(Role.BIDDER).size() > 2L * leases.getOpenStreamCount() + MAX_EXCESS_BIDDER_COUNT) {
            discardAbsentBidders();
        }
        return new Applied();
    }

    /** Keeps the newest bidder without a stream on each of three hosts per zone, so no floor changes. */
    private void discardAbsentBidders() {
        Set<String> presentKeys = leases.getLeases().stream()
                .flatMap(lease -> lease.getStreams().stream())
                .map(stream -> formatKey(stream.getBidder()))
                .collect(Collectors.toSet());
        List<Member> absentBidders = getMembers(Role.BIDDER).values().stream()
                .filter(member -> !presentKeys.contains(formatKey(member.node())))
                .sorted(Comparator.comparingLong(Member::version).reversed())
                .toList();
        Map<String, Set<String>> keptHostsByZone = new HashMap<>();
        int keptCount = 0;
        for (Member member : absentBidders) {
            Set<String> keptHosts =
                    keptHostsByZone.computeIfAbsent(member.node().zone(), _ -> new HashSet<>());
            if (keptCount < MAX_KEPT_BIDDER_COUNT
                    && keptHosts.size() < MIN_ZONE_COUNT
                    && keptHosts.add(member.node().hostId())) {
                keptCount++;
            } else {
                removeMember(Role.BIDDER, formatKey(member.node()));
            }
        }
    }

    /** A successor of the same name stays registered if it is on another host or has a stream, because a drain can be reported late. */
    CommandResult deregisterBidder(NodeInfo bidder) {
        Member member = getMembers(Role.BIDDER).get(formatKey(bidder));
        if (member != null && member.node().hostId().equals(bidder.hostId()) && !hasOtherIncarnation(bidder)) {
            removeMember(Role.BIDDER, formatKey(bidder));
        }
        return new Applied();
    }

    private boolean hasOtherIncarnation(NodeInfo bidder) {
        return leases.getLeases().stream()
                .flatMap(lease -> lease.getStreams().stream())
                .map(LedgerStream::getBidder)
                .anyMatch(other -> other.name().equals(bidder.name()) && other.incarnation() != bidder.incarnation());
    }

    /** A lease of that name belongs to another process, which stays registered. */
    CommandResult deregisterGateway(String name) {
        if (leases.getLeases().stream()
                .noneMatch(lease -> lease.getTerms().gateway().name().equals(name))) {
            removeMember(Role.GATEWAY, name);
        }
        return new Applied();
    }

    CommandResult forgetLocation(AdminCommand.ForgetLocation command) {
        String location = (command.isZone() ? "zone=" : "host_id=") + command.name();
        List<Member> members = listMembers().stream()
                .filter(member -> member.node().role() != Role.WALLET && command.containsNode(member.node()))
                .toList();
        if (members.isEmpty()) {
            return new Refused(Reason.NOT_FOUND, "no gateway or bidder is registered with " + location);
        }
        for (Member member : members) {
            if (member.version() > command.expectedVersion()) {
                return new Refused(
                        Reason.VERSION_MISMATCH,
                        "%s registered with %s at version=%d, after expected_version=%d; check that it is gone, and read the version again"
                                .formatted(
                                        member.node().name(), location, member.version(), command.expectedVersion()));
            }
        }
        for (CellLease lease : leases.getLeases()) {
            if (lease.isOpen() && command.containsNode(lease.getTerms().gateway())) {
                return new Refused(
                        Reason.WRONG_STATE,
                        "%s with %s has the open lease %d; drain that gateway, or wait until the lease is fenced"
                                .formatted(lease.getTerms().gateway().name(), location, lease.getId()));
            }
        }
        for (Member member : members) {
            // The name of a vacated registration is also registered on its new host, where it must stay.
            if (!vacatedMembers.remove(member)) {
                removeMember(member.node().role(), formatKey(member.node()));
            }
        }
        return new Applied();
    }

    private Map<String, Member> getMembers(Role role) {
        return Objects.requireNonNull(membersByRole.get(role));
    }

    private void putMember(Member member) {
        removeMember(member.node().role(), formatKey(member.node()));
        getMembers(member.node().role()).put(formatKey(member.node()), member);
        addCount(member.node(), 1);
    }

    private static String formatKey(NodeInfo node) {
        return node.role() == Role.BIDDER ? node.name() + "/" + node.zone() : node.name();
    }

    private void removeMember(Role role, String key) {
        Member member = getMembers(role).remove(key);
        if (member != null) {
            addCount(member.node(), -1);
        }
    }

    private void addCount(NodeInfo node, int count) {
        List<LocationCounts> groups = switch (node.role()) {
            case WALLET -> List.of(replicas, stores);
            case GATEWAY -> List.of(biddersAndGateways, stores);
            case BIDDER -> List.of(bidders, biddersAndGateways);
        };
        groups.forEach(group -> group.addCount(node, count));
    }
}
