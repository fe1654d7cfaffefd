package com.saltmarsh.faultsuite;

import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;

/** Rotates a bid token and an admin token on running nodes, while the load generator keeps using its own. */
final class TokenRotation {
    /** The documented time in which a node applies a change to its token file. */
    private static final Duration RELOAD_LIMIT = Duration.ofSeconds(1);

    private static final String TEST_REQUEST = """
            {"id": "rotation", "test": 1, "imp": [{"id": "1", "banner": {"w": 300, "h": 250}}]}""";

    private TokenRotation() {}

    static void rotateTokens(FaultInjector injector) throws IOException, InterruptedException {
        TestCluster cluster = injector.cluster;
        var file = new TokenFile(cluster.getSecretsDirectory());
        for (Scope scope : List.of(Scope.BID, Scope.ADMIN)) {
            Token oldToken = file.addToken("old-" + scope.getLabel(), scope);
            Token newToken = file.addToken("new-" + scope.getLabel(), scope);
            int successStatus = scope == Scope.BID ? 204 : 200;
            Thread.sleep(RELOAD_LIMIT);
            requireStatus(cluster, oldToken, successStatus);
            requireStatus(cluster, newToken, successStatus);
            file.revokeToken(oldToken.name());
            Thread.sleep(RELOAD_LIMIT);
            requireStatus(cluster, oldToken, 401);
            requireStatus(cluster, newToken, successStatus);
        }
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
