package com.saltmarsh.admin.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;

/** A response of the admin API with a status other than 2xx. */
public final class AdminApiException extends IOException {
    private final int status;
    private final JsonNode problem;

    AdminApiException(int status, JsonNode problem) {
        super("%s (HTTP %d)".formatted(problem.path("detail").asText("the response has no problem body"), status));
        this.status = status;
        this.problem = problem;
    }

    public int getStatus() {
        return status;
    }

    /** Returns the RFC 9457 problem body, or a missing node. */
    public JsonNode getProblem() {
        return problem;
    }
}
