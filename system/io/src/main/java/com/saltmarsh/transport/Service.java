package com.saltmarsh.transport;

/** A wire protocol. Several can share one port. Its version is the cluster version that each connection negotiates. */
public final class Service {
    private final String name;
    private final int maxPendingBytes;

    public Service(String name) {
        this(name, FramedConnection.MAX_FRAME_BYTES * 3 / 2);
    }

    private Service(String name, int maxPendingBytes) {
        this.name = name;
        this.maxPendingBytes = maxPendingBytes;
    }

    /** A connection is closed when a frame is sent while more than {@code byteCount} is still unwritten. */
    public Service withMaxPendingBytes(int byteCount) {
        return new Service(name, byteCount);
    }

    String getName() {
        return name;
    }

    int getMaxPendingBytes() {
        return maxPendingBytes;
    }
}
