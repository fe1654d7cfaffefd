package com.saltmarsh.faultsuite;

import com.saltmarsh.cluster.NodeRole;
import java.nio.file.Path;

/** One node of a {@link TestCluster}. It listens on {@code httpPort} and the two ports above it. */
record Node(String name, NodeRole role, String scheme, String host, int httpPort, Path dataDirectory) {
    String getHttpUrl() {
        return scheme + "://" + host + ":" + httpPort;
    }

    /** Returns the node's index among those of its role. */
    int getIndex() {
        return Integer.parseInt(name.substring(name.indexOf('-') + 1));
    }

    int getPeerPort() {
        return httpPort + 1;
    }

    int getRaftPort() {
        return httpPort + 2;
    }
}
