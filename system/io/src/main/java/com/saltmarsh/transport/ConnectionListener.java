package com.saltmarsh.transport;

/**
 * Receives one connection's events, on its event loop. A {@code WireFormatException} from {@link #onFrame} closes
 * the connection. Any other exception goes to the thread's uncaught exception handler, which halts a node.
 */
public interface ConnectionListener {
    /** Both ends are authenticated and have negotiated a cluster version, and the server is the addressee. */
    default void onOpen(FramedConnection connection) {}

    /** Delivers one frame. {@code bytes} is reused once this returns. */
    void onFrame(FramedConnection connection, byte[] bytes, int offset, int length);

    /** All frames of the current read have been delivered. */
    default void onReadComplete(FramedConnection connection) {}

    /** Called exactly once, also for a connection that never opened, and never from inside a call to it. */
    default void onClose(FramedConnection connection) {}
}
