package com.saltmarsh.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatchUpPacerTest {
    private static final int ENTRY_COUNT = CatchUpPacer.MAX_ENTRIES_PER_REQUEST;
    private static final int REQUEST_COUNT = 20;
    private static final long COMMITTED_INDEX = REQUEST_COUNT * ENTRY_COUNT;
    private static final int BURST_REQUEST_COUNT = 2;

    private final List<Long> sentIndexes = new ArrayList<>();
    private final List<CompletableFuture<byte[]>> transportResponses = new ArrayList<>();
    private final List<CompletableFuture<byte[]>> responses = new ArrayList<>();
    private long nowNanos;
    private final CatchUpPacer pacer = new CatchUpPacer(() -> nowNanos);

    @BeforeEach
    void recordCommits() {
        pacer.recordCommittedIndex(COMMITTED_INDEX);
    }

    @Test
    void sendsUncommittedEntriesAtOnce() {
        submitRequests(COMMITTED_INDEX);

        assertThat(sentIndexes).hasSize(REQUEST_COUNT);
    }

    @Test
    void keepsOneRequestOfCommittedEntriesInFlight() {
        submitRequests(0);
        transportResponses.get(0).complete(new byte[0]);
        assertThat(sentIndexes).hasSize(BURST_REQUEST_COUNT);

        transportResponses.get(1).completeExceptionally(new IllegalStateException());

        assertThat(sentIndexes).hasSize(BURST_REQUEST_COUNT + 1);
        assertThat(responses.get(0)).isCompleted();
        assertThat(responses.get(1)).isCompletedExceptionally();
    }

    @Test
    void sendsFiveEntriesForEveryFourThatAreCommitted() {
        submitRequests(0);

        for (int count = 1; count <= 4 * ENTRY_COUNT; count++) {
            pacer.recordCommittedIndex(COMMITTED_INDEX + count);
        }

        assertThat(sentIndexes).hasSize(BURST_REQUEST_COUNT + 5);
    }

    @Test
    void outpacesALogThatCommitsManyEntriesAtOnce() {
        submitRequests(0);

        pacer.recordCommittedIndex(COMMITTED_INDEX + 8 * ENTRY_COUNT);

        assertThat(sentIndexes).hasSize(BURST_REQUEST_COUNT + 10);
    }

    @Test
    void sendsEveryRequestInOrderWhenCommitsStall() {
        submitRequests(0);
        submitRequests(COMMITTED_INDEX);

        nowNanos += CatchUpPacer.COMMIT_STALL_NANOS + 1;
        pacer.recordCommittedIndex(COMMITTED_INDEX);

        assertThat(sentIndexes).hasSize(2 * REQUEST_COUNT).isSorted();
    }

    @Test
    void probeCancelsQueuedRequests() {
        submitRequests(0);

        submitRequest(7, 0);

        assertThat(sentIndexes).hasSize(BURST_REQUEST_COUNT + 1).endsWith(7L);
        assertThat(responses.subList(BURST_REQUEST_COUNT, REQUEST_COUNT))
                .allMatch(CompletableFuture::isCompletedExceptionally);
    }

    private void submitRequests(long previousIndex) {
        for (long index = 0; index < REQUEST_COUNT; index++) {
            submitRequest(previousIndex + index * ENTRY_COUNT, ENTRY_COUNT);
        }
    }

    private void submitRequest(long previousIndex, int entryCount) {
        AppendEntriesRequest request = AppendEntriesRequest.newBuilder()
                .setPrevLogIndex(previousIndex)
                .addAllEntries(Collections.nCopies(entryCount, EntryMeta.getDefaultInstance()))
                .buildPartial();
        responses.add(pacer.submitRequest(request, () -> {
            sentIndexes.add(previousIndex);
            transportResponses.add(new CompletableFuture<>());
            return transportResponses.getLast();
        }));
    }
}
