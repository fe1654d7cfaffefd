package com.saltmarsh.load;

/** How a generator chooses the gateway for a request. */
public enum Routing {
    /** By the gateways' weights alone, even if one fails. */
    FIXED,
    /** By the weights, but traffic moves off a gateway that fails. */
    FAILOVER,
    /**
     * Like FAILOVER, and a request goes to the fastest of its own gateway and three random ones. It avoids slow
     * machines, and is not the default because it also hides them; use it to model a latency-aware load balancer. See
     * journal/routing.md.
     */
    LATENCY
}
