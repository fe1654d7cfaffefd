package com.saltmarsh.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadBarrierBatcherTest {
    private final List<CompletableFuture<Void>> requests = new ArrayList<>();
    private final Queue<Runnable> retries = new ArrayDeque<>();
    private final ReadBarrierBatcher batcher = new ReadBarrierBatcher(this::startRequest, retries::add);

    @Test
    void confirmsNoBarrierWithAnEarlierRequest() {
        CompletableFuture<Void> first = addBarrier();
        CompletableFuture<Void> second = addBarrier();
        requests.get(0).complete(null);
        assertThat(first).isCompleted();
        assertThat(second).isNotDone();

        retries.remove().run();
        assertThat(requests).hasSize(2);
        requests.get(1).complete(null);
        assertThat(second).isCompleted();
    }

    @Test
    void sendsOneRequestPerRetryIntervalForAnyNumberOfBarriers() {
        var barriers = Stream.generate(this::addBarrier).limit(2_000).toList();
        retries.remove().run();
        retries.remove().run();
        assertThat(requests).hasSize(3);

        requests.get(1).complete(null);
        assertThat(barriers).allMatch(CompletableFuture::isDone);
        retries.remove().run();
        assertThat(requests).hasSize(3);
    }

    @Test
    void repeatsAFailedRequestOnlyAfterTheRetryInterval() {
        CompletableFuture<Void> first = addBarrier();
        requests.get(0).completeExceptionally(RaftRequestException.createNotLeader());
        CompletableFuture<Void> second = addBarrier();
        assertThat(requests).hasSize(1);
        assertThat(first).isNotDone();

        retries.remove().run();
        requests.get(1).complete(null);
        assertThat(first).isCompleted();
        assertThat(second).isCompleted();
    }

    @Test
    void stopsAfterTheLastTimeoutAndStartsAgainWithoutDelay() {
        addBarrier().completeExceptionally(new TimeoutException());
        retries.remove().run();
        assertThat(retries).isEmpty();

        CompletableFuture<Void> next = addBarrier();
        assertThat(requests).hasSize(2);
        requests.get(0).complete(null);
        assertThat(next).isNotDone();
    }

    private CompletableFuture<Void> addBarrier() {
        var confirmed = new CompletableFuture<Void>();
        batcher.addBarrier(confirmed);
        return confirmed;
    }

    private CompletableFuture<Void> startRequest() {
        requests.add(new CompletableFuture<>());
        return requests.getLast();
    }
}
