package com.saltmarsh.wire;

/** A type that defines its own binary form. It also declares {@code public static T read(WireReader)}. */
public interface Writable {
    void write(WireWriter output);
}
