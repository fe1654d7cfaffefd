package com.saltmarsh.security;

import java.io.IOException;
import java.nio.file.Path;

/**
 * The admin credential of one wallet replica's process, which needs no quorum and no token in the ledger. Presenting it
 * proves read access to that replica's data directory, which gateways and bidders lack. Each start replaces it, so a copy
 * of the directory holds no lasting credential.
 */
public final class RecoverySecret {
    public static final String FILE_NAME = "recovery-secret";

    /** The caller's name in the audit log. It is not a valid name of a token. */
    public static final String TOKEN_NAME = "(recovery)";

    private RecoverySecret() {}

    /** Writes a new secret to {@code dataDirectory}, and returns it. */
    public static Token replaceSecret(Path dataDirectory) throws IOException {
        var token = new Token(TOKEN_NAME, Scope.ADMIN, Token.generateSecret());
        PrivateFiles.writeFile(dataDirectory, FILE_NAME, token.secret() + "\n");
        return token;
    }
}
