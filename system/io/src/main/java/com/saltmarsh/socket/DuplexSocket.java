package com.saltmarsh.socket;

/** An accepted connection, with or without TLS. Confined to its event loop. After a close, every call has no effect. */
public interface DuplexSocket {
    /** Sets the receiver of all further events. */
    void setListener(SocketListener listener);

    /** Sends the bytes now, and keeps a copy of those that the kernel does not take. A failure closes the socket. */
    void writeBytes(byte[] bytes, int offset, int length);

    /** Returns whether the kernel has taken all output. */
    boolean isWritable();

    /** Returns false once further output would be dropped. */
    boolean isOutputOpen();

    void setReading(boolean isReading);

    /**
     * Ends the output after the written bytes, and closes the socket once the input has ended too and the peer has
     * acknowledged the output. After an earlier close, further input or the kernel's orphan timeout would discard it.
     */
    void endOutput();

    /** Returns whether the process can exit without discarding output. */
    boolean isOutputDelivered();

    void close();
}
