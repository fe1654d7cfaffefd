package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.cluster.LocalTokens;
import com.saltmarsh.process.UsageException;
import com.saltmarsh.security.RecoverySecret;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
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
            "  saltmarsh token revoke bid",
            "",
            "Without an admin token, on the machine of the wallet replica w1:",
            "  saltmarsh token add rescue --scope admin --wallet-url https://w1:7400 \\",
            "    --token-file /var/lib/saltmarsh/recovery-secret"
        })
final class TokenCommand {
    private TokenCommand() {}

    abstract static class Subcommand extends AdminApiCommand {
        /** Accepted only to name its replacement. */
        @Option(names = "--secrets-dir", hidden = true)
        private @Nullable Path secretsDirectory;

        abstract JsonNode callApi(AdminClient client) throws IOException;

        abstract void printResult(JsonNode result);

        @Override
        void runCommand(AdminClient client) throws IOException {
            JsonNode result = callApi(client);
            printResult(result);
            Optional<Path> clusterDirectory = findClusterDirectory();
            if (clusterDirectory.isPresent()) {
                updateLocalTokens(new LocalTokens(clusterDirectory.get()), result);
            }
        }

        /** Lets the other commands of a local cluster follow a rotation. */
        void updateLocalTokens(LocalTokens tokens, JsonNode result) throws IOException {}

        @Override
        boolean tryRunWithoutApi() {
            if (secretsDirectory != null) {
                throw new UsageException(
                        "--secrets-dir=%s cannot change tokens, because only the ledger has them; without an admin token, give --wallet-url of one replica and --token-file DATA_DIR/%s"
                                .formatted(secretsDirectory, RecoverySecret.FILE_NAME));
            }
            return false;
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
        void updateLocalTokens(LocalTokens tokens, JsonNode result) throws IOException {
            tokens.storeToken(
                    new Token(name, Scope.parse(scope), result.path("secret").asText()));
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
        void updateLocalTokens(LocalTokens tokens, JsonNode result) throws IOException {
            tokens.removeToken(name);
        }

        @Override
        void printResult(JsonNode result) {
            output.println(isJson ? result : "Revoked token " + name);
        }
    }
}
