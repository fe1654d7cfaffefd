package com.saltmarsh.receipt.storage;

import java.io.IOException;

/** Formats I/O errors for operators. */
public final class Failures {
    private Failures() {}

    /** Includes the class of a subclass, whose message is often only a path. */
    public static String describeFailure(Exception exception) {
        return exception.getClass() == IOException.class
                ? String.valueOf(exception.getMessage())
                : exception.toString();
    }
}
