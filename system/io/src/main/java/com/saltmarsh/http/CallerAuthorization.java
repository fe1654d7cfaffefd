package com.saltmarsh.http;

/** Authorizes the current handler's caller again, because a replica that catches up may learn of a revocation. */
public final class CallerAuthorization {
    static final ScopedValue<Runnable> CHECK = ScopedValue.newInstance();

    private CallerAuthorization() {}

    /** Throws an {@link HttpProblem} if the token is no longer valid. Outside a handler it does nothing. */
    public static void repeatCheck() {
        CHECK.orElse(() -> {}).run();
    }
}
