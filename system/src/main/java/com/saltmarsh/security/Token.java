package com.saltmarsh.security;

/** A bearer token. Its name identifies the caller in the audit log. */
public record Token(String name, Scope scope, String secret) {
    /** Omits {@code secret}, so that it cannot reach a log. */
    @Override
    public String toString() {
        return "Token[name=%s, scope=%s]".formatted(name, scope.getLabel());
    }
}
