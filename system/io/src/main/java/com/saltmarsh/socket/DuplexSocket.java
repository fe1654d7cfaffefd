package com.saltmarsh.socket;

/** An accepted connection, with or without TLS. Confined to its event loop. After a close, every call has no effect. */
public interface DuplexSocket {
    /** Sets the receiver of all further events. */
    void setListener(SocketListener listener);

    /** Sends the bytes now, and keeps a copy of those that the kernel does not take. A failure closes the socket. */
    void writeBytes(byte[] bytes, int offset, int length);

    /** Returns whether the kernel has taken all output. */
    boolean isWritable();

    void setReading(boolean isReading);

    /**
     * Ends the output after the written bytes, and closes the socket once the input has ended too. An earlier close would
     * let further input reset the connection, which discards the output that is in transit.
     */
    void endOutput();

    /** Returns whether the process can exit without discarding output. */
    boolean isOutputDelivered();

    void close();
}
