package com.saltmarsh.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Mutual TLS 1.3 between nodes. Each end trusts only the cluster's certificate authority. The certificate proves
 * membership of the cluster and names no host, so host names are not verified.
 */
public record ClusterTls(SslContext serverContext, SslContext clientContext) {
    public static ClusterTls load(Path secretsDirectory) throws IOException {
        File authority = SecretsDirectory.requireFile(secretsDirectory, SecretsDirectory.AUTHORITY_CERTIFICATE)
                .toFile();
        File certificate = SecretsDirectory.requireFile(secretsDirectory, SecretsDirectory.NODE_CERTIFICATE)
                .toFile();
        File key = SecretsDirectory.requireFile(secretsDirectory, SecretsDirectory.NODE_KEY)
                .toFile();
        return new ClusterTls(
                buildContext(SslContextBuilder.forServer(certificate, key).clientAuth(ClientAuth.REQUIRE), authority),
                buildContext(
                        SslContextBuilder.forClient()
                                .keyManager(certificate, key)
                                .endpointIdentificationAlgorithm(null),
                        authority));
    }

    private static SslContext buildContext(SslContextBuilder builder, File authority) throws IOException {
        return builder.trustManager(authority)
                .sslProvider(SslProvider.OPENSSL)
                .protocols("TLSv1.3")
                .build();
    }
}
