package com.saltmarsh.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.security.RecoverySecret;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The secrets with which commands call a local cluster. They are in its token file, which no running node reads. */
public final class LocalTokens {
    private final TokenFile file;

    public LocalTokens(Path clusterDirectory) {
        file = new TokenFile(clusterDirectory.resolve(ClusterManifest.SECRETS_DIRECTORY_NAME));
    }

    /** Returns a client of one running replica that needs no token of the ledger. */
    static AdminClient createRecoveryClient(ClusterNode replica) throws IOException {
        return new AdminClient(
                List.of(replica.httpUrl()),
                Files.readString(Path.of(replica.dataDir(), RecoverySecret.FILE_NAME))
                        .strip());
    }

    /** A deleted file means that the secrets are lost, which {@link #repairTokens} remedies. */
    List<Token> readTokens() throws IOException {
        return Files.exists(file.getPath()) ? file.readTokens() : List.of();
    }

    public void storeToken(Token token) throws IOException {
        List<Token> tokens = new ArrayList<>(readTokens());
        tokens.removeIf(other -> other.name().equals(token.name()));
        tokens.add(token);
        file.writeTokens(tokens);
    }

    public void removeToken(String name) throws IOException {
        file.writeTokens(readTokens().stream()
                .filter(token -> !token.name().equals(name))
                .toList());
    }

    /** Drops the secrets that the ledger does not accept, and creates an admin and a bid token if none is left. */
    void repairTokens(ClusterNode replica, Consumer<String> progress) throws IOException {
        try (AdminClient client = createRecoveryClient(replica)) {
            JsonNode list = client.getJson("/v1/tokens");
            List<Token> storedTokens = readTokens();
            List<Token> validTokens =
                    storedTokens.stream().filter(token -> isListed(token, list)).toList();
            if (!validTokens.equals(storedTokens)) {
                file.writeTokens(validTokens);
            }
            for (Scope scope : List.of(Scope.ADMIN, Scope.BID)) {
                if (Token.findSecret(validTokens, scope).isEmpty()) {
                    String name = findUnusedName(scope, list);
                    JsonNode token = client.sendJson(
                            "POST", "/v1/tokens?name=%s&scope=%s".formatted(name, scope.getLabel()), Map.of());
                    storeToken(new Token(name, scope, token.path("secret").asText()));
                    progress.accept("Created the token %s, because %s had no valid %s token"
                            .formatted(name, file.getPath(), scope.getLabel()));
                }
            }
        }
    }

    private static boolean isListed(Token token, JsonNode list) {
        return list.path("tokens")
                .valueStream()
                .anyMatch(entry -> entry.path("secret_sha256").asText().equals(token.getDigest())
                        && entry.path("scope").asText().equals(token.scope().getLabel()));
    }

    private static String findUnusedName(Scope scope, JsonNode list) {
        List<String> names = list.path("tokens").findValuesAsText("name");
        return IntStream.iterate(2, number -> number + 1)
                .mapToObj(number -> scope.getLabel() + "-" + number)
                .filter(name ->
                        !names.contains(name) && !list.path("revocation_counts").has(name))
                .findFirst()
                .orElseThrow();
    }
}
