package com.saltmarsh.transport;

import java.security.Security;

/** Configures the JVM's cache of host names, whose defaults would hide a node's new address for 30 s. */
public final class NameCache {
    /** A node redials a dead peer several times per second, so without any cache a fleet would flood its name server. */
    private static final int TTL_SECONDS = 1;

    /** Bridges an outage of the name server. An outdated address is harmless, because the handshake verifies the addressee. */
    private static final int STALE_TTL_SECONDS = 30;

    private NameCache() {}

    /** Must precede the first lookup, at which the JVM reads these properties. */
    public static void configureCache() {
        Security.setProperty("networkaddress.cache.ttl", Integer.toString(TTL_SECONDS));
        Security.setProperty("networkaddress.cache.negative.ttl", Integer.toString(TTL_SECONDS));
        Security.setProperty("networkaddress.cache.stale.ttl", Integer.toString(STALE_TTL_SECONDS));
    }
}
