package com.saltmarsh.simulator.cluster;

/** The simulated cluster broke an invariant or a promise. */
public final class CheckFailure extends RuntimeException {
    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be this module's only use of its library.
    public CheckFailure(String format, Object... arguments) {
        super(format.formatted(arguments));
    }
}
