package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LedgerClientTest {
    @Test
    void describesTimeoutThatHasNoMessage() {
        var future = new CompletableFuture<Boolean>().orTimeout(0, TimeUnit.MILLISECONDS);

        assertThatThrownBy(() -> LedgerClient.awaitQuorum(future, "repeat it"))
                .hasFieldOrPropertyWithValue("status", 503)
                .hasMessage("the request timed out in this replica; repeat it");
    }
}
