package com.saltmarsh.cli;

import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.cluster.ClusterManifest;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.process.UsageException;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that calls the admin API. An option takes precedence over the environment. */
final class AdminClientOptions {
    @Option(
            names = "--wallet-url",
            paramLabel = "URL[,URL...]",
            description = "The HTTP addresses of wallet replicas. Default: $SALTMARSH_WALLET_URL.")
    private @Nullable String walletUrls;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "A file that holds the bearer token. Default: the token in $SALTMARSH_ADMIN_TOKEN.")
    private @Nullable Path tokenFile;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "Take the addresses and the token from a local cluster. Default: $SALTMARSH_DATA_DIR.")
    private @Nullable String clusterDirectory;

    @Mixin
    private TrustOptions trustOptions;

    boolean hasAddressOption() {
        return walletUrls != null || clusterDirectory != null;
    }

    /** Returns the local cluster that {@link #createClient} calls, if it calls one. */
    Optional<Path> findClusterDirectory() {
        if (walletUrls != null
                || (clusterDirectory == null
                        && getVariable("SALTMARSH_WALLET_URL").isPresent())) {
            return Optional.empty();
        }
        return Optional.ofNullable(clusterDirectory)
                .or(() -> getVariable("SALTMARSH_DATA_DIR"))
                .map(Path::of);
    }

    AdminClient createClient() throws IOException {
        if (walletUrls != null && clusterDirectory != null) {
            throw new UsageException("--wallet-url and --data-dir are mutually exclusive");
        }
        Optional<String> token = tokenFile == null ? Optional.empty() : Optional.of(Files.readString(tokenFile));
        if (clusterDirectory == null) {
            token = token.or(() -> getVariable("SALTMARSH_ADMIN_TOKEN"));
        }
        Optional<String> urls = Optional.ofNullable(walletUrls).or(() -> getVariable("SALTMARSH_WALLET_URL"));
        if (clusterDirectory == null && urls.isPresent()) {
            return createClient(
                    List.of(urls.get().split(",")),
                    token.orElseThrow(
                            () -> new UsageException("no token; set SALTMARSH_ADMIN_TOKEN, or give --token-file")));
        }
        Path directory = findClusterDirectory()
                .orElseThrow(() -> new UsageException(
                        "no wallet address; set SALTMARSH_WALLET_URL, or give --wallet-url or --data-dir"));
        ClusterManifest manifest = ClusterManifest.read(directory);
        return createClient(manifest.getHttpUrls(NodeRole.WALLET), token.orElse(manifest.adminToken()));
    }

    private AdminClient createClient(List<String> urls, String token) throws IOException {
        SSLContext sslContext = null;
        Path caCertificate = trustOptions.getCaCertificate();
        if (caCertificate != null) {
            SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
            sslContext = ((JdkSslContext)
                            builder.trustManager(caCertificate.toFile()).build())
                    .context();
        }
        return new AdminClient(urls, token.strip(), sslContext);
    }

    private static Optional<String> getVariable(String name) {
        return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
    }
}
