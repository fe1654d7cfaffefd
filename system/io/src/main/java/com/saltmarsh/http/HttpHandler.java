package com.saltmarsh.http;

import java.util.function.Function;

/** Answers one request. It runs on its own virtual thread, so it may block. */
@FunctionalInterface
public interface HttpHandler {
    /** Sends a response or throws {@link HttpProblem}. Any other exception is logged and answered with status 500. */
    void handle(HttpExchange exchange) throws Exception;

    /** Runs on the event loop when the headers of an authorized request arrive. Returns the handler of that request. */
    default HttpHandler prepareRequest(HttpExchange exchange) {
        return this;
    }

    /** Returns a handler whose {@link #prepareRequest} is {@code preparation}. */
    static HttpHandler fromPreparation(Function<HttpExchange, HttpHandler> preparation) {
        return new HttpHandler() {
            @Override
            public HttpHandler prepareRequest(HttpExchange exchange) {
                return preparation.apply(exchange);
            }

            @Override
            public void handle(HttpExchange exchange) throws Exception {
                prepareRequest(exchange).handle(exchange);
            }
        };
    }
}
