package com.saltmarsh.cluster;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.campaign.JsonErrors;
import com.saltmarsh.http.ApiJson;
import com.saltmarsh.security.PrivateFiles;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The content of {@code cluster.json}.
 *
 * @param nodeOptions further options of each role: {@code --name=value} for the node, or {@code -X...} for its JVM
 * @param standbyGatewayCount the requested gateways that are not in {@code nodes}, because they would have no bidder
 */
public record ClusterManifest(
        int version,
        String adminToken,
        String bidToken,
        Map<NodeRole, List<String>> nodeOptions,
        int standbyGatewayCount,
        List<ClusterNode> nodes) {
    static final int VERSION = 1;
    static final String FILE_NAME = "cluster.json";
    public static final String SECRETS_DIRECTORY_NAME = "secrets";
    private static final ObjectMapper JSON = ApiJson.MAPPER
            .copy()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .enable(SerializationFeature.INDENT_OUTPUT);

    public static boolean exists(Path clusterDirectory) {
        return Files.exists(clusterDirectory.resolve(FILE_NAME));
    }

    public static ClusterManifest read(Path clusterDirectory) throws IOException {
        ClusterManifest manifest = readWithStoredTokens(clusterDirectory);
        return Files.isDirectory(clusterDirectory.resolve(SECRETS_DIRECTORY_NAME))
                ? manifest.withCurrentTokens(clusterDirectory)
                : manifest;
    }

    /** Ignores the token file, so that a cluster can be stopped while that file is malformed. */
    static ClusterManifest readWithStoredTokens(Path clusterDirectory) throws IOException {
        Path file = clusterDirectory.resolve(FILE_NAME);
        if (!exists(clusterDirectory)) {
            throw new IOException("%s does not exist; create a cluster with: saltmarsh cluster up --data-dir %s"
                    .formatted(file, clusterDirectory));
        }
        try {
            ObjectNode content = JSON.readValue(file.toFile(), ObjectNode.class);
            content.putIfAbsent("standby_gateway_count", content.numberNode(0));
            ClusterManifest manifest = JSON.treeToValue(content, ClusterManifest.class);
            if (manifest.version != VERSION) {
                throw new IOException("%s has version=%d, expected %d".formatted(file, manifest.version, VERSION));
            }
            return manifest;
        } catch (JsonProcessingException exception) {
            throw new IOException(
                    "%s is malformed: %s".formatted(file, JsonErrors.describeError(exception)), exception);
        }
    }

    public List<ClusterNode> getNodes(NodeRole role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    public List<String> getHttpUrls(NodeRole role) {
        return getNodes(role).stream().map(ClusterNode::httpUrl).toList();
    }

    /** Omits the tokens, so that they cannot reach a log. */
    @Override
    public String toString() {
        return "ClusterManifest" + nodes;
    }

    /** Takes the tokens from the token file, which a rotation changes without {@code cluster.json}. */
    ClusterManifest withCurrentTokens(Path clusterDirectory) throws IOException {
        List<Token> tokens = new LocalTokens(clusterDirectory).readTokens();
        return new ClusterManifest(
                version,
                Token.findSecret(tokens, Scope.ADMIN).orElse(""),
                Token.findSecret(tokens, Scope.BID).orElse(""),
                nodeOptions,
                standbyGatewayCount,
                nodes);
    }

    void write(Path clusterDirectory) throws IOException {
        PrivateFiles.writeFile(clusterDirectory, FILE_NAME, JSON.writeValueAsString(this) + "\n");
    }
}
