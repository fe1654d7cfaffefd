package com.saltmarsh.load.record;

import com.saltmarsh.load.workload.GeneratedRequest;

/**
 * A regenerated request with its recorded answer. Times count from the start of the run. The server handled the request
 * between them, because the first is the intended send time and the second is rounded up.
 */
public record Exchange(GeneratedRequest request, long sentMicros, String gatewayUrl, Answer answer) {
    public long receivedMicros() {
        return sentMicros + answer.latencyMicros();
    }
}
