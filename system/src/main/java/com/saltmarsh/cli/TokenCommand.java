package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenFile;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** {@code saltmarsh token}. */
@Command(
        name = "token",
        description = {
            "Add, list and revoke bearer tokens.",
            "A node applies a change to its token file within 1 s. Copy the file to the other machines."
        },
        footer = {
            "",
            "Example, a rotation without downtime:",
            "  saltmarsh token add exchange-2 --scope bid --secrets-dir /etc/saltmarsh",
            "  # Once every caller uses the new token:",
            "  saltmarsh token revoke bid --secrets-dir /etc/saltmarsh"
        })
final class TokenCommand {
    @Option(names = "--json", scope = ScopeType.INHERIT, description = "Print one JSON object per token.")
    private boolean isJson;

    @Command(name = "add", description = "Create a token and print its secret.")
    void addToken(
            @Parameters(paramLabel = "NAME", description = "The name shown in the audit log.") String name,
            @Option(names = "--scope", required = true, paramLabel = "SCOPE", description = "bid, read-only or admin.")
                    String scope,
            @Mixin SecretsDirectoryOption secretsDirectory)
            throws IOException {
        Token token = new TokenFile(secretsDirectory.getPath()).addToken(name, Scope.parse(scope));
        System.out.println(isJson ? toJson(token).put("secret", token.secret()) : token.secret());
    }

    @Command(name = "list", description = "List the tokens' names and scopes, without their secrets.")
    void listTokens(@Mixin SecretsDirectoryOption secretsDirectory) throws IOException {
        for (Token token : new TokenFile(secretsDirectory.getPath()).readTokens()) {
            System.out.println(
                    isJson
                            ? toJson(token)
                            : "%-24s %s".formatted(token.name(), token.scope().getLabel()));
        }
    }

    @Command(name = "revoke", description = "Delete a token.")
    void revokeToken(
            @Parameters(paramLabel = "NAME", description = "The token's name.") String name,
            @Mixin SecretsDirectoryOption secretsDirectory)
            throws IOException {
        new TokenFile(secretsDirectory.getPath()).revokeToken(name);
        System.out.println(
                isJson ? JsonNodeFactory.instance.objectNode().put("revoked", name) : "Revoked token " + name);
    }

    private static ObjectNode toJson(Token token) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("name", token.name())
                .put("scope", token.scope().getLabel());
    }
}
