package com.saltmarsh.socket;

/** Receives the events of a {@link DuplexSocket}, on its event loop. */
public interface SocketListener {
    /** {@code bytes} is valid only during the call. {@code arrivalNanos} is when the input reached this machine. */
    void onInput(byte[] bytes, int offset, int length, long arrivalNanos);

    /** Follows the last input. The peer may still read. */
    void onInputEnd();

    /** Signals that {@link DuplexSocket#isWritable} has become true. */
    void onWritable();

    /** May be called inside any call to the socket. */
    void onClose();

    /** Returns whether output will be written without further input. */
    boolean isOutputDue();
}
