package com.saltmarsh.load;

import com.saltmarsh.cluster.ClusterManifest;
import com.saltmarsh.cluster.ClusterNode;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.process.UsageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The system under load.
 *
 * @param gatewayUrls read once a second; if it is empty, the wallet's list of gateways is used
 * @param walletUrls empty for a system without the admin API, which must already have the workload's campaigns
 * @param processRoles the local processes whose CPU time is measured, read once a second
 * @param caCertificate the PEM certificates to trust for HTTPS, or null for the JDK's
 */
public record LoadTarget(
        Source<List<String>> gatewayUrls,
        String bidToken,
        List<String> walletUrls,
        String adminToken,
        Source<Map<ProcessHandle, String>> processRoles,
        @Nullable Path caCertificate) {

    /** A value that may change during a run. */
    @FunctionalInterface
    public interface Source<T> {
        T readValue() throws IOException;
    }

    /** Follows the {@code cluster.json} in {@code clusterDirectory}. */
    public static LoadTarget forLocalCluster(Path clusterDirectory) throws IOException {
        ClusterManifest manifest = ClusterManifest.read(clusterDirectory);
        return new LoadTarget(
                () -> ClusterManifest.read(clusterDirectory).getHttpUrls(NodeRole.GATEWAY),
                manifest.bidToken(),
                manifest.getHttpUrls(NodeRole.WALLET),
                manifest.adminToken(),
                () -> findProcessRoles(ClusterManifest.read(clusterDirectory)),
                null);
    }

    public static LoadTarget forUrls(
            List<String> gatewayUrls, String bidToken, List<String> walletUrls, String adminToken) {
        return new LoadTarget(() -> gatewayUrls, bidToken, walletUrls, adminToken, Map::of, null);
    }

    public LoadTarget withProcessRoles(Map<ProcessHandle, String> roles) {
        return new LoadTarget(gatewayUrls, bidToken, walletUrls, adminToken, () -> roles, caCertificate);
    }

    public LoadTarget withCaCertificate(@Nullable Path file) {
        return new LoadTarget(gatewayUrls, bidToken, walletUrls, adminToken, processRoles, file);
    }

    /** Omits the tokens, so that they cannot reach a log. */
    @Override
    public String toString() {
        return "LoadTarget" + walletUrls;
    }

    /** Returns {@code url} without surrounding spaces or a trailing slash. */
    public static String normalizeUrl(String url) {
        if (!url.strip().matches("https?://[^\\s/]+/?")) {
            throw new UsageException("url='%s' must be http://HOST:PORT or https://HOST:PORT".formatted(url));
        }
        return url.strip().replaceFirst("/$", "");
    }

    private static Map<ProcessHandle, String> findProcessRoles(ClusterManifest manifest) {
        Map<ProcessHandle, String> roles = new HashMap<>();
        for (ClusterNode node : manifest.nodes()) {
            node.findProcess()
                    .ifPresent(process -> roles.put(process, node.role().getLabel()));
        }
        return roles;
    }
}
