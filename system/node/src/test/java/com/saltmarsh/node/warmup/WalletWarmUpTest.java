package com.saltmarsh.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WalletWarmUpTest {
    @Test
    void receivesEveryRequestedGrant() {
        assertThat(new WalletWarmUp().requestGrants()).isEqualTo(WalletWarmUp.GRANT_COUNT);
    }
}
