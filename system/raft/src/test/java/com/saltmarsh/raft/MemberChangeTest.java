package com.saltmarsh.raft;

import static com.saltmarsh.raft.TestGroup.assertNoQuorum;
import static com.saltmarsh.raft.TestGroup.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.saltmarsh.raft.RaftTransport.TrafficClass;
import com.saltmarsh.raft.TestGroup.Member;
import com.saltmarsh.security.ClusterTls;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.commons.io.FileUtils;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberChangeTest {
    @TempDir
    Path directory;

    @Test
    void confirmsNoReadDuringUncommittedChangeToOneMember() throws Exception {
        try (var group = new TestGroup(directory, 3)) {
            assertNoQuorum(startChangeOnDisconnectedLeader(group));
        }
    }

    @Test
    void appliesCommitsAfterRestartDuringUncommittedChangeToOneMember() throws Exception {
        try (var group = new TestGroup(directory, 3)) {
            Member deposed = startChangeOnDisconnectedLeader(group);
            for (int count = 0; count < 100; count++) {
                deposed.log.appendEntry(deposed.leaderTerm, "lost".getBytes(UTF_8));
            }
            deposed.listPeers().getFirst().commitEntry("first");
            deposed.stop();
            deposed.start();
            assertThat(deposed.readEntries()).containsExactly("first");
        }
    }

    @Test
    void electsLeaderWithVoteOfReplicaThatMissedChange() throws Exception {
        try (var group = new TestGroup(directory, 3)) {
            group.members.forEach(Member::readEntries);
            Member behind = group.members.get(2);
            behind.stop();
            group.members.get(1).commitEntry("first");
            Member added = startMembers(group, 1).getFirst();
            changeMembers(group, List.of(added), group.members.subList(0, 1));
            group.members.subList(0, 2).forEach(Member::stop);
            // The restart excludes a transfer, which needs no pre-vote.
            added.stop();
            added.start();
            behind.start();
            assertThat(behind.readEntries()).containsExactly("first");
        }
    }

    @Test
    void growsFromOneReplicaWhichThenRecoversFromEmptyDisk() throws Exception {
        try (var group = new TestGroup(directory, 1)) {
            Member first = group.awaitLeader();
            first.commitEntry("first");
            changeMembers(group, startMembers(group, 2), List.of());
            first.stop();
            first.wipeDisk();
            first.start();
            group.members.forEach(member -> assertThat(member.readEntries()).containsExactly("first"));
        }
    }

    @Test
    void electsNoReplicaThatHasReplayedOnlyItsSoleMembership() throws Exception {
        try (var group = new TestGroup(directory, 1);
                var transport = new RaftTransport(ClusterTls.load(directory.resolve("secrets")))) {
            Member first = group.awaitLeader();
            changeMembers(group, startMembers(group, 2), List.of());
            group.members.forEach(Member::stop);
            first.wipeDisk();
            first.listPeers().forEach(peer -> peer.electionTimeoutMillis = 3_600_000);
            for (Member member : group.members) {
                member.start();
            }
            waitUntil(() -> readStatus(group, first).awaitedPeers().isEmpty());

            // A leader sends the log's first entry, and fails.
            long term = 100;
            var request = AppendEntriesRequest.newBuilder()
                    .setGroupId(JRaftNode.GROUP_ID)
                    .setServerId(group.members.getLast().address)
                    .setPeerId(first.address)
                    .setTerm(term)
                    .setPrevLogTerm(0)
                    .setPrevLogIndex(0)
                    .setCommittedIndex(0)
                    .addEntries(EntryMeta.newBuilder()
                            .setTerm(1)
                            .setType(EntryType.ENTRY_TYPE_CONFIGURATION)
                            .addPeers(first.address))
                    .build();
            long clusterId = readStatus(group, first).identity().clusterId();
            transport
                    .sendRequest(
                            first.address,
                            TrafficClass.DATA,
                            RequestType.APPEND_ENTRIES,
                            clusterId,
                            request.toByteArray(),
                            TestGroup.TIMEOUT.toMillis())
                    .join();
            waitUntil(() -> readStatus(group, first).term() > term);
            assertNoQuorum(first);
        }
    }

    @Test
    void announcesReplacementsOfEveryMemberThroughOldLeader() throws Exception {
        try (var group = new TestGroup(directory, 1)) {
            Member removed = group.awaitLeader();
            removed.commitEntry("first");
            changeMembers(group, startMembers(group, 2), List.of(removed));
            removed.stop();
            assertThat(removed.serviceAddresses).contains("service-of-wallet-1", "service-of-wallet-2");
            assertThat(group.members.getLast().readEntries()).containsExactly("first");
        }
    }

    @Test
    void restartsReplacementOfOnlyMemberWithItsFirstOptions() throws Exception {
        try (var group = new TestGroup(directory, 1)) {
            Member removed = group.awaitLeader();
            removed.commitEntry("first");
            Member added = startMembers(group, 1).getFirst();
            changeMembers(group, List.of(added), List.of(removed));
            group.members.forEach(Member::stop);
            added.start();
            assertThat(added.readEntries()).containsExactly("first");

            added.stop();
            added.restoreDisk(added.copyDisk());
            assertThatThrownBy(added::start).hasMessageContaining("the only member in its log");
        }
    }

    @Test
    void completesOnlyAfterAddedReplicaHasAppliedLog() throws Exception {
        try (var executor = Executors.newSingleThreadExecutor();
                var group = new TestGroup(directory, 1)) {
            Member leader = group.awaitLeader();
            leader.commitEntry("first");
            Member added = startMembers(group, 1).getFirst();
            added.applyGate = new CompletableFuture<>();
            var entriesAtCompletion = executor.submit(() -> {
                changeMembers(group, List.of(added), List.of());
                return List.copyOf(added.entries);
            });
            waitUntil(() -> readStatus(group, added).members().contains(added.address));
            assertThatThrownBy(() -> entriesAtCompletion.get(500, TimeUnit.MILLISECONDS))
                    .isInstanceOf(TimeoutException.class);
            added.applyGate.complete(null);
            assertThat(entriesAtCompletion.get()).containsExactly("first");
        }
    }

    @Test
    void refusesReplicaUnderAnotherAddressThanItAdvertises() throws Exception {
        try (var group = new TestGroup(directory, 1)) {
            group.awaitLeader();
            String address = startMembers(group, 1).getFirst().address;
            ReplicaStatus leader = group.client.findLeader(group.listAddresses());
            assertThatThrownBy(() -> group.client.changeMembers(
                            leader, List.of(address.replace("127.0.0.1", "localhost")), List.of()))
                    .isInstanceOfSatisfying(
                            RaftRequestException.class,
                            refusal -> assertThat(refusal.isInvalidRequest()).isTrue())
                    .hasMessageContaining("advertises address=" + address);
        }
    }

    @Test
    void reliesOnNoMemberThatHasNotCaughtUp() throws Exception {
        try (var group = new TestGroup(directory, 3)) {
            group.members.forEach(Member::readEntries);
            Member leader = group.awaitLeader();
            Member behind = leader.listPeers().getFirst();
            List<Member> removed = List.of(leader.listPeers().getLast());
            behind.applyGate = new CompletableFuture<>();
            leader.commitEntry("first");

            assertThatThrownBy(() -> changeMembers(group, List.of(), removed)).hasMessageContaining("aliveCount=1");
            assertThatThrownBy(() -> group.client.transferLeadership(group.listAddresses(), behind.address))
                    .hasMessageContaining("has not caught up");

            behind.applyGate.complete(null);
            assertThat(behind.readEntries()).containsExactly("first");
            changeMembers(group, List.of(), removed);
        }
    }

    @Test
    void repeatedRequestWaitsForChangeThatOutlastsItsTimeout() throws Exception {
        try (var group = new TestGroup(directory, 3)) {
            group.members.forEach(Member::readEntries);
            Member leader = group.awaitLeader();
            List<String> removed = List.of(leader.listPeers().getFirst().address);
            Member slow = startMembers(group, 1).getFirst();
            slow.snapshotLoadGate = new CompletableFuture<>();
            leader.truncateLog();

            for (int attempt = 0; attempt < 2; attempt++) {
                assertThatThrownBy(() -> group.client.changeMembers(
                                readStatus(group, leader), List.of(slow.address), removed, 1_000))
                        .isInstanceOfSatisfying(
                                RaftRequestException.class,
                                failure -> assertThat(failure.isInProgress())
                                        .as(failure.getMessage())
                                        .isTrue());
                // A refused change must not replace the running one.
                assertThatThrownBy(() -> group.client.changeMembers(readStatus(group, leader), List.of(), removed))
                        .isInstanceOf(RaftRequestException.class);
            }

            slow.snapshotLoadGate.complete(null);
            group.client.changeMembers(readStatus(group, leader), List.of(slow.address), removed);
            assertThat(readStatus(group, leader).members())
                    .contains(slow.address)
                    .doesNotContainAnyElementsOf(removed);
        }
    }

    @Test
    void continuesAdditionAfterCopyingReplicaMissesHeartbeats() throws Exception {
        try (var executor = Executors.newSingleThreadExecutor();
                var group = new TestGroup(directory, 1)) {
            Member leader = group.awaitLeader();
            Member slow = startMembers(group, 1).getFirst();
            slow.snapshotLoadGate = new CompletableFuture<>();
            leader.truncateLog();
            var change = executor.submit(() -> {
                changeMembers(group, List.of(slow), List.of());
                return readStatus(group, leader).members();
            });
            waitUntil(() -> slow.snapshotLoadGate.getNumberOfDependents() > 0);

            slow.pauseNode(Duration.ofMillis(3 * TestGroup.ELECTION_TIMEOUT_MILLIS));
            slow.snapshotLoadGate.complete(null);

            assertThat(change.get()).contains(slow.address);
        }
    }

    @Test
    void abortsAdditionOfReplicaThatHasStopped() throws Exception {
        try (var executor = Executors.newSingleThreadExecutor();
                var group = new TestGroup(directory, 1)) {
            Member leader = group.awaitLeader();
            Member slow = startMembers(group, 1).getFirst();
            slow.snapshotLoadGate = new CompletableFuture<>();
            leader.truncateLog();
            var change = executor.submit(() -> {
                changeMembers(group, List.of(slow), List.of());
                return null;
            });
            waitUntil(() -> slow.snapshotLoadGate.getNumberOfDependents() > 0);

            slow.disconnect();

            assertThatThrownBy(change::get).hasMessageContaining("failed to catch up");
            assertThat(readStatus(group, leader).members()).containsExactly(leader.address);
        }
    }

    @Test
    void drainingLeaderTransfersLeadershipDuringAddition() throws Exception {
        try (var group = new TestGroup(directory, 3)) {
            Member leader = group.awaitLeader();
            Member slow = startMembers(group, 1).getFirst();
            slow.snapshotLoadGate = new CompletableFuture<>();
            leader.truncateLog();
            assertThatThrownBy(() -> group.client.changeMembers(
                            readStatus(group, leader), List.of(slow.address), List.of(), 1_000))
                    .hasMessageContaining("still copying");

            leader.log.transferLeadership(TestGroup.TIMEOUT);

            assertThat(leader.log.isLeading()).isFalse();
            slow.snapshotLoadGate.complete(null);
            changeMembers(group, List.of(slow), List.of());
            assertThat(readStatus(group, group.awaitLeader()).members()).hasSize(4);
        }
    }

    @Test
    void callsNoChangeInvalidWhileEarlierOneCanStillCommit() throws Exception {
        try (var group = new TestGroup(directory, 1)) {
            Member leader = group.awaitLeader();
            Member slow = startMembers(group, 1).getFirst();
            slow.snapshotLoadGate = new CompletableFuture<>();
            leader.truncateLog();
            List<String> added = List.of(slow.address);
            List<String> alias = List.of(slow.address.replace("127.0.0.1", "localhost"));
            assertThatThrownBy(() -> group.client.changeMembers(readStatus(group, leader), added, List.of(), 1_000))
                    .hasMessageContaining("still copying");

            for (ThrowingCallable change : List.<ThrowingCallable>of(
                    () -> group.client.changeMembers(readStatus(group, leader), List.of(), added),
                    () -> group.client.changeMembers(readStatus(group, leader), alias, List.of()))) {
                assertThatThrownBy(change)
                        .isInstanceOfSatisfying(
                                RaftRequestException.class,
                                failure ->
                                        assertThat(failure.isInvalidRequest()).isFalse())
                        .hasMessageContaining("earlier change");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void electsLeaderWhenOnlyRemovedReplicaHasEndOfChange(boolean hasRebooted) throws Exception {
        try (var group = new TestGroup(directory, 2);
                var transport = new RaftTransport(ClusterTls.load(directory.resolve("secrets")))) {
            Member removed = group.members.getFirst();
            Member remaining = group.members.getLast();
            ReplicaStatus status = stopElections(group);
            appendChange(transport, status, remaining, remaining, /* includesEnd= */ false);
            appendChange(transport, status, removed, remaining, /* includesEnd= */ true);
            group.members.forEach(Member::stop);
            if (hasRebooted) {
                FileUtils.cleanDirectory(group.runtimeDirectory.toFile());
            }

            for (Member member : group.members) {
                member.electionTimeoutMillis = TestGroup.ELECTION_TIMEOUT_MILLIS;
                member.start();
            }

            remaining.commitEntry("second");
            assertThat(remaining.readEntries()).containsExactly("first", "second");
            waitUntil(() -> remaining.leaderTerm != 0
                    && readStatus(group, remaining).members().equals(List.of(remaining.address)));
            removed.stop();
            remaining.commitEntry("third");
        }
    }

    @Test
    void electsNoRemovedReplicaForEmptiedSuccessor() throws Exception {
        try (var group = new TestGroup(directory, 2);
                var transport = new RaftTransport(ClusterTls.load(directory.resolve("secrets")))) {
            Member removed = group.members.getFirst();
            Member remaining = group.members.getLast();
            appendChange(transport, stopElections(group), removed, remaining, /* includesEnd= */ true);
            group.members.forEach(Member::stop);
            remaining.wipeDisk();

            for (Member member : group.members) {
                member.electionTimeoutMillis = TestGroup.ELECTION_TIMEOUT_MILLIS;
                member.start();
            }

            waitUntil(() -> readStatus(group, remaining).awaitedPeers().isEmpty());
            assertNoQuorum(remaining);
            assertNoQuorum(removed);
        }
    }

    /** Commits an entry, and restarts the members as followers with equal logs. Returns the first member's status. */
    private static ReplicaStatus stopElections(TestGroup group) throws Exception {
        group.members.getFirst().commitEntry("first");
        group.members.forEach(Member::readEntries);
        for (Member member : group.members) {
            member.electionTimeoutMillis = 3_600_000;
        }
        group.members.forEach(Member::stop);
        for (Member member : group.members) {
            member.start();
        }
        return readStatus(group, group.members.getFirst());
    }

    /** Acts as a leader that removes every member of {@code status} except {@code remaining}, and then fails. */
    private static void appendChange(
            RaftTransport transport, ReplicaStatus status, Member receiver, Member remaining, boolean includesEnd) {
        long term = status.term() + 100;
        var entry = EntryMeta.newBuilder()
                .setTerm(term)
                .setType(EntryType.ENTRY_TYPE_CONFIGURATION)
                .addPeers(remaining.address);
        var request = AppendEntriesRequest.newBuilder()
                .setGroupId(JRaftNode.GROUP_ID)
                .setServerId(status.address())
                .setPeerId(receiver.address)
                .setTerm(term)
                .setPrevLogTerm(status.lastLogId().term())
                .setPrevLogIndex(status.lastLogId().index())
                .setCommittedIndex(0)
                .addEntries(entry.clone().addAllOldPeers(status.members()));
        if (includesEnd) {
            request.addEntries(entry);
        }
        transport
                .sendRequest(
                        receiver.address,
                        TrafficClass.DATA,
                        RequestType.APPEND_ENTRIES,
                        status.identity().clusterId(),
                        request.build().toByteArray(),
                        TestGroup.TIMEOUT.toMillis())
                .join();
    }

    /** The long election timeout keeps the leader in its term without a quorum. */
    private static Member startChangeOnDisconnectedLeader(TestGroup group) throws Exception {
        group.members.forEach(Member::readEntries);
        Member leader = group.awaitLeader();
        leader.getNode().implementation().getOptions().setElectionTimeoutMs(3_600_000);
        leader.disconnect();
        var _ = leader.getNode().changeMembers(List.of(), listAddresses(leader.listPeers()), List.of(leader.address));
        return leader;
    }

    private static List<Member> startMembers(TestGroup group, int count) throws IOException {
        List<Member> members = new ArrayList<>();
        while (members.size() < count) {
            members.add(group.addMember());
            members.getLast().start();
        }
        return members;
    }

    private static void changeMembers(TestGroup group, List<Member> added, List<Member> removed)
            throws InterruptedException {
        group.client.changeMembers(
                group.client.findLeader(group.listAddresses()), listAddresses(added), listAddresses(removed));
    }

    private static List<String> listAddresses(List<Member> members) {
        return members.stream().map(member -> member.address).toList();
    }

    private static ReplicaStatus readStatus(TestGroup group, Member member) {
        return group.client.requestStatuses(List.of(member.address)).getFirst();
    }
}
