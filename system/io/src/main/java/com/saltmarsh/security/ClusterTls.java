package com.saltmarsh.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;

/**
 * Mutual TLS 1.3 between nodes. Each end trusts only the cluster's certificate authority, or two during a {@link CertificateRotation}. The certificate proves
 * membership of the cluster and names no host, so host names are not verified.
 */
public record ClusterTls(SslContext serverContext, SslContext clientContext) {
    public static ClusterTls load(Path secretsDirectory) throws IOException {
        Path authorityFile = SecretsDirectory.requireFile(secretsDirectory, SecretsDirectory.AUTHORITY_CERTIFICATE);
        Path certificateFile = SecretsDirectory.requireFile(secretsDirectory, SecretsDirectory.NODE_CERTIFICATE);
        Path keyFile = SecretsDirectory.requireFile(secretsDirectory, SecretsDirectory.NODE_KEY);
        X509Certificate[] authorities = Certificates.readValidChain(authorityFile);
        X509Certificate certificate = Certificates.readValidChain(certificateFile)[0];
        PrivateKey key = readPrivateKey(keyFile);
        Certificates.requireMatchingKey(certificate, certificateFile, key, keyFile);
        if (Arrays.stream(authorities).noneMatch(authority -> isSignedBy(certificate, authority))) {
            throw new IOException("certificate %s is not signed by %s".formatted(certificateFile, authorityFile));
        }
        return new ClusterTls(
                buildContext(SslContextBuilder.forServer(key, certificate).clientAuth(ClientAuth.REQUIRE), authorities),
                buildContext(
                        SslContextBuilder.forClient()
                                .keyManager(key, certificate)
                                .endpointIdentificationAlgorithm(null),
                        authorities));
    }

    private static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    private static SslContext buildContext(SslContextBuilder builder, X509Certificate[] authorities)
            throws IOException {
        return builder.trustManager(authorities)
                .sslProvider(SslProvider.OPENSSL)
                .protocols("TLSv1.3")
                .build();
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
