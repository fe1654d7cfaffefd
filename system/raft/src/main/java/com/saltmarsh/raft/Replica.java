package com.saltmarsh.raft;

import com.alipay.sofa.jraft.error.RaftError;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * This process's membership in the group, and the server behind its Raft port.
 *
 * <p>Without an identity, it only answers probes, until it can copy the identity from its peers. With one, it runs a
 * JRaft node, which the vote filter isolates until the peers have answered or the disk is proven intact.
 */
final class Replica {
    private static final long PROBE_TIMEOUT_MILLIS = 1_000;
    private static final long STARTUP_PROBE_INTERVAL_MILLIS = 50;
    private static final long STARTUP_PROBE_COUNT = 200;
    private static final long PROBE_INTERVAL_MILLIS = 1_000;
    /** An addition fails after this many unanswered probes of an added replica. */
    private static final int MAX_ADDED_PROBE_COUNT = 5;

    private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Member(ClusterIdentity identity, JRaftNode node, JRaftRequestHandler requestHandler) {}

    private record MemberChange(MemberChangeRequest request, CompletableFuture<Void> result) {}

    private final RaftConfig config;
    private final RaftTransport transport;
    private final RaftClient client;
    private final StateMachineAdapter<?, ?> stateMachine;
    private final Executor blockingExecutor;
    private final Logger logger;
    private final RestartRecorder restartRecorder;
    private final RecordingStorageFactory storage;
    private final StorageQuarantine quarantine;
    private final Runnable damagedSnapshotHandler;
    private final AtomicLong memberChangeCount = new AtomicLong();
    private final Object memberChangeLock = new Object();
    private final List<String> joiningAddresses = new CopyOnWriteArrayList<>();
    private final VoteFilter voteFilter;
    private final SuccessorSelector successors = new SuccessorSelector();
    private final Map<String, ReplicaStatus> lastStatusByAddress = new ConcurrentHashMap<>();
    private volatile List<ReplicaStatus> reachableReplicas = List.of();
    private volatile @Nullable Member member;
    private volatile List<String> memberAddresses = List.of();
    /** Guarded by {@code memberChangeLock}. */
    private @Nullable MemberChange lastChange;

    /** Guarded by {@code memberChangeLock}. */
    private List<String> serviceAddresses = List.of();

    Replica(
            RaftConfig config,
            RaftTransport transport,
            StateMachineAdapter<?, ?> stateMachine,
            AttachedFileCopier fileCopier,
            Runnable damagedSnapshotHandler,
            Executor blockingExecutor,
            Logger logger) {
        this.config = config;
        this.transport = transport;
        this.client = new RaftClient(transport, PROBE_TIMEOUT_MILLIS);
        this.stateMachine = stateMachine;
        this.blockingExecutor = blockingExecutor;
        this.logger = logger;
        this.restartRecorder = new RestartRecorder(config, logger);
        this.storage = new RecordingStorageFactory(restartRecorder, fileCopier, this::canVoteForSelf);
        this.quarantine = new StorageQuarantine(config.dataDirectory());
        this.damagedSnapshotHandler = damagedSnapshotHandler;
        this.voteFilter = new VoteFilter(config.listPeers(), restartRecorder::recordMinimum);
    }

    /** Must return before the Raft port opens, or a probe would find a replica with a log to be empty. */
    void openStorage() throws IOException {
        ClusterIdentity identity = ClusterIdentity.load(config.dataDirectory());
        if (identity != null) {
            restartRecorder.loadIndexFile(identity);
            verifyStorage(identity);
            startNode(identity);
        } else if (config.listPeers().isEmpty()) {
            throw new IOException(("dataDirectory=%s has no cluster id, and there is no peer to copy it from. "
                            + "To create a new cluster, run 'saltmarsh wallet format'")
                    .formatted(config.dataDirectory()));
        }
        lastStatusByAddress.put(config.address(), readStatus());
    }

    private void verifyStorage(ClusterIdentity identity) throws IOException {
        // The configured peers may have been removed. An active quarantine has no log of its own, only a partial copy.
        boolean hasPeers = !config.listPeers().isEmpty() && (quarantine.isActive() || !restartRecorder.isOnlyMember());
        try {
            long lastIndex =
                    StorageVerifier.verifyStorage(config.dataDirectory().resolve(JRaftNode.DIRECTORY_NAME), hasPeers);
            if (!hasPeers) {
                restartRecorder.verifyLastIndex(identity, lastIndex);
            }
        } catch (DamagedFileException exception) {
            if (!hasPeers) {
                throw exception;
            }
            logger.error(
                    "Moving the damaged Raft storage aside, to copy it from the leader: {}", exception.getMessage());
            quarantine.isolateStorage();
        }
        if (quarantine.isActive() && !hasPeers) {
            throw new IOException(
                    "the Raft storage in dataDirectory=%s is damaged, and there is no peer to copy it from"
                            .formatted(config.dataDirectory()));
        }
        voteFilter.setVotingSuspended(quarantine.isActive());
    }

    /** See {@link JRaftNode#requestReadIndex}. A success ends the quarantine, because this replica then has every commit. */
    CompletableFuture<Void> requestReadIndex() {
        JRaftNode node = findNode();
        if (node == null) {
            return CompletableFuture.failedFuture(RaftRequestException.createNotLeader());
        }
        return voteFilter.isVotingSuspended()
                ? node.requestReadIndex().thenRunAsync(this::endQuarantine, blockingExecutor)
                : node.requestReadIndex();
    }

    private void endQuarantine() {
        Uncheck.run(quarantine::releaseStorage);
        voteFilter.setVotingSuspended(false);
    }

    /** Probes the peers until the thread is interrupted. */
    void runProbeLoop() throws IOException, InterruptedException {
        long lastWarningNanos = System.nanoTime();
        for (long probeCount = 1; ; probeCount++) {
            List<ReplicaStatus> replies = probePeers();
            if (member == null) {
                copyIdentity(replies);
            }
            if (member != null) {
                voteFilter.recordStatuses(readStatus(), replies);
                awaitNode().updateRemovedCandidacy(listLaggingPeers(replies));
            }
            if (voteFilter.isVotingSuspended()) {
                var _ = requestReadIndex();
            }
            ReplicaStatus local = readStatus();
            publishStatuses(local, replies);
            publishServiceAddresses();
            successors.recordProbe(replies.stream()
                    .collect(Collectors.toMap(
                            ReplicaStatus::address, reply -> reply.lastLogId().index(), Math::max)));
            if (System.nanoTime() - lastWarningNanos > WARNING_INTERVAL_NANOS) {
                lastWarningNanos = System.nanoTime();
                logWarnings(local, replies);
            }
            // Only a probe gives the name of a peer, which may start a moment later and become the leader.
            boolean expectsPeer = probeCount < STARTUP_PROBE_COUNT
                    && !lastStatusByAddress.keySet().containsAll(local.members());
            Thread.sleep(voteFilter.isOpen() && !expectsPeer ? PROBE_INTERVAL_MILLIS : STARTUP_PROBE_INTERVAL_MILLIS);
        }
    }

    /**
     * Returns the peers that lack only entries of this log's last term, or none if a peer leads or has a longer log. An emptied
     * replica is not one of them, because it may have lost later commits.
     */
    private List<String> listLaggingPeers(List<ReplicaStatus> replies) {
        ReplicaStatus local = readStatus();
        LogId lastLogId = local.lastLogId();
        List<ReplicaStatus> peers =
                replies.stream().filter(reply -> reply.hasIdentityOf(local)).toList();
        if (peers.stream().anyMatch(peer -> peer.isLeader() || peer.lastLogId().compareTo(lastLogId) > 0)) {
            return List.of();
        }
        return peers.stream()
                .filter(peer -> peer.lastLogId().term() == lastLogId.term()
                        && peer.lastLogId().index() < lastLogId.index())
                .map(ReplicaStatus::address)
                .toList();
    }

    @Nullable
    JRaftNode findNode() {
        Member current = member;
        return current == null ? null : current.node();
    }

    void shutDown() throws InterruptedException {
        JRaftNode node = findNode();
        if (node != null) {
            node.shutDown();
        }
        restartRecorder.close();
    }

    /** Waits for {@link #startNode}, during which the only member of a group already elects itself. */
    synchronized JRaftNode awaitNode() {
        return Objects.requireNonNull(member).node();
    }

    /** Returns {@code target}, or if that is empty, any follower. Nothing commits during a transfer, so the follower must answer first. */
    String selectSuccessor(String target) {
        JRaftNode node = awaitNode();
        List<String> candidates = List.of(target);
        if (target.isEmpty()) {
            List<String> followers = node.listAliveFollowers();
            candidates = Stream.concat(successors.listSuccessors().stream(), followers.stream())
                    .filter(followers::contains)
                    .distinct()
                    .toList();
        }
        for (String candidate : candidates) {
            if (client.selectCaughtUpReplicas(List.of(candidate), getClusterId())
                    .contains(candidate)) {
                return candidate;
            }
        }
        throw candidates.isEmpty()
                ? new RaftRequestException(RaftError.EINVAL, "no follower is alive")
                : new RaftRequestException(
                        RaftError.EHOSTDOWN,
                        "replica=%s does not answer the leader, or has not caught up"
                                .formatted(String.join(",", candidates)));
    }

    private boolean isParticipating(ReplicaStatus status) {
        ClusterIdentity identity = status.identity();
        return identity != null
                && identity.clusterId() == getClusterId()
                && status.awaitedPeers().isEmpty();
    }

    @Nullable
    ReplicaStatus findLastStatus(String address) {
        return lastStatusByAddress.get(address);
    }

    List<ReplicaStatus> reachableReplicas() {
        return reachableReplicas;
    }

    CompletableFuture<byte[]> handleRequest(RequestType type, long clusterId, byte[] body) {
        if (storage.isVoteStalled()) {
            throw new RaftRequestException(
                    RaftError.EBUSY, "the disk of replica=%s has stalled".formatted(config.address()));
        }
        if (type == RequestType.GET_STATUS) {
            return CompletableFuture.supplyAsync(() -> readStatus().encode(), blockingExecutor);
        }
        Member current = member;
        if (current == null || current.identity().clusterId() != clusterId) {
            throw new RaftRequestException(
                    RaftError.EPERM,
                    "replica=%s does not belong to clusterId=%d".formatted(config.address(), clusterId));
        }
        return switch (type) {
            case CHANGE_MEMBERS, TRANSFER_LEADERSHIP, OVERRIDE_VOTE_FILTER ->
                CompletableFuture.runAsync(() -> executeCommand(current.node(), type, body), blockingExecutor)
                        .thenApply(_ -> new byte[0]);
            default -> current.requestHandler().handleRequest(type, body);
        };
    }

    /** Returns the members as of the last probe or member change. */
    List<String> getMemberAddresses() {
        return memberAddresses;
    }

    /** Returns 0 until the replica has an identity. */
    long getClusterId() {
        Member current = member;
        return current == null ? 0 : current.identity().clusterId();
    }

    private void executeCommand(JRaftNode node, RequestType type, byte[] body) {
        if (type == RequestType.CHANGE_MEMBERS) {
            startMemberChange(node, MemberChangeRequest.CODEC.decode(body)).join();
        } else if (type == RequestType.TRANSFER_LEADERSHIP) {
            node.transferLeadership(selectSuccessor(new String(body, StandardCharsets.UTF_8)));
        } else {
            logger.warn("An operator overrode the vote filter, which had awaitedPeers={}", voteFilter.awaitedPeers());
            voteFilter.override(readStatus(), probePeers());
            endQuarantine();
        }
    }

    /** Refuses a delayed or duplicated request, which could otherwise undo a later change. */
    private CompletableFuture<Void> startMemberChange(JRaftNode node, MemberChangeRequest request) {
        List<ReplicaStatus> added = client.requestReachedStatuses(request.added());
        List<String> aliveReplicas = listAliveReplicas(node, request);
        synchronized (memberChangeLock) {
            MemberChange previous = lastChange;
            // Copying a long history outlasts a request.
            if (previous != null
                    && request.repeatsAddition(previous.request())
                    && !previous.result().isCompletedExceptionally()) {
                return previous.result();
            }
            // No request may be called invalid yet, because its caller could rely on the members that it was checked
            // against.
            if (previous != null && !previous.result().isDone()) {
                throw new RaftRequestException(
                        RaftError.EBUSY,
                        "an earlier change with added=%s removed=%s is in progress; repeat this one after it, or stop an added replica to abort it"
                                .formatted(
                                        previous.request().added(),
                                        previous.request().removed()));
            }
            if (request.term() != node.readState().term()
                    || !memberChangeCount.compareAndSet(request.readChangeCount(), request.readChangeCount() + 1)) {
                throw new RaftRequestException(
                        RaftError.EAGAIN,
                        "an election or another change followed term=%d changeCount=%d, so the change is not in effect; repeat it"
                                .formatted(request.term(), request.readChangeCount()));
            }
            validateAddedReplicas(request.added(), added);
            CompletableFuture<Void> change = changeMembers(node, request, aliveReplicas);
            lastChange = new MemberChange(request, change);
            added.forEach(status -> lastStatusByAddress.put(status.address(), status));
            joiningAddresses.addAll(request.added());
            // Clients must learn of the added replicas from this one, because the change may remove all that they know.
            publishServiceAddresses();
            return change.whenComplete((_, _) -> request.added().forEach(joiningAddresses::remove));
        }
    }

    private List<String> listAliveReplicas(JRaftNode node, MemberChangeRequest request) {
        // JRaft's own list of live peers includes dead ones for one timeout after an election.
        List<String> remainingPeers = node.readState().members().stream()
                .filter(address ->
                        !address.equals(config.address()) && !request.removed().contains(address))
                .toList();
        // JRaft waits for a new member to catch up.
        return Stream.of(
                        List.of(config.address()),
                        client.selectCaughtUpReplicas(remainingPeers, getClusterId()),
                        request.added().stream()
                                .filter(address -> !remainingPeers.contains(address))
                                .toList())
                .flatMap(List::stream)
                .toList();
    }

    /** JRaft ends a change when an added replica misses the heartbeats of one election timeout, although its copy can take minutes. */
    private CompletableFuture<Void> changeMembers(
            JRaftNode node, MemberChangeRequest request, List<String> aliveReplicas) {
        Executor retryExecutor = CompletableFuture.delayedExecutor(
                config.electionTimeoutMillis(), TimeUnit.MILLISECONDS, blockingExecutor);
        return node.changeMembers(request.added(), request.removed(), aliveReplicas)
                .exceptionallyComposeAsync(
                        failure -> {
                            if (RaftRequestException.from(failure).error() != RaftError.ECATCHUP
                                    || !awaitParticipation(request.added())) {
                                return CompletableFuture.failedFuture(failure);
                            }
                            List<String> currentAliveReplicas = listAliveReplicas(node, request);
                            if (node.readState().term() != request.term()) {
                                return CompletableFuture.failedFuture(failure);
                            }
                            logger.warn("Continuing the addition of replicas={}, which answer again", request.added());
                            return changeMembers(node, request, currentAliveReplicas);
                        },
                        retryExecutor);
    }

    private boolean awaitParticipation(List<String> addresses) {
        return IntStream.range(0, MAX_ADDED_PROBE_COUNT)
                .anyMatch(_ -> client.requestStatuses(addresses).stream()
                                .filter(this::isParticipating)
                                .count()
                        == addresses.size());
    }

    private void validateAddedReplicas(List<String> addresses, List<ReplicaStatus> statuses) {
        for (int index = 0; statuses.size() == addresses.size() && index < addresses.size(); index++) {
            ReplicaStatus status = statuses.get(index);
            if (!status.address().equals(addresses.get(index))) {
                throw new RaftRequestException(
                        RaftError.EINVAL,
                        "replica=%s advertises address=%s, and must be added under that"
                                .formatted(addresses.get(index), status.address()));
            }
            ClusterIdentity identity = status.identity();
            if (identity != null && identity.clusterId() != getClusterId()) {
                throw new RaftRequestException(
                        RaftError.EINVAL, "replica=%s belongs to another cluster".formatted(status.address()));
            }
        }
        if (statuses.stream().filter(this::isParticipating).count() < addresses.size()) {
            throw new RaftRequestException(
                    RaftError.EHOSTDOWN, "not all of added=%s answer leader=%s".formatted(addresses, config.address()));
        }
    }

    private void publishServiceAddresses() {
        synchronized (memberChangeLock) {
            // A replica stops joining only after it has become a member, so the members are read second.
            List<String> joining = List.copyOf(joiningAddresses);
            memberAddresses = readStatus().members();
            List<String> addresses = Stream.concat(joining.stream(), memberAddresses.stream())
                    .flatMap(address -> Stream.ofNullable(lastStatusByAddress.get(address)))
                    .map(ReplicaStatus::serviceAddress)
                    .distinct()
                    .sorted()
                    .toList();
            if (!addresses.equals(serviceAddresses)) {
                serviceAddresses = addresses;
                stateMachine.publishServiceAddresses(addresses);
            }
        }
    }

    private List<ReplicaStatus> probePeers() {
        Set<String> addresses = new HashSet<>(config.replicas());
        addresses.addAll(readStatus().members());
        return client.probeReplicas(addresses).stream()
                .filter(status -> !status.address().equals(config.address()))
                .toList();
    }

    /** Copies the identity if the peers know only one, and a majority of that cluster's members is present. */
    private void copyIdentity(List<ReplicaStatus> replies) throws IOException {
        if (replies.stream()
                        .map(ReplicaStatus::identity)
                        .filter(Objects::nonNull)
                        .distinct()
                        .count()
                != 1) {
            return;
        }
        Set<String> presentReplicas = replies.stream()
                .map(ReplicaStatus::address)
                .filter(config.replicas()::contains)
                .collect(Collectors.toCollection(HashSet::new));
        presentReplicas.add(config.address());
        for (ReplicaStatus reply : replies) {
            ClusterIdentity identity = reply.identity();
            long presentCount =
                    reply.members().stream().filter(presentReplicas::contains).count();
            if (identity != null && presentCount * 2 > reply.members().size()) {
                logger.info("Copying clusterId={} from replica={}", identity.clusterId(), reply.address());
                identity.store(config.dataDirectory());
                restartRecorder.loadIndexFile(identity);
                startNode(identity);
                return;
            }
        }
    }

    private synchronized void startNode(ClusterIdentity identity) throws IOException {
        var options = new JRaftRpcClient.Options(
                transport, voteFilter, identity.clusterId(), this::canLead, damagedSnapshotHandler);
        options.setFsm(stateMachine);
        options.setServiceFactory(storage);
        // The first replica of a group that has grown must not take itself for the only member when its disk is empty.
        boolean wasOnlyMember = identity.initialMembers().equals(List.of(config.address()));
        var node = new JRaftNode(config, wasOnlyMember ? config.replicas() : identity.initialMembers(), options);
        VoteFilter.Minimum previousMinimum = restartRecorder.verifyDisk(identity, node);
        // The vote filter of a group's only member waits for nobody.
        if (previousMinimum == null
                && node.readState().members().equals(List.of(config.address()))
                && !config.listPeers().isEmpty()) {
            node.implementation().shutdown();
            throw new IOException(("this replica is the only member in its log, but replicas=%s lists others. If the "
                            + "data directory is an old copy, empty it; otherwise list only this replica")
                    .formatted(config.replicas()));
        }
        if (previousMinimum != null) {
            voteFilter.setMinimum(previousMinimum);
        }
        member = new Member(
                identity,
                node,
                new JRaftRequestHandler(
                        node.implementation(),
                        voteFilter,
                        restartRecorder::getStoredTerm,
                        storage::isLogStalled,
                        blockingExecutor));
    }

    /**
     * A leader with a stalled disk falls silent, so that its followers elect another. JRaft would keep sending heartbeats, even
     * after the term has ended, because it stops them only once it has stored the next term.
     */
    private boolean canLead() {
        JRaftNode node = findNode();
        return node != null && node.isLeaderOrTransferring() && !storage.isLogStalled();
    }

    /** A replica that replays the log of a group that has grown passes through configurations in which it is the only member. */
    private boolean canVoteForSelf() {
        JRaftNode node = findNode();
        return node == null
                ? config.listPeers().isEmpty()
                : voteFilter.allowsPreVote(node.readState().lastLogId());
    }

    private ReplicaStatus readStatus() {
        Member current = member;
        JRaftNode.State state =
                current == null ? JRaftNode.State.EMPTY : current.node().readState();
        return new ReplicaStatus(
                config.address(),
                config.name(),
                config.serviceAddress(),
                current == null ? null : current.identity(),
                state.term(),
                state.lastLogId(),
                state.isLeader(),
                state.members(),
                memberChangeCount.get(),
                voteFilter.awaitedPeers());
    }

    private void publishStatuses(ReplicaStatus local, List<ReplicaStatus> replies) {
        reachableReplicas.stream()
                .map(ReplicaStatus::address)
                .filter(address -> !address.equals(local.address())
                        && replies.stream().noneMatch(reply -> reply.address().equals(address)))
                .forEach(address -> logger.warn("Lost contact with replica={}", address));
        reachableReplicas = Stream.concat(Stream.of(local), replies.stream())
                .filter(status -> status.identity() == null || status.identity().equals(local.identity()))
                .toList();
        reachableReplicas.forEach(status -> lastStatusByAddress.put(status.address(), status));
    }

    private void logWarnings(ReplicaStatus local, List<ReplicaStatus> replies) {
        if (local.identity() == null) {
            logger.warn(
                    "Waiting to copy the cluster id from peers={}. If this is a new cluster, stop one replica and run "
                            + "'saltmarsh wallet format' on it",
                    config.listPeers());
        } else if (!voteFilter.isOpen()) {
            logger.warn(
                    "Waiting for peers={}, because this replica's disk may be old. If they are lost for good, run "
                            + "'saltmarsh wallet override-vote-filter'",
                    local.awaitedPeers());
        } else if (voteFilter.isVotingSuspended()) {
            logger.warn("This replica's storage was damaged, so it does not vote until it has copied a leader's state");
        }
        for (ReplicaStatus reply : replies) {
            if (reply.identity() != null && !reply.identity().equals(local.identity())) {
                logger.warn(
                        "Ignoring replica={}: it has {}, expected {}",
                        reply.address(),
                        reply.identity(),
                        local.identity());
            }
        }
    }
}
