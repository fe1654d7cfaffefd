package com.saltmarsh.transport;

/**
 * The node behind a listening port. All nodes share one certificate, so TLS does not distinguish them.
 *
 * @param advertisedAddress the {@code host:port} under which the cluster knows this port
 */
public record ServerIdentity(String name, String advertisedAddress) {
    @Override
    public String toString() {
        return "node=%s, which advertises address=%s".formatted(name, advertisedAddress);
    }
}
