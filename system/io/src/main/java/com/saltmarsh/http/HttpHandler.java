package com.saltmarsh.http;

/** Answers one request. It runs on its own virtual thread, so it may block. */
@FunctionalInterface
public interface HttpHandler {
    /** Sends a response or throws {@link HttpProblem}. Any other exception is logged and answered with status 500. */
    void handle(HttpExchange exchange) throws Exception;
}
