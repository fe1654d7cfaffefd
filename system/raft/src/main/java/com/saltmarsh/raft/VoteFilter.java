package com.saltmarsh.raft;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica whose disk may be empty or old from contradicting votes and acknowledgements that it has forgotten.
 *
 * <p>An old disk looks valid, so the filter is closed at every start, and passes no Raft request in either direction.
 * It opens when every other member has reported its term and last log id. A forgotten vote is known to its candidate
 * and a forgotten acknowledgement to its leader, so the highest replies bound both. From then on the replica follows
 * no leader below that term, and votes, for itself too, only in a later term and for a log that reaches that id.
 *
 * <p>A majority of replies is not enough, even with five replicas: see {@code models/vote-filter.pml}. No reply is
 * needed if the {@link RestartRecorder} proves that the disk has forgotten nothing since the filter was last open.
 */
final class VoteFilter {
    record Minimum(long term, LogId logId) {}

    private final Map<String, ReplicaStatus> peerStatuses = new HashMap<>();
    private final Consumer<Minimum> minimumRecorder;
    private volatile @Nullable Minimum minimum;
    private volatile List<String> awaitedPeers;
    private volatile boolean isVotingSuspended;

    /** {@code minimumRecorder} receives each minimum before it applies. */
    VoteFilter(List<String> configuredPeers, Consumer<Minimum> minimumRecorder) {
        awaitedPeers = configuredPeers;
        this.minimumRecorder = minimumRecorder;
    }

    /** Opens the filter. {@code newMinimum} must bound everything that the disk has forgotten. */
    synchronized void setMinimum(Minimum newMinimum) {
        minimumRecorder.accept(newMinimum);
        minimum = newMinimum;
        awaitedPeers = List.of();
    }

    /** Records the replies to one round of probes, all of which were sent after this process started. */
    synchronized void recordStatuses(ReplicaStatus local, List<ReplicaStatus> replies) {
        for (ReplicaStatus reply : replies) {
            if (reply.identity() == null || reply.identity().equals(local.identity())) {
                peerStatuses.put(reply.address(), reply);
            }
        }
        List<ReplicaStatus> statuses = listStatuses(local);
        List<String> members = findLongestLog(statuses).members();
        List<String> silentMembers = members.stream()
                .filter(member -> !member.equals(local.address()) && !peerStatuses.containsKey(member))
                .toList();
        Minimum current = minimum;
        if (current == null) {
            // No quorum has relied on a replica that a majority has never listed, and it may replace a dead member.
            boolean isNewReplica = !members.contains(local.address()) && silentMembers.size() * 2 < members.size();
            if (silentMembers.isEmpty() || isNewReplica) {
                open(statuses);
            } else {
                awaitedPeers = silentMembers;
            }
        } else if (silentMembers.isEmpty()) {
            // The minimum can be an uncommitted entry that no replica has any more, which no candidate could reach.
            LogId highestLogId = findLongestLog(statuses).lastLogId();
            if (highestLogId.compareTo(current.logId()) < 0) {
                setMinimum(new Minimum(current.term(), highestLogId));
            }
        }
    }

    /** Opens the filter on the given replies alone. Commits that only the silent peers hold can be lost. */
    synchronized void override(ReplicaStatus local, List<ReplicaStatus> replies) {
        // An open filter is overridden too: its minimum can be an entry that only a lost peer had.
        peerStatuses.clear();
        recordStatuses(local, replies);
        open(listStatuses(local));
    }

    /** While set, the replica can follow a leader, but takes no part in elections. */
    void setVotingSuspended(boolean isSuspended) {
        isVotingSuspended = isSuspended;
    }

    boolean isVotingSuspended() {
        return isVotingSuspended;
    }

    boolean isOpen() {
        return minimum != null;
    }

    boolean allowsLeader(long term) {
        Minimum current = minimum;
        return current != null && term >= current.term();
    }

    boolean allowsPreVote(LogId candidateLogId) {
        Minimum current = minimum;
        return current != null && !isVotingSuspended && candidateLogId.compareTo(current.logId()) >= 0;
    }

    boolean allowsVote(long term, LogId candidateLogId) {
        Minimum current = minimum;
        return current != null && term > current.term() && allowsPreVote(candidateLogId);
    }

    List<String> awaitedPeers() {
        return awaitedPeers;
    }

    private void open(List<ReplicaStatus> statuses) {
        long highestTerm =
                statuses.stream().mapToLong(ReplicaStatus::term).max().orElseThrow();
        setMinimum(new Minimum(highestTerm, findLongestLog(statuses).lastLogId()));
    }

    private List<ReplicaStatus> listStatuses(ReplicaStatus local) {
        List<ReplicaStatus> statuses = new ArrayList<>(List.of(local));
        // A peer without an identity has no term, log or configuration.
        peerStatuses.values().stream()
                .filter(status -> status.identity() != null)
                .forEach(statuses::add);
        return statuses;
    }

    private static ReplicaStatus findLongestLog(List<ReplicaStatus> statuses) {
        return Collections.max(statuses, Comparator.comparing(ReplicaStatus::lastLogId));
    }
}
