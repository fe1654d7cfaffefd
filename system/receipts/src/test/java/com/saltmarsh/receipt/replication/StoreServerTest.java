package com.saltmarsh.receipt.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.TestNode;
import com.saltmarsh.receipt.archive.ArchiveConfig;
import com.saltmarsh.receipt.archive.ObjectStore;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store whose archive throws or hangs. */
class StoreServerTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final StoreMessage LIST_ARCHIVE = new StoreMessage.ListArchive(1, false, 1, "");

    @TempDir
    Path root;

    private TestNode startNode(Runnable archiveAction) throws Exception {
        var objects = (ObjectStore) Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, _, _) -> {
                    archiveAction.run();
                    throw new IllegalStateException("the client failed");
                });
        return new TestNode(root, "gateway", NodeInfo.Role.GATEWAY, new ArchiveConfig(objects, Duration.ZERO));
    }

    @Test
    void answersUncheckedExceptionAsFailure() throws Exception {
        try (TestNode node = startNode(() -> {});
                var client = new StoreClient(node.transport, node.info)) {
            assertThatThrownBy(() -> client.sendRequest(LIST_ARCHIVE, StoreMessage.ArchiveListing.class, TIMEOUT))
                    .hasMessageContaining("the client failed");
        }
    }

    @Test
    void limitsThreadsThatTimedOutRequestsLeaveBlocked() throws Exception {
        var started = new Semaphore(0);
        var unblocked = new CompletableFuture<Boolean>();
        try (TestNode node = startNode(() -> {
                    started.release();
                    unblocked.join();
                });
                var client = new StoreClient(node.transport, node.info)) {
            for (int count = 0; count < 8; count++) {
                client.startRequest(List.of(LIST_ARCHIVE), TIMEOUT);
                started.acquire();
                client.close();
            }
            TestNode.waitUntil(() -> catchThrowable(() ->
                            client.sendRequest(LIST_ARCHIVE, StoreMessage.ArchiveListing.class, Duration.ofSeconds(2)))
                    .toString()
                    .contains("stalled"));
            assertThat(client.sendRequest(new StoreMessage.ListExtents(), StoreMessage.Extents.class, TIMEOUT)
                            .hasArchive())
                    .isTrue();

            unblocked.complete(true);
            TestNode.waitUntil(() -> catchThrowable(
                            () -> client.sendRequest(LIST_ARCHIVE, StoreMessage.ArchiveListing.class, TIMEOUT))
                    .toString()
                    .contains("the client failed"));
        }
    }
}
