package com.saltmarsh.faultsuite;

import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Map;

/** Rotates a bid token and an admin token on running nodes, while the load generator keeps using its own. */
final class TokenRotation {
    private static final String TEST_REQUEST = """
            {"id": "rotation", "test": 1, "imp": [{"id": "1", "banner": {"w": 300, "h": 250}}]}""";

    private TokenRotation() {}

    static void rotateTokens(FaultInjector injector) throws IOException, InterruptedException {
        TestCluster cluster = injector.cluster;
        try (AdminClient client = cluster.createAdminClient()) {
            for (Scope scope : List.of(Scope.BID, Scope.ADMIN)) {
                Token oldToken = addToken(client, "old-" + scope.getLabel(), scope);
                Token newToken = addToken(client, "new-" + scope.getLabel(), scope);
                int successStatus = scope == Scope.BID ? 204 : 200;
                requireStatus(cluster, oldToken, successStatus);
                requireStatus(cluster, newToken, successStatus);
                client.sendJson("DELETE", "/v1/tokens/" + oldToken.name(), Map.of());
                requireStatus(cluster, oldToken, 401);
                requireStatus(cluster, newToken, successStatus);
            }
        }
    }

    private static Token addToken(AdminClient client, String name, Scope scope) throws IOException {
        String target = "/v1/tokens?name=%s&scope=%s".formatted(name, scope.getLabel());
        return new Token(
                name,
                scope,
                client.sendJson("POST", target, Map.of()).path("secret").asText());
    }

    private static void requireStatus(TestCluster cluster, Token token, int expectedStatus)
            throws IOException, InterruptedException {
        boolean isBidToken = token.scope() == Scope.BID;
        for (String url : cluster.getHttpUrls(isBidToken ? NodeRole.GATEWAY : NodeRole.WALLET)) {
            HttpRequest.Builder request = isBidToken
                    ? HttpRequest.newBuilder(URI.create(url + "/openrtb2/bid"))
                            .POST(BodyPublishers.ofString(TEST_REQUEST))
                    : HttpRequest.newBuilder(URI.create(url + "/v1/cluster"));
            request.header("Authorization", "Bearer " + token.secret());
            int status = cluster.httpClient
                    .send(request.build(), BodyHandlers.discarding())
                    .statusCode();
            if (status != expectedStatus) {
                throw new IllegalStateException("%s answered token=%s with status=%d, expected %d"
                        .formatted(url, token.name(), status, expectedStatus));
            }
        }
    }
}
