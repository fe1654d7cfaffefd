package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RequestSamplerTest {
    @Test
    void keepsLargestRequestsUpToFourMebibytes() {
        var sampler = new RequestSampler(0);
        var body = new byte[256 << 10];
        for (int count = 0; count < 100; count++) {
            sampler.offerRequest(body, 0);
        }

        assertThat(sampler.listBodies(0).size()).isEqualTo(16);
    }
}
