package com.saltmarsh.node.gateway.http;

/** Ends a request before it reaches the auction. Status 204 stands for an {@code unavailable} no-bid. */
final class RequestRefusal extends Exception {
    final int status;
    final String error;

    RequestRefusal(int status, String error) {
        super(error, null, false, false);
        this.status = status;
        this.error = error;
    }
}
