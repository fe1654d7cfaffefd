package com.saltmarsh.raft;

import com.alipay.sofa.jraft.error.RaftError;
import com.saltmarsh.raft.RaftTransport.TrafficClass;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Probes and administers a Raft group through its Raft ports. Every method blocks. */
public final class RaftClient {
    /** Below the timeout of the admin client, which must receive the answer that a change is still in progress. */
    static final long CHANGE_TIMEOUT_MILLIS = 240_000;

    private static final long POLL_INTERVAL_MILLIS = 50;

    private final RaftTransport transport;
    private final long timeoutMillis;

    public RaftClient(RaftTransport transport, long timeoutMillis) {
        this.transport = transport;
        this.timeoutMillis = timeoutMillis;
    }

    /**
     * Returns the status of each replica that answers, among the given ones and the members that they list. An address that
     * leads to another replica, as an operator's alias does, adds that replica's own address. So each replica answers once.
     */
    public List<ReplicaStatus> probeReplicas(Collection<String> addresses) {
        Set<String> probed = new HashSet<>();
        List<ReplicaStatus> statuses = new ArrayList<>();
        List<String> remaining = RaftAddresses.normalizeAll(addresses);
        while (probed.addAll(remaining)) {
            Set<String> discovered = new HashSet<>();
            for (CompletableFuture<ReplicaStatus> reply :
                    remaining.stream().map(this::requestStatus).toList()) {
                try {
                    statuses.add(joinResponse(reply));
                } catch (RaftRequestException exception) {
                    exception.findReachedAddress().ifPresent(discovered::add);
                }
            }
            discovered.addAll(ClusterSelector.listMembers(statuses));
            discovered.removeAll(probed);
            remaining = List.copyOf(discovered);
        }
        statuses.sort(Comparator.comparing(ReplicaStatus::address));
        return List.copyOf(statuses);
    }

    /**
     * Adds and removes members in one step. Returns when the change is committed and the added replicas have applied it. The
     * leader refuses the change if it has started another since it gave the status {@code leader}.
     */
    public void changeMembers(ReplicaStatus leader, List<String> added, List<String> removed)
            throws InterruptedException {
        changeMembers(leader, added, removed, CHANGE_TIMEOUT_MILLIS);
    }

    void changeMembers(ReplicaStatus leader, List<String> added, List<String> removed, long changeTimeoutMillis)
            throws InterruptedException {
        List<ReplicaStatus> addedReplicas = new ArrayList<>();
        for (String address : RaftAddresses.normalizeAll(added)) {
            addedReplicas.add(awaitOpenFilter(address, leader));
        }
        var request = new MemberChangeRequest(
                leader.term(),
                leader.memberChangeCount(),
                RaftAddresses.normalizeAll(added),
                RaftAddresses.normalizeAll(removed));
        try {
            sendCommand(
                    leader, RequestType.CHANGE_MEMBERS, MemberChangeRequest.CODEC.encode(request), changeTimeoutMillis);
        } catch (RaftRequestException exception) {
            boolean isCopying = exception.error() == RaftError.ETIMEDOUT
                    && !added.isEmpty()
                    && requestStatuses(List.of(leader.address())).stream()
                            .anyMatch(status -> status.isLeader() && status.term() == leader.term());
            throw isCopying ? RaftRequestException.createInProgress(request.added()) : exception;
        }
        for (ReplicaStatus replica : addedReplicas) {
            try {
                sendCommand(replica, RequestType.AWAIT_CATCH_UP, new byte[0], CHANGE_TIMEOUT_MILLIS);
            } catch (RaftRequestException exception) {
                throw new RaftRequestException(
                        RaftError.ECATCHUP,
                        "the change is committed, but replica=%s has not caught up: %s"
                                .formatted(replica.address(), exception.getMessage()));
            }
        }
    }

    /** Transfers the leadership to {@code target}, or if that is empty, to any live follower. Returns the new leader. */
    public ReplicaStatus transferLeadership(Collection<String> replicas, String target) throws InterruptedException {
        String address = target.isEmpty() ? "" : RaftAddresses.normalize(target);
        ReplicaStatus oldLeader = findLeader(replicas);
        if (!address.isEmpty() && !oldLeader.members().contains(address)) {
            throw new RaftRequestException(
                    RaftError.EINVAL, "replica=%s is not in members=%s".formatted(address, oldLeader.members()));
        }
        sendCommand(
                oldLeader, RequestType.TRANSFER_LEADERSHIP, address.getBytes(StandardCharsets.UTF_8), timeoutMillis);
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(2 * timeoutMillis);
        while (System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
            for (ReplicaStatus status : probeReplicas(replicas)) {
                boolean isExpected = address.isEmpty()
                        ? !status.address().equals(oldLeader.address())
                        : status.address().equals(address);
                if (status.isLeader() && status.hasIdentityOf(oldLeader) && isExpected) {
                    return status;
                }
            }
        }
        throw new RaftRequestException(
                RaftError.ETIMEDOUT, "the transfer from leader=%s did not complete".formatted(oldLeader.address()));
    }

    /** Lets a replica participate without the peers that it waits for. See {@link VoteFilter#override}. */
    public void overrideVoteFilter(String address) {
        overrideVoteFilter(address, _ -> {});
    }

    /** Like {@link #overrideVoteFilter(String)}, unless {@code statusCheck} throws for the replica's current status. */
    public void overrideVoteFilter(String address, Consumer<ReplicaStatus> statusCheck) {
        ReplicaStatus status = fetchNamedStatus(RaftAddresses.normalize(address));
        statusCheck.accept(status);
        sendCommand(status, RequestType.OVERRIDE_VOTE_FILTER, new byte[0], 2 * timeoutMillis);
    }

    public ReplicaStatus findLeader(Collection<String> replicas) {
        return selectLeader(probeReplicas(replicas)).orElseThrow(RaftRequestException::createNotLeader);
    }

    public static Optional<ReplicaStatus> selectLeader(List<ReplicaStatus> statuses) {
        return ClusterSelector.findNewestStatus(statuses)
                .flatMap(newest -> statuses.stream()
                        .filter(status -> status.isLeader() && status.hasIdentityOf(newest))
                        .max(Comparator.comparingLong(ReplicaStatus::term)));
    }

    /** A new replica accepts entries only after it has probed its peers. */
    private ReplicaStatus awaitOpenFilter(String address, ReplicaStatus leader) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
        while (true) {
            ReplicaStatus status = joinResponse(requestReachedStatus(address));
            // The leader refuses an invalid replica, in order with other changes.
            boolean isInvalid =
                    !status.address().equals(address) || (status.identity() != null && !status.hasIdentityOf(leader));
            List<String> awaitedPeers = status.awaitedPeers();
            if (isInvalid || awaitedPeers.isEmpty()) {
                return status;
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new RaftRequestException(
                        RaftError.ETIMEDOUT, "replica=%s still waits for peers=%s".formatted(address, awaitedPeers));
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    /** Returns the statuses of those {@code addresses} that answer, in the same order. */
    List<ReplicaStatus> requestStatuses(Collection<String> addresses) {
        return joinStatuses(addresses.stream().map(this::requestStatus));
    }

    /** Like {@link #requestStatuses}, but an address that leads to another replica gives the status of that one. */
    List<ReplicaStatus> requestReachedStatuses(Collection<String> addresses) {
        return joinStatuses(addresses.stream().map(this::requestReachedStatus));
    }

    private CompletableFuture<ReplicaStatus> requestReachedStatus(String address) {
        return requestStatus(address)
                .exceptionallyCompose(failure -> RaftRequestException.from(failure)
                        .findReachedAddress()
                        .map(this::requestStatus)
                        .orElseGet(() -> CompletableFuture.failedFuture(failure)));
    }

    private static List<ReplicaStatus> joinStatuses(Stream<CompletableFuture<ReplicaStatus>> requests) {
        List<CompletableFuture<Optional<ReplicaStatus>>> replies = requests.map(
                        request -> request.handle((status, _) -> Optional.ofNullable(status)))
                .toList();
        return replies.stream().flatMap(reply -> reply.join().stream()).toList();
    }

    /** Returns those {@code addresses} that apply every commit in time, which one that copies or repairs its storage cannot. */
    List<String> selectCaughtUpReplicas(Collection<String> addresses, long clusterId) {
        List<CompletableFuture<Optional<String>>> replies = addresses.stream()
                .map(address -> transport
                        .sendRequest(
                                address,
                                TrafficClass.CONTROL,
                                RequestType.AWAIT_CATCH_UP,
                                clusterId,
                                new byte[0],
                                timeoutMillis)
                        .handle((_, failure) -> Optional.of(address).filter(_ -> failure == null)))
                .toList();
        return replies.stream().flatMap(reply -> reply.join().stream()).toList();
    }

    /** Returns the status of a replica that an operator named, which must be the one that advertises {@code address}. */
    private ReplicaStatus fetchNamedStatus(String address) {
        try {
            return joinResponse(requestStatus(address));
        } catch (RaftRequestException exception) {
            throw exception.findReachedAddress().isPresent()
                    ? new RaftRequestException(
                            RaftError.EINVAL, exception.getMessage() + "; name a replica by its advertised address")
                    : exception;
        }
    }

    private CompletableFuture<ReplicaStatus> requestStatus(String address) {
        return transport
                .sendRequest(address, TrafficClass.CONTROL, RequestType.GET_STATUS, 0, new byte[0], timeoutMillis)
                .thenApply(ReplicaStatus::decode);
    }

    private void sendCommand(ReplicaStatus receiver, RequestType type, byte[] body, long commandTimeoutMillis) {
        ClusterIdentity identity = receiver.identity();
        if (identity == null) {
            throw new RaftRequestException(
                    RaftError.EINVAL, "replica=%s belongs to no cluster yet".formatted(receiver.address()));
        }
        var _ = joinResponse(transport.sendRequest(
                receiver.address(), TrafficClass.CONTROL, type, identity.clusterId(), body, commandTimeoutMillis));
    }

    private static <T> T joinResponse(CompletableFuture<T> response) {
        try {
            return response.join();
        } catch (CompletionException exception) {
            throw RaftRequestException.from(exception);
        }
    }
}
