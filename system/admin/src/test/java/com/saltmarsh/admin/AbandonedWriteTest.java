package com.saltmarsh.admin;

import static com.saltmarsh.admin.ApiCaller.formatCampaign;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.admin.ApiCaller.Reply;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.http.ArrivalTime;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AdminCommand.WriteRequest;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.WriteOrder.TargetKind;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** In these tests the connection of a delayed write stays open, as it does after a lost FIN or behind a proxy. */
class AbandonedWriteTest extends AdminApiFixture {
    private static final WriteRequest OTHER_REQUEST = new WriteRequest(7, TargetKind.CAMPAIGN, "sale", 0);

    private final CompletableFuture<CommandResult> otherResult = new CompletableFuture<>();

    @Test
    void refusesRaiseThatWaitedAtBarrierDuringLaterWrite() {
        var laterWrite = new CompletableFuture<Reply>();
        wallet.ledgerListener = _ -> {
            if (!Thread.holdsLock(wallet)) {
                wallet.ledgerListener = _ -> {};
                laterWrite.complete(sendLater(() -> putBudget(BUDGET_MICROS)));
            }
        };

        assertSuperseded(putBudget(9_000_000));

        laterWrite.join().expectStatus(200);
        assertThat(getStoredNumber("budget_micros")).isEqualTo(BUDGET_MICROS);
    }

    @Test
    void refusesNumberedRaiseAfterLaterWriteWithinArrivalWindow() {
        wallet.beforeProposal = command -> {
            if (command instanceof AdminCommand.Conditional) {
                wallet.beforeProposal = _ -> {};
                sendAction("pause").expectStatus(200);
            }
        };

        assertSuperseded(putBudget(9_000_000));
        assertThat(getStoredText("status")).isEqualTo("paused");
    }

    @Test
    void refusesRaiseAfterLaterWriteWithinArrivalWindow() {
        wallet.beforeProposal = _ -> {
            wallet.beforeProposal = _ -> {};
            commitPause();
        };

        assertSuperseded(putBudget(9_000_000));
        assertPauseIsInEffect();
    }

    @Test
    @ExpectedToFail("A request that a proxy has held has the same bytes and arrival time as a new one")
    void refusesRequestThatProxyHeldDuringLaterWrite() throws Exception {
        URI server = URI.create(admin.baseUrl());
        try (var proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            try (var caller = new Socket(proxy.getInetAddress(), proxy.getLocalPort())) {
                caller.getOutputStream().write(formatResumption());
            }
            sendAction("pause").expectStatus(200);
            try (var downstream = proxy.accept();
                    var upstream = new Socket(server.getHost(), server.getPort())) {
                upstream.getOutputStream().write(downstream.getInputStream().readAllBytes());
                upstream.getInputStream().transferTo(OutputStream.nullOutputStream());
            }
        }

        assertThat(getStoredText("status")).isEqualTo("paused");
    }

    @Test
    void appliesConcurrentWritesInArrivalOrderAfterTheArrivalWindow() {
        wallet.clockStep = Duration.ZERO;
        var numberedWrites = new Semaphore(0);
        var isWindowOver = new CompletableFuture<Boolean>();
        wallet.afterProposal = _ -> numberedWrites.release();
        wallet.beforeProposal = command -> {
            if (command instanceof AdminCommand.Conditional) {
                isWindowOver.join();
            }
        };
        List<CompletableFuture<Reply>> replies = IntStream.rangeClosed(1, 16)
                .mapToObj(index -> {
                    var reply = CompletableFuture.supplyAsync(
                            () -> putBudget(BUDGET_MICROS + index), Thread::startVirtualThread);
                    numberedWrites.acquireUninterruptibly();
                    return reply;
                })
                .toList();

        wallet.writeDelay = Duration.ofHours(1);
        isWindowOver.complete(true);

        replies.forEach(reply -> reply.join().expectStatus(200));
        assertThat(getStoredNumber("budget_micros")).isEqualTo(BUDGET_MICROS + 16);
    }

    @Test
    @ExpectedToFail(value = "journal/bug-many-open-writes.md", withExceptions = AssertionError.class)
    void appliesQueuedWritesThatOutlastTheDelayOfLaterWrite() {
        List<WriteRequest> requests = LongStream.rangeClosed(1, 50)
                .mapToObj(id -> new WriteRequest(id, TargetKind.CAMPAIGN, "sale", 0))
                .toList();
        wallet.applyCommand(new AdminCommand.OpenWrites(requests, List.of(), wallet.epochMillis));
        Queue<CommandResult> results = new ConcurrentLinkedQueue<>();
        Runnable commitNextWrite =
                () -> wallet.readLedger(ledger -> ledger.getWriteOrder().findOpenWrite(results.size() + 1))
                        .thenAccept(open -> results.add(wallet.applyCommand(new AdminCommand.Conditional(
                                open.writeNumber() - 1,
                                createStatusCommand(Campaign.Status.ACTIVE),
                                Long.MAX_VALUE,
                                open.request().writeId()))))
                        .join();
        // Each poll of the waiting pause takes 1 s on the wallet's clock, in which one queued write commits.
        wallet.ledgerListener = _ -> {
            if (!Thread.holdsLock(wallet) && results.size() < requests.size()) {
                commitNextWrite.run();
            }
        };

        sendAction("pause").expectStatus(200);
        while (results.size() < requests.size()) {
            commitNextWrite.run();
        }

        assertThat(results).hasOnlyElementsOfType(CommandResult.CampaignsPut.class);
    }

    @Test
    @Timeout(60)
    void doesNotWaitForRefusedWrites() {
        wallet.clockStep = Duration.ZERO;
        putBudget(0).expectStatus(400);
        putBudget(5, "If-Match", "\"99\"").expectStatus(412);
        importCsv("id,budget_usd\nsale,none").expectStatus(400);

        sendAction("pause").expectStatus(200);
    }

    @Test
    @ExpectedToFail("A pause waits only 4 s for an import, which must not overwrite it afterwards")
    void appliesImportThatOutlastsTheDelayOfLaterWrites() {
        var laterWrite = sendBefore(AdminCommand.StageCampaigns.class, () -> sendAction("pause"));

        Reply importReply = sendLargeImport();

        laterWrite.join().expectStatus(200);
        assertThat(getStoredText("status")).isEqualTo("paused");
        importReply.expectStatus(200);
    }

    @Test
    void pollsNoOpenWritesThatAreExpiredOrOfAnotherTarget() throws InterruptedException {
        var expired = new WriteRequest(1, TargetKind.CAMPAIGN, "sale", 0);
        var unrelated = new WriteRequest(2, TargetKind.CAMPAIGN, "other", 0);
        wallet.applyCommand(new AdminCommand.OpenWrites(List.of(expired), List.of(), wallet.epochMillis - 60_000));
        wallet.applyCommand(new AdminCommand.OpenWrites(List.of(unrelated), List.of(), wallet.epochMillis));
        Queue<Object> polledWrites = new ConcurrentLinkedQueue<>();
        Thread testThread = Thread.currentThread();
        wallet.readListener = result -> {
            if (Thread.currentThread().equals(testThread)) {
                polledWrites.add(result);
            }
        };

        new WriteSequencer(new LedgerClient(wallet), wallet).awaitEarlierWrites(OTHER_REQUEST, Long.MAX_VALUE);

        assertThat(polledWrites).containsExactly(List.of());
    }

    @Test
    void numbersEarlierWriteOfAnotherReplicaFirst() {
        PendingWrites follower = wallet.addReplica();
        wallet.peers.put("follower", follower::requestReport);
        var raise = follower.addWrite(OTHER_REQUEST, createArrivalTime(Duration.ofSeconds(-10)));

        sendAction("pause").expectStatus(200);

        assertThat(raise).isCompleted();
        assertThat(commitOtherWrite(raise.join(), Campaign.Status.ACTIVE))
                .hasFieldOrPropertyWithValue("reason", CommandResult.Reason.SUPERSEDED);
    }

    @Test
    void appliesLaterWriteOfAnotherReplicaAfterwards() {
        PendingWrites follower = wallet.addReplica();
        var pause = new CompletableFuture<PendingWrites.Numbering>();
        wallet.writeDelay = Duration.ZERO;
        var isFirstReport = new AtomicBoolean(true);
        wallet.peers.put("follower", () -> {
            if (isFirstReport.getAndSet(false)) {
                var _ = follower.addWrite(OTHER_REQUEST, ArrivalTime.createCurrent())
                        .thenAccept(pause::complete);
            }
            return follower.requestReport();
        });

        putBudget(2_000_000).expectStatus(200);
        wallet.getWriteNumberer()
                .openWrite(new WriteRequest(8, TargetKind.NODE, "", 0), ArrivalTime.createCurrent())
                .join();

        assertThat(commitOtherWrite(pause.join(), Campaign.Status.PAUSED))
                .isInstanceOf(CommandResult.CampaignsPut.class);
    }

    @Test
    void refusesWriteOfReplicaThatDidNotReportInTime() {
        PendingWrites follower = wallet.addReplica();
        wallet.peers.put("follower", CompletableFuture::new);

        assertHeldResumptionIsSuperseded(follower, createArrivalTime(Duration.ZERO));
    }

    @Test
    void refusesWriteThatItsReplicaReadOnlyAfterReporting() {
        PendingWrites follower = wallet.addReplica();
        wallet.peers.put("follower", follower::requestReport);

        assertHeldResumptionIsSuperseded(follower, createArrivalTime(Duration.ZERO));
    }

    @Test
    void refusesWriteThatWasReportedOverSlowLink() {
        PendingWrites follower = wallet.addReplica();
        wallet.writeDelay = Duration.ZERO;
        var resumption = follower.addWrite(OTHER_REQUEST, ArrivalTime.createCurrent());
        wallet.peers.put(
                "follower",
                () -> follower.requestReport()
                        .thenApplyAsync(
                                report -> report, CompletableFuture.delayedExecutor(150, TimeUnit.MILLISECONDS)));
        sendAction("pause").expectStatus(200);
        wallet.peers.clear();

        new WriteNumberer(wallet, follower, wallet)
                .openWrite(new WriteRequest(8, TargetKind.NODE, "", 0), ArrivalTime.createCurrent())
                .join();

        assertThat(commitOtherWrite(resumption.join(), Campaign.Status.ACTIVE))
                .hasFieldOrPropertyWithValue("reason", CommandResult.Reason.SUPERSEDED);
    }

    @Test
    void refusesWriteWhoseLargeBodyMovedItsArrivalTime() {
        PendingWrites follower = wallet.addReplica();
        wallet.peers.put("follower", follower::requestReport);
        wallet.writeDelay = Duration.ZERO;
        long earliestNanos = System.nanoTime();
        sendAction("pause").expectStatus(200);
        var arrival = new ArrivalTime(earliestNanos, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(50), true);

        var numbering = new WriteNumberer(wallet, follower, wallet).openWrite(OTHER_REQUEST, arrival);

        assertThat(commitOtherWrite(numbering.join(), Campaign.Status.ACTIVE))
                .hasFieldOrPropertyWithValue("reason", CommandResult.Reason.SUPERSEDED);
    }

    /** The loop stalls while a resumption, another replica's pause and more data arrive, in that order. */
    @ParameterizedTest
    @MethodSource("listLaterData")
    void refusesWriteWhoseArrivalTimeWasMovedByLaterData(String body, String laterData) throws Exception {
        var isLoopPaused = new CompletableFuture<Boolean>();
        var isLoopResumed = new CompletableFuture<Boolean>();
        URI server = URI.create(admin.baseUrl());
        wallet.writeDelay = Duration.ZERO;
        sendAction("resume").expectStatus(200);
        try (var socket = new Socket(server.getHost(), server.getPort())) {
            socket.setTcpNoDelay(true);
            // A report that the stalled replica has made, so that it does not count as omitted.
            long replicaId = wallet.pendingWrites.requestReport().join().replicaId();
            group.execute(() -> {
                isLoopPaused.complete(true);
                isLoopResumed.join();
            });
            isLoopPaused.join();
            socket.getOutputStream()
                    .write(
                            "POST /v1/campaigns/sale:resume HTTP/1.1\r\nAuthorization: Bearer %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n"
                                    .formatted(admin.token(), body.length())
                                    .getBytes(UTF_8));
            Thread.sleep(30);
            commitWrite(OTHER_REQUEST, createStatusCommand(Campaign.Status.PAUSED), List.of(replicaId));
            Thread.sleep(30);
            socket.getOutputStream().write((body + laterData).getBytes(UTF_8));
            isLoopResumed.complete(true);

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("\"superseded\":true");
        } finally {
            isLoopResumed.complete(true);
        }
        assertPauseIsInEffect();
    }

    static List<Arguments> listLaterData() {
        return List.of(
                Arguments.of("", "GET /healthz HTTP/1.1\r\n\r\n"), Arguments.of("", "GET /he"), Arguments.of("{}", ""));
    }

    @Test
    @ExpectedToFail(
            value = "journal/bug-abandoned-write.md: imprecise arrival times",
            withExceptions = AssertionError.class)
    void numbersWritesInArrivalOrderWithinErrorOfEstimate() {
        PendingWrites follower = wallet.addReplica();
        wallet.peers.put("follower", follower::requestReport);
        long firstNanos = System.nanoTime() - TimeUnit.SECONDS.toNanos(1);
        // The first write arrives at firstNanos, and its estimate is two kernel ticks late. The second arrives 1 ms
        // after it.
        var first = follower.addWrite(
                OTHER_REQUEST, new ArrivalTime(firstNanos, firstNanos + TimeUnit.MILLISECONDS.toNanos(8)));
        long secondNanos = firstNanos + TimeUnit.MILLISECONDS.toNanos(1);
        var second = follower.addWrite(
                new WriteRequest(8, TargetKind.CAMPAIGN, "sale", 0), new ArrivalTime(secondNanos, secondNanos));

        new WriteNumberer(wallet, follower, wallet)
                .openWrite(new WriteRequest(9, TargetKind.NODE, "", 0), ArrivalTime.createCurrent())
                .join();

        assertThat(first.join().writeNumber()).isLessThan(second.join().writeNumber());
    }

    @Test
    @ExpectedToFail(value = "journal/bug-abandoned-write.md: a slow link", withExceptions = AssertionError.class)
    void appliesLaterConcurrentWriteThatWasReportedOverSlowLink() {
        PendingWrites follower = wallet.addReplica();
        wallet.writeDelay = Duration.ZERO;
        var resumption = new CompletableFuture<PendingWrites.Numbering>();
        var isFirstReport = new AtomicBoolean(true);
        wallet.peers.put("follower", () -> {
            if (isFirstReport.getAndSet(false)) {
                var _ = follower.addWrite(OTHER_REQUEST, ArrivalTime.createCurrent())
                        .thenAccept(resumption::complete);
            }
            return follower.requestReport()
                    .thenApplyAsync(report -> report, CompletableFuture.delayedExecutor(30, TimeUnit.MILLISECONDS));
        });
        sendAction("pause").expectStatus(200);
        wallet.peers.clear();

        new WriteNumberer(wallet, follower, wallet)
                .openWrite(new WriteRequest(8, TargetKind.NODE, "", 0), ArrivalTime.createCurrent())
                .join();

        assertThat(commitOtherWrite(resumption.join(), Campaign.Status.ACTIVE))
                .isInstanceOf(CommandResult.CampaignsPut.class);
    }

    @Test
    void refusesNodeRemovalThatAnotherReplicaOvertook() {
        wallet.beforeProposal = _ -> {
            wallet.beforeProposal = _ -> {};
            commitWithoutReport(new WriteRequest(7, TargetKind.NODE, "", 0), new AdminCommand.RemoveNode("gateway-0"));
        };

        assertSuperseded(admin.sendRequest("DELETE", "/v1/nodes/gateway-0", ""));
    }

    @Test
    void appliesWriteAfterThoseOfItsConnectionEvenWithoutReport() throws Exception {
        omitReports();
        assertPipelinedWritesApply("");
    }

    @Test
    void appliesWriteAfterRefusedOneOfItsConnectionEvenWithoutReport() throws Exception {
        omitReports();
        assertPipelinedWritesApply("\r\nIf-Match: \"99\"");
    }

    @Test
    void appliesPipelinedWritesOfEveryKindEvenWithoutReport() throws Exception {
        omitReports();
        String creation = formatCampaign("new", DOMAIN, BUDGET_MICROS, PRICE_MICROS);
        String file = creation + formatCampaign("sale", DOMAIN, 9_000_000, PRICE_MICROS);

        assertThat(sendPipelinedRequests(
                        formatRequest("POST /v1/campaigns/new:pause", "", ""),
                        formatRequest("PUT /v1/campaigns/new", "", creation),
                        formatRequest("POST /v1/campaigns/sale:resume", "", ""),
                        formatRequest("POST /v1/campaigns:import", "", file),
                        formatRequest("POST /v1/campaigns/sale:pause", "", ""),
                        formatRequest("DELETE /v1/nodes/absent", "", ""),
                        formatRequest("DELETE /v1/nodes/absent", "", "")))
                .containsExactly(404, 201, 200, 200, 200, 404, 404);
        assertThat(getStoredText("status")).isEqualTo("paused");
    }

    /** The pause has the lowest number. It commits either at once, or just before the refusal is recorded. */
    @ParameterizedTest
    @ValueSource(classes = {AdminCommand.OpenWrites.class, AdminCommand.RecordWrite.class})
    void refusesPipelinedWriteAfterRefusalThatHidesLaterPause(Class<?> commandType) throws Exception {
        wallet.writeDelay = Duration.ZERO;
        var pause = new CompletableFuture<PendingWrites.Numbering>();
        wallet.beforeProposal = command -> {
            if (!pause.isDone()) {
                wallet.applyCommand(new AdminCommand.OpenWrites(List.of(OTHER_REQUEST), List.of(), wallet.epochMillis));
                long number = wallet.readLedger(ledger -> ledger.getWriteOrder().getWriteCount())
                        .join();
                pause.complete(new PendingWrites.Numbering(number, number - 1));
            }
            if (commandType.isInstance(command) && !otherResult.isDone()) {
                otherResult.complete(commitOtherWrite(pause.join(), Campaign.Status.PAUSED));
            }
        };

        assertThat(sendPipelinedRequests(
                        formatRequest("POST /v1/campaigns/sale:resume", "If-Match: \"99\"\r\n", ""),
                        formatRequest("POST /v1/campaigns/sale:resume", "", "")))
                .containsExactly(412, 503);
        assertPauseIsInEffect();
    }

    private String formatRequest(String methodAndPath, String headers, String body) {
        return "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n%s"
                .formatted(methodAndPath, admin.token(), headers, body.length(), body);
    }

    /** Returns the statuses of the responses. */
    private List<Integer> sendPipelinedRequests(String... requests) throws IOException {
        URI server = URI.create(admin.baseUrl());
        try (var socket = new Socket(server.getHost(), server.getPort());
                var responses = new Scanner(socket.getInputStream(), UTF_8)) {
            socket.getOutputStream().write(String.join("", requests).getBytes(UTF_8));
            return responses
                    .findAll("HTTP/1.1 (\\d{3}) ")
                    .limit(requests.length)
                    .map(match -> Integer.valueOf(match.group(1)))
                    .toList();
        }
    }

    private void omitReports() {
        wallet.writeDelay = Duration.ZERO;
        // An entry without this replica's report restricts every write that is waiting.
        wallet.beforeProposal = command -> {
            if (command instanceof AdminCommand.OpenWrites) {
                wallet.applyCommand(new AdminCommand.OpenWrites(List.of(), List.of(), 0));
            }
        };
    }

    @Test
    void appliesPipelinedWritesInOrder() throws Exception {
        wallet.writeDelay = Duration.ZERO;
        assertPipelinedWritesApply("");
    }

    private void assertPipelinedWritesApply(String firstRequestHeaders) throws Exception {
        URI server = URI.create(admin.baseUrl());
        try (var socket = new Socket(server.getHost(), server.getPort())) {
            String headers = "\r\nAuthorization: Bearer %s\r\n\r\n".formatted(admin.token());
            String requests = "POST /v1/campaigns/sale:resume HTTP/1.1" + firstRequestHeaders + headers
                    + "POST /v1/campaigns/sale:pause HTTP/1.0" + headers;
            socket.getOutputStream().write(requests.getBytes(UTF_8));

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .doesNotContain("superseded");
        }
        assertThat(getStoredText("status")).isEqualTo("paused");
    }

    @Test
    void doesNotRepeatRaiseThatLaterWriteSuperseded() {
        var laterWrite = sendBefore(AdminCommand.Conditional.class, () -> sendAction("pause"));

        assertSuperseded(putBudget(9_000_000));

        laterWrite.join().expectStatus(200);
        assertThat(getStoredText("status")).isEqualTo("paused");
    }

    @Test
    void refusesAndDropsImportThatWasStagedDuringLaterWrite() {
        var laterWrite = sendBefore(AdminCommand.StageCampaigns.class, () -> sendAction("pause"));

        assertSuperseded(sendLargeImport());

        laterWrite.join().expectStatus(200);
        assertThat(getStoredText("status")).isEqualTo("paused");
        LedgerSnapshot snapshot = wallet.readLedger(Ledger::captureSnapshot).join();
        assertThat(snapshot.campaigns().stagedImports()).isEmpty();
    }

    @Test
    void appliesPauseAfterTheImportDuringWhichItArrived() {
        pauseDuringImport(this::sendLargeImport);

        assertThat(getStoredNumber("budget_micros")).isEqualTo(9_000_000);
        assertThat(getStoredText("status")).isEqualTo("paused");
    }

    @Test
    void appliesPauseAfterTheImportThatSkipsItsCampaign() {
        String export = admin.sendGet("/v1/campaigns:export").getBody() + "\n".repeat(20_000);
        putBudget(2_000_000).expectStatus(200);

        pauseDuringImport(() -> admin.sendRequest("POST", "/v1/campaigns:import", export));

        assertThat(getStoredText("status")).isEqualTo("paused");
    }

    @Test
    void refusesWriteWhoseCountWasReadBeforeTheCommitOfAnOpenImport() {
        var count = sendBefore(AdminCommand.Conditional.class, () -> admin.sendGet("/v1/cluster/write-count"));
        sendLargeImport().expectStatus(200);

        assertSuperseded(putBudget(
                50_000_000,
                "X-Write-Count",
                count.join().expectStatus(200).required("write_count").asText()));
    }

    @Test
    void opensImportBeforeItsUploadEnds() throws Exception {
        var command = new CompletableFuture<AdminCommand>();
        wallet.afterProposal = command::complete;
        URI server = URI.create(admin.baseUrl());
        try (var socket = new Socket(server.getHost(), server.getPort())) {
            socket.getOutputStream().write(formatImportHeaders());

            assertThat(command).succeedsWithin(Duration.ofSeconds(60)).isInstanceOf(AdminCommand.OpenWrites.class);
        }
    }

    @Test
    void delaysOtherWritesUntilSupersededCallerHasRetried() {
        String retryId = sendSupersededAttempt("/v1/campaigns/sale:pause", "");
        var retry = new CompletableFuture<Reply>();
        var barrierCount = new AtomicInteger();
        wallet.ledgerListener = _ -> {
            // A write that does not wait has three barriers.
            if (!Thread.holdsLock(wallet) && barrierCount.incrementAndGet() == 4) {
                retry.complete(sendAction("pause", "X-Write-Count", readWriteCount(), "X-Retry-Id", retryId));
            }
        };

        putBudget(2_000_000).expectStatus(200);

        assertThat(retry).isCompletedWithValueMatching(reply -> reply.getStatus() == 200);
        assertThat(getStoredNumber("budget_micros")).isEqualTo(2_000_000);
    }

    @Test
    void keepsTheNumberOfEachSupersededCaller() {
        admin.putCampaign("other", DOMAIN, BUDGET_MICROS, PRICE_MICROS).expectStatus(201);
        String retryId = sendSupersededAttempt("/v1/campaigns/sale:pause", "");
        String otherRetryId = sendSupersededAttempt("/v1/campaigns/other:pause", "");
        var edit = startWrite(() -> putBudget(2_000_000));
        admin.sendRequest(
                        "POST",
                        "/v1/campaigns/other:pause",
                        "",
                        "X-Write-Count",
                        readWriteCount(),
                        "X-Retry-Id",
                        otherRetryId)
                .expectStatus(200);

        sendAction("pause", "X-Write-Count", readWriteCount(), "X-Retry-Id", retryId)
                .expectStatus(200);

        edit.join().expectStatus(200);
        assertThat(getStoredText("status")).isEqualTo("active");
    }

    @Test
    void dropsSupersededAttemptThatIsNotRepeated() throws Exception {
        String retryId = sendSupersededAttempt("/v1/campaigns/sale:pause", "");
        var commands = new LinkedBlockingQueue<AdminCommand>();
        wallet.afterProposal = commands::add;

        wallet.clockStep = Duration.ofSeconds(1);

        assertThat(commands.poll(20, TimeUnit.SECONDS)).isEqualTo(new AdminCommand.DropWrite(Long.parseLong(retryId)));
    }

    @Test
    void dropsImportWhoseUploadIsAborted() throws Exception {
        var commands = new LinkedBlockingQueue<AdminCommand>();
        wallet.afterProposal = commands::add;
        URI server = URI.create(admin.baseUrl());
        try (var socket = new Socket(server.getHost(), server.getPort())) {
            socket.getOutputStream().write(formatImportHeaders());
            assertThat(commands.poll(20, TimeUnit.SECONDS)).isInstanceOf(AdminCommand.OpenWrites.class);
        }

        assertThat(commands.poll(20, TimeUnit.SECONDS)).isInstanceOf(AdminCommand.DropWrite.class);
    }

    @Test
    void appliesRetriedImportBeforeTheWritesThatWaitForIt() {
        String file = formatCampaign("sale", DOMAIN, 9_000_000, PRICE_MICROS);
        String retryId = sendSupersededAttempt("/v1/campaigns:import", file);
        var edit = startWrite(() -> putBudget(20_000_000));
        wallet.afterProposal = command -> {
            if (command instanceof AdminCommand.OpenWrites) {
                // The retry arrives within RETRY_TIMEOUT, and commits after it.
                wallet.advanceClock(1000);
            }
        };

        admin.sendRequest(
                        "POST", "/v1/campaigns:import", file, "X-Write-Count", readWriteCount(), "X-Retry-Id", retryId)
                .expectStatus(200);

        edit.join().expectStatus(200);
        assertThat(getStoredNumber("budget_micros")).isEqualTo(20_000_000);
    }

    @Test
    void refusesCreationAfterPauseGotStatus404() {
        for (String[] headers : List.of(new String[0], new String[] {"If-Match", "*"})) {
            String id = "new-" + headers.length;
            var laterWrite = sendBefore(
                    AdminCommand.Conditional.class,
                    () -> admin.sendRequest("POST", "/v1/campaigns/" + id + ":pause", "", headers));

            assertSuperseded(admin.putCampaign(id, DOMAIN, BUDGET_MICROS, PRICE_MICROS));

            laterWrite.join().expectStatus(404);
            admin.sendGet("/v1/campaigns/" + id).expectStatus(404);
        }
    }

    @Test
    void refusesRaiseAfterLaterWriteGotStatus412() {
        var laterWrite = sendBefore(AdminCommand.Conditional.class, () -> putBudget(5, "If-Match", "\"99\""));

        assertSuperseded(putBudget(9_000_000));

        laterWrite.join().expectStatus(412);
    }

    @Test
    void refusesRaiseAfterLaterImportGotStatus409() {
        var laterWrite = sendBefore(
                AdminCommand.Conditional.class, () -> importCsv("id,budget_usd,version\nsale,3,v9-00000000"));

        assertSuperseded(putBudget(9_000_000));

        laterWrite.join().expectStatus(409);
    }

    @Test
    void refusesRequestThatArrivesWithOutdatedWriteCount() {
        sendAction("pause").expectStatus(200);
        String writeCount = readWriteCount();
        sendAction("pause", "X-Write-Count", writeCount).expectStatus(200);

        assertSuperseded(sendAction("resume", "X-Write-Count", writeCount));
    }

    @Test
    void refusesRequestThatWaitedInSocketOfPausedReplica() throws Exception {
        var isLoopPaused = new CompletableFuture<Boolean>();
        var isLoopResumed = new CompletableFuture<Boolean>();
        group.execute(() -> {
            isLoopPaused.complete(true);
            isLoopResumed.join();
        });
        isLoopPaused.join();
        URI server = URI.create(admin.baseUrl());
        try (var socket = new Socket(server.getHost(), server.getPort())) {
            socket.getOutputStream().write(formatResumption());
            commitPause();
            isLoopResumed.complete(true);

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("\"superseded\":true");
        } finally {
            isLoopResumed.complete(true);
        }
        assertPauseIsInEffect();
    }

    @Test
    void refusesRequestThatWaitedBehindAnotherOnItsConnection() throws Exception {
        wallet.ledgerListener = _ -> {
            wallet.ledgerListener = _ -> {};
            commitPause();
        };
        URI server = URI.create(admin.baseUrl());
        try (var socket = new Socket(server.getHost(), server.getPort())) {
            String headers = "\r\nAuthorization: Bearer %s\r\n\r\n".formatted(admin.token());
            String requests =
                    "GET /v1/campaigns/sale HTTP/1.1" + headers + "POST /v1/campaigns/sale:resume HTTP/1.0" + headers;
            socket.getOutputStream().write(requests.getBytes(UTF_8));

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("\"superseded\":true");
        }
        assertPauseIsInEffect();
    }

    @Test
    void answersLoserOfConditionalEditsWithStatus412() {
        var winner = sendBefore(AdminCommand.Conditional.class, () -> putBudget(2_000_000, "If-Match", "\"1\""));

        putBudget(3_000_000, "If-Match", "\"1\"").expectStatus(412);

        winner.join().expectStatus(200);
    }

    /** Pauses through a replica that has no report from this one. This one learns of it at once. */
    private void commitPause() {
        commitWithoutReport(OTHER_REQUEST, createStatusCommand(Campaign.Status.PAUSED));
    }

    private void commitWithoutReport(WriteRequest request, AdminCommand command) {
        commitWrite(request, command, List.of());
    }

    private void commitWrite(WriteRequest request, AdminCommand command, List<Long> replicaIds) {
        wallet.writeDelay = Duration.ZERO;
        wallet.applyCommand(new AdminCommand.OpenWrites(List.of(request), replicaIds, wallet.epochMillis));
        long writeCount = wallet.readLedger(ledger -> ledger.getWriteOrder().getWriteCount())
                .join();
        otherResult.complete(wallet.applyCommand(
                new AdminCommand.Conditional(writeCount - 1, command, Long.MAX_VALUE, request.writeId())));
    }

    /** An assertion in a hook would only fail the request that runs the hook. */
    private void assertPauseIsInEffect() {
        assertThat(otherResult).isCompletedWithValueMatching(CommandResult.CampaignsPut.class::isInstance);
        assertThat(getStoredText("status")).isEqualTo("paused");
    }

    private CommandResult commitOtherWrite(PendingWrites.Numbering numbering, Campaign.Status status) {
        return wallet.applyCommand(new AdminCommand.Conditional(
                numbering.readWriteCount(), createStatusCommand(status), Long.MAX_VALUE, OTHER_REQUEST.writeId()));
    }

    private static AdminCommand createStatusCommand(Campaign.Status status) {
        return new AdminCommand.PutCampaigns(
                OTHER_REQUEST.writeId(), 0, List.of(CampaignChange.ofStatus("sale", status)), "other", 0);
    }

    private static ArrivalTime createArrivalTime(Duration offset) {
        long nanos = System.nanoTime() + offset.toNanos();
        return new ArrivalTime(nanos, nanos);
    }

    /** {@code follower} reads a resumption with {@code arrival} only after a pause through this replica. */
    private void assertHeldResumptionIsSuperseded(PendingWrites follower, ArrivalTime arrival) {
        wallet.writeDelay = Duration.ZERO;
        sendAction("pause").expectStatus(200);
        wallet.peers.clear();

        var numbering = new WriteNumberer(wallet, follower, wallet).openWrite(OTHER_REQUEST, arrival);

        assertThat(commitOtherWrite(numbering.join(), Campaign.Status.ACTIVE))
                .hasFieldOrPropertyWithValue("reason", CommandResult.Reason.SUPERSEDED);
    }

    /** Returns the {@code retry_id}, and stops the clock, so that the retry is in time. */
    private String sendSupersededAttempt(String path, String body) {
        wallet.clockStep = Duration.ZERO;
        Reply reply = admin.sendRequest("POST", path, body, "X-Write-Count", "0");
        return reply.expectStatus(503).required("retry_id").asText();
    }

    /** Returns once {@code write} has its number. */
    private CompletableFuture<Reply> startWrite(Supplier<Reply> write) {
        var isNumbered = new CompletableFuture<Boolean>();
        wallet.afterProposal = command -> {
            if (command instanceof AdminCommand.OpenWrites) {
                isNumbered.complete(true);
            }
        };
        var reply = CompletableFuture.supplyAsync(write, Thread::startVirtualThread);
        isNumbered.join();
        return reply;
    }

    private byte[] formatImportHeaders() {
        return "POST /v1/campaigns:import HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: 99999\r\n\r\n"
                .formatted(admin.token())
                .getBytes(UTF_8);
    }

    private byte[] formatResumption() {
        return "POST /v1/campaigns/sale:resume HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n"
                .formatted(admin.token())
                .getBytes(UTF_8);
    }

    private String readWriteCount() {
        return admin.getJson("/v1/cluster/write-count").required("write_count").asText();
    }

    /** Sends a pause once the import has arrived, and expects status 200 for both. */
    private void pauseDuringImport(Supplier<Reply> importer) {
        var isPauseWaiting = new CompletableFuture<Boolean>();
        var importReply = new CompletableFuture<Reply>();
        var pauseReply = new CompletableFuture<Reply>();
        wallet.ledgerListener = _ -> {
            if (Thread.holdsLock(wallet)) {
                return;
            }
            while (wallet.readLedger(ledger ->
                            ledger.getWriteOrder().listOpenWrites(_ -> true).isEmpty())
                    .join()) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
            }
            // Every write after the pause's own numbering is outside its arrival window.
            wallet.beforeProposal = command -> {
                if (!(command instanceof AdminCommand.OpenWrites)) {
                    wallet.writeDelay = Duration.ofHours(1);
                }
            };
            var readCount = new AtomicInteger();
            wallet.ledgerListener = _ -> {
                if (!Thread.holdsLock(wallet) && readCount.incrementAndGet() == 3) {
                    isPauseWaiting.complete(true);
                    importReply.join();
                }
            };
            Thread.startVirtualThread(() -> {
                pauseReply.complete(sendAction("pause"));
                wallet.ledgerListener = _ -> {};
                isPauseWaiting.complete(false);
            });
            isPauseWaiting.join();
        };

        importReply.complete(importer.get());

        importReply.join().expectStatus(200);
        pauseReply.join().expectStatus(200);
    }

    private Reply sendLargeImport() {
        String file = IntStream.range(0, 3000)
                .mapToObj(
                        index -> formatCampaign(index == 0 ? "sale" : "bulk-" + index, DOMAIN, 9_000_000, PRICE_MICROS))
                .collect(joining());
        return admin.sendRequest("POST", "/v1/campaigns:import", file);
    }

    /** Delays the next proposal of {@code commandType} until {@code laterWrite} is answered. */
    private CompletableFuture<Reply> sendBefore(Class<? extends AdminCommand> commandType, Supplier<Reply> laterWrite) {
        var reply = new CompletableFuture<Reply>();
        wallet.beforeProposal = command -> {
            if (commandType.isInstance(command)) {
                wallet.beforeProposal = _ -> {};
                reply.complete(sendLater(laterWrite));
            }
        };
        return reply;
    }

    private Reply sendLater(Supplier<Reply> write) {
        wallet.writeDelay = Duration.ofHours(1);
        return write.get();
    }

    private static void assertSuperseded(Reply reply) {
        assertThat(reply.expectStatus(503).path("superseded").asBoolean()).isTrue();
    }
}
