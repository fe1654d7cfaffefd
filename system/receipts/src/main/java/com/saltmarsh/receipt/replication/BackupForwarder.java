package com.saltmarsh.receipt.replication;

import com.saltmarsh.protocol.cell.BackupSelector;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a batch needs a copy outside the gateway's zone, and sends it through a store in that zone while the gateway reaches
 * no remote store itself. An acknowledged batch releases the bidders' copies, which can be the only ones outside the zone.
 *
 * <p>A release also needs a committed report, and a commit implies a route to a remote replica unless the gateway's zone has a quorum.
 * So routes are searched after a commit. While none takes the batches, the bidders and their witnesses keep their copies, until that
 * would stop bidding or a drain.
 */
final class BackupForwarder {
    private static final Logger LOG = LoggerFactory.getLogger(BackupForwarder.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
    private static final Duration DEGRADED_RETRY_INTERVAL = Duration.ofSeconds(5);
    private static final StoreMessage.Blocks PROBE = new StoreMessage.Blocks(0, new byte[0]);

    /** The first commit can have preceded the outage. */
    private static final int REQUIRED_COMMIT_COUNT = 2;

    /** A bid is two records. Each retained offer delays the recovery of a lost gateway, and a bidder stops at 100,000. */
    private static final long MAX_PENDING_RECORDS = 50_000;

    /** Half of the default timeout of a drain, which waits for its streams to close. */
    private static final Duration MAX_CLOSE_DELAY = Duration.ofSeconds(5);

    /** No stream closes without a commit either, so a longer gap between commits counts only this much toward {@link #MAX_CLOSE_DELAY}. */
    private static final Duration MAX_COMMIT_INTERVAL = Duration.ofMillis(250);

    /** What a batch needs besides its backups. */
    enum Mode {
        /** Nothing: a backup is remote, or no store is. */
        BACKUPS_ONLY,
        /** A successful {@link #forwardBatch}. */
        FORWARDING,
        /** A route. The batch must not be acknowledged. */
        PENDING,
        /** Nothing, although it has no remote copy. Its backups must be in the gateway's zone. */
        LOCAL_ONLY
    }

    /** {@code proxy} equals {@code target} if the gateway reaches it again. */
    private record Route(NodeInfo proxy, NodeInfo target) {}

    private final Transport transport;
    private final StoreClients clients;
    private final SlowBackupDetector slowBackupDetector;
    private final Duration timeout;

    private final AtomicLong commitCount = new AtomicLong();

    /** For how long streams have waited for a backlog to close, since a remote store last had every record. */
    private final AtomicLong closeDelayNanos = new AtomicLong();

    private long lastCommitNanos = System.nanoTime();

    /** The {@link #commitCount} at which the next search starts; 0 if none is scheduled. */
    private long searchCommitCount;

    private long nextSearchNanos = System.nanoTime();
    private @Nullable CompletableFuture<Optional<Route>> routeSearch;
    private @Nullable Route route;
    private boolean hasRouteCarriedBatch;

    /** Stores that answer probes and fail batches. Searches skip them until one finds no other route. */
    private final Set<NodeInfo> excludedTargets = new HashSet<>();

    /** Whether batches without a route are acknowledged, until a remote store has caught up. */
    private boolean isDegraded;

    /** Until then no batch goes to a remote store, because streams have waited for {@link #MAX_CLOSE_DELAY}. */
    private long suspensionEndNanos = System.nanoTime();

    private volatile long skipExpiryNanos = System.nanoTime();

    BackupForwarder(
            Transport transport, StoreClients clients, SlowBackupDetector slowBackupDetector, Duration timeout) {
        this.transport = transport;
        this.clients = clients;
        this.slowBackupDetector = slowBackupDetector;
        this.timeout = timeout;
    }

    /** Is called on the event loop. */
    void onReportCommitted(boolean isStreamClosing, boolean hasBacklog) {
        long nowNanos = System.nanoTime();
        if (!isStreamClosing) {
            closeDelayNanos.set(0);
        } else if (hasBacklog) {
            closeDelayNanos.addAndGet(Math.min(nowNanos - lastCommitNanos, MAX_COMMIT_INTERVAL.toNanos()));
        }
        lastCommitNanos = nowNanos;
        commitCount.incrementAndGet();
    }

    /** Returns true from a batch in {@link Mode#LOCAL_ONLY} until a remote store has caught up, or for 10 s. Thread-safe. */
    boolean hasRecentlySkippedRemoteCopy() {
        return System.nanoTime() - skipExpiryNanos < 0;
    }

    /** Returns the mode of the next batch to the backups of {@code selector}. It does not block. */
    Mode updateMode(BackupSelector selector, long lagRecords) {
        if (updateSuspension(selector)) {
            return skipRemoteCopy();
        }
        if (selector.hasRemoteStore(selector.getBackups()) || !selector.hasRemoteStore(selector.getStores())) {
            route = null;
            return Mode.BACKUPS_ONLY;
        }
        if (routeSearch != null && routeSearch.isDone()) {
            route = routeSearch.join().orElse(null);
            routeSearch = null;
            hasRouteCarriedBatch = false;
            if (route == null) {
                excludedTargets.clear();
                // Bidders' copies are of no use after the loss of a zone that leaves no quorum.
                scheduleRetry(lagRecords >= MAX_PENDING_RECORDS || !selector.hasRemoteQuorum());
            }
        }
        if (route != null) {
            return Mode.FORWARDING;
        }
        startSearchIfDue(selector);
        return isDegraded ? skipRemoteCopy() : Mode.PENDING;
    }

    /**
     * Returns whether the next batch must skip the remote stores. A slow one answers probes and so becomes a backup or a target again,
     * and each batch to it would delay the rest of a drain by {@code timeout}.
     */
    private boolean updateSuspension(BackupSelector selector) {
        boolean isSuspended = System.nanoTime() - suspensionEndNanos < 0;
        if (!isSuspended && closeDelayNanos.get() < MAX_CLOSE_DELAY.toNanos()) {
            return false;
        }
        BackupSelector localSelector = selector.withoutRemoteStores();
        if (!selector.hasRemoteStore(selector.getStores())
                || !localSelector.hasWorkingStore()
                || localSelector.getBackups().isEmpty()) {
            return false;
        }
        if (!isSuspended) {
            route = null;
            scheduleRetry(/* mustDegrade= */ true);
            suspensionEndNanos = nextSearchNanos;
        }
        closeDelayNanos.set(0);
        return true;
    }

    private Mode skipRemoteCopy() {
        skipExpiryNanos = System.nanoTime() + 2 * DEGRADED_RETRY_INTERVAL.toNanos();
        return Mode.LOCAL_ONLY;
    }

    private void startSearchIfDue(BackupSelector selector) {
        if (routeSearch != null || System.nanoTime() - nextSearchNanos < 0) {
            return;
        }
        if (searchCommitCount == 0) {
            searchCommitCount = commitCount.get() + REQUIRED_COMMIT_COUNT;
        }
        if (commitCount.get() >= searchCommitCount) {
            searchCommitCount = 0;
            List<NodeInfo> targets = selector.getStores().stream()
                    .filter(store -> selector.isRemoteStore(store) && !excludedTargets.contains(store))
                    .toList();
            routeSearch = CompletableFuture.supplyAsync(() -> findRoute(selector, targets), Thread::startVirtualThread);
        }
    }

    private void scheduleRetry(boolean mustDegrade) {
        if (!isDegraded && mustDegrade) {
            LOG.warn(
                    "No store in another zone takes this gateway's receipts, so bidders now drop copies that are backed up only in its zone");
            isDegraded = true;
        }
        nextSearchNanos = System.nanoTime() + (isDegraded ? DEGRADED_RETRY_INTERVAL : RETRY_INTERVAL).toNanos();
    }

    /** Ends an outage: a remote store has synced the newest batch. */
    void onRemoteCopyCaughtUp() {
        isDegraded = false;
        closeDelayNanos.set(0);
        excludedTargets.clear();
        routeSearch = null;
        searchCommitCount = 0;
        nextSearchNanos = System.nanoTime();
        skipExpiryNanos = nextSearchNanos;
    }

    /** Returns whether a remote store has synced {@code batch}. Requires {@link Mode#FORWARDING}. */
    boolean forwardBatch(StoreMessage.Blocks batch) {
        Route current = Objects.requireNonNull(route);
        String proxyName = current.proxy().name();
        String targetName = current.target().name();
        long startNanos = System.nanoTime();
        try {
            sendBatch(clients.getClient(current.proxy()), current, batch);
        } catch (IOException exception) {
            LOG.warn(
                    "Cannot copy receipts to backup={} through proxy={}: {}",
                    targetName,
                    proxyName,
                    exception.getMessage());
            if (hasRouteCarriedBatch) {
                route = null;
            } else {
                excludeTarget(current.target());
            }
            return false;
        }
        slowBackupDetector.recordWait(current.target(), System.nanoTime() - startNanos);
        if (!hasRouteCarriedBatch) {
            LOG.info("Copying receipts to backup={} through proxy={}", targetName, proxyName);
            hasRouteCarriedBatch = true;
        }
        return true;
    }

    /** Ends the route, because the remote store {@code target} refuses batches or cannot keep up with them. */
    void excludeTarget(NodeInfo target) {
        excludedTargets.add(target);
        route = null;
        scheduleRetry(/* mustDegrade= */ false);
    }

    /** Probes all {@code targets} in parallel, directly and through each local store, even a failed one, and returns the first route that answers. */
    private Optional<Route> findRoute(BackupSelector selector, List<NodeInfo> targets) {
        if (targets.isEmpty()) {
            return Optional.empty();
        }
        List<Callable<Route>> probes = new ArrayList<>();
        for (NodeInfo target : targets) {
            selector.getStores().stream()
                    .filter(proxy -> proxy.equals(target) || !selector.isRemoteStore(proxy))
                    .forEach(proxy -> probes.add(() -> probeRoute(new Route(proxy, target))));
        }
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            return Optional.of(executor.invokeAny(probes));
        } catch (ExecutionException _) {
            return Optional.empty();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return Optional.empty();
        }
    }

    private Route probeRoute(Route route) throws IOException {
        try (var client = new StoreClient(transport, route.proxy())) {
            sendBatch(client, route, PROBE);
            return route;
        }
    }

    private void sendBatch(StoreClient proxyClient, Route route, StoreMessage.Blocks batch) throws IOException {
        StoreMessage request = route.proxy().equals(route.target())
                ? batch
                : new StoreMessage.ForwardBlocks(StoreClient.toAddressee(route.target()), batch, timeout.toMillis());
        proxyClient.sendRequest(request, StoreMessage.Done.class, timeout);
    }
}
