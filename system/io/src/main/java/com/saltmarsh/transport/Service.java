package com.saltmarsh.transport;

/**
 * A wire protocol. Several can share one port, and both ends of a connection must have the same version.
 *
 * @param maxPendingBytes a connection is closed when a frame is sent while more than this is still unwritten
 */
public record Service(String name, int version, int maxPendingBytes) {
    public Service(String name, int version) {
        this(name, version, FramedConnection.MAX_FRAME_BYTES * 3 / 2);
    }
}
