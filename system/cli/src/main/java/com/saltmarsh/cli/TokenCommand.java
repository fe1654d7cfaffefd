package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.TokenApi;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.process.UsageException;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code saltmarsh token}. */
@Command(
        name = "token",
        description = "Add, list and revoke the cluster's bearer tokens.",
        subcommands = {TokenCommand.Add.class, TokenCommand.ListAll.class, TokenCommand.Revoke.class},
        footer = {
            "",
            "Example, a rotation without downtime:",
            "  saltmarsh token add exchange-2 --scope bid",
            "  # Once every caller uses the new token:",
            "  saltmarsh token revoke bid"
        })
final class TokenCommand {
    private TokenCommand() {}

    abstract static class Subcommand extends AdminApiCommand {
        @Option(
                names = "--secrets-dir",
                paramLabel = "DIR",
                description =
                        "Use only the token file in DIR, which needs neither a token nor a running cluster. A wallet replica commits the edits of its file.")
        private @Nullable Path secretsDirectory;

        abstract JsonNode callApi(AdminClient client) throws IOException;

        /** Returns the same form as {@link #callApi}. */
        abstract JsonNode applyToFile(TokenFile file) throws IOException;

        abstract void printResult(JsonNode result);

        @Override
        void runCommand(AdminClient client) throws IOException {
            printResult(callApi(client));
        }

        @Override
        boolean tryRunWithoutApi() throws IOException {
            if (secretsDirectory == null) {
                return false;
            }
            if (hasAddressOption()) {
                throw new UsageException("--secrets-dir excludes --wallet-url and --data-dir");
            }
            printResult(applyToFile(new TokenFile(secretsDirectory)));
            return true;
        }
    }

    @Command(
            name = "add",
            description = "Create a token and print its secret.",
            footer = {"", "Example:", "  saltmarsh token add dashboard --scope read-only"})
    static final class Add extends Subcommand {
        @Parameters(paramLabel = "NAME", description = "The name shown in the audit log.")
        private String name;

        @Option(names = "--scope", required = true, paramLabel = "SCOPE", description = "bid, read-only or admin.")
        private String scope;

        @Override
        JsonNode callApi(AdminClient client) throws IOException {
            long revocationCount = client.getJson("/v1/tokens")
                    .path("revocation_counts")
                    .path(name)
                    .asLong();
            return client.sendJson(
                    "POST",
                    "/v1/tokens?revocation_count=" + revocationCount + formatParameter("name", name)
                            + formatParameter("scope", scope),
                    Map.of());
        }

        @Override
        JsonNode applyToFile(TokenFile file) throws IOException {
            Token token = file.addToken(name, Scope.parse(scope));
            return TokenApi.describeToken(name, token.scope()).put("secret", token.secret());
        }

        @Override
        void printResult(JsonNode result) {
            output.println(isJson ? result : result.path("secret").asText());
        }
    }

    @Command(
            name = "list",
            description = "List the tokens' names and scopes, and the nodes that lack each.",
            footer = {"", "Example:", "  saltmarsh token list --json"})
    static final class ListAll extends Subcommand {
        @Override
        JsonNode callApi(AdminClient client) throws IOException {
            return client.getJson("/v1/tokens");
        }

        @Override
        JsonNode applyToFile(TokenFile file) throws IOException {
            ObjectNode result = JsonNodeFactory.instance.objectNode();
            ArrayNode tokens = result.putArray("tokens");
            file.readContent()
                    .listIdentities()
                    .values()
                    .forEach(token -> tokens.add(TokenApi.describeToken(token.name(), token.scope())));
            return result;
        }

        @Override
        void printResult(JsonNode result) {
            result.path("node_errors").forEach(error -> System.err.println("warning: " + error.asText()));
            if (isJson) {
                result.path("tokens").forEach(output::println);
                return;
            }
            var table = new TextTable("NAME", "SCOPE", "MISSING ON");
            for (JsonNode token : result.path("tokens")) {
                table.addRow(
                        token.path("name").asText(),
                        token.path("scope").asText(),
                        joinValues(token.path("missing_on")));
            }
            output.print(table);
        }
    }

    @Command(
            name = "revoke",
            description = "Delete a token.",
            footer = {"", "Example:", "  saltmarsh token revoke dashboard"})
    static final class Revoke extends Subcommand {
        @Parameters(paramLabel = "NAME", description = "The token's name.")
        private String name;

        @Override
        JsonNode callApi(AdminClient client) throws IOException {
            return client.sendJson("DELETE", "/v1/tokens/" + AdminClient.encodeComponent(name), Map.of());
        }

        @Override
        JsonNode applyToFile(TokenFile file) throws IOException {
            file.revokeToken(name);
            return JsonNodeFactory.instance.objectNode().put("revoked", name);
        }

        @Override
        void printResult(JsonNode result) {
            output.println(isJson ? result : "Revoked token " + name);
        }
    }
}
