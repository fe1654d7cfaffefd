package com.saltmarsh.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;

/**
 * Mutual TLS 1.3 between nodes. Each end trusts only the cluster's certificate authority. The certificate proves
 * membership of the cluster and names no host, so host names are not verified.
 */
public record ClusterTls(SslContext serverContext, SslContext clientContext) {
    public static ClusterTls load(Path secretsDirectory) throws IOException {
        X509Certificate authority =
                readCertificate(SecretsDirectory.requireFile(secretsDirectory, SecretsDirectory.AUTHORITY_CERTIFICATE));
        X509Certificate certificate =
                readCertificate(SecretsDirectory.requireFile(secretsDirectory, SecretsDirectory.NODE_CERTIFICATE));
        PrivateKey key = readPrivateKey(SecretsDirectory.requireFile(secretsDirectory, SecretsDirectory.NODE_KEY));
        return new ClusterTls(
                buildContext(SslContextBuilder.forServer(key, certificate).clientAuth(ClientAuth.REQUIRE), authority),
                buildContext(
                        SslContextBuilder.forClient()
                                .keyManager(key, certificate)
                                .endpointIdentificationAlgorithm(null),
                        authority));
    }

    private static SslContext buildContext(SslContextBuilder builder, X509Certificate authority) throws IOException {
        return builder.trustManager(authority)
                .sslProvider(SslProvider.OPENSSL)
                .protocols("TLSv1.3")
                .build();
    }

    private static X509Certificate readCertificate(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
        } catch (CertificateException exception) {
            throw new IOException(file + " is not an X.509 certificate", exception);
        }
    }

    /** Netty's own reader would initialize Bouncy Castle, which adds 0.6 s to the start of every node. */
    private static PrivateKey readPrivateKey(Path file) throws IOException {
        try {
            byte[] encoded =
                    Base64.getMimeDecoder().decode(Files.readString(file).replaceAll("-----[A-Z ]+-----", ""));
            return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(encoded));
        } catch (GeneralSecurityException | IllegalArgumentException exception) {
            throw new IOException(file + " is not an elliptic-curve key in PKCS #8 PEM form", exception);
        }
    }
}
