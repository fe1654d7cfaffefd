package com.saltmarsh.security;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.CertificateBuilder.KeyUsage;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/**
 * The directory that holds a cluster's certificates. The certificate authority's key is discarded once it has signed the
 * node certificate, so no other certificate can ever join the cluster. Only the operator's copy has the {@link TokenFile}.
 */
public final class SecretsDirectory {
    static final String AUTHORITY_CERTIFICATE = "ca.pem";
    static final String NODE_CERTIFICATE = "node.pem";
    static final String NODE_KEY = "node-key.pem";
    static final String TOKENS = "tokens";
    private static final List<String> FILE_NAMES = List.of(AUTHORITY_CERTIFICATE, NODE_CERTIFICATE, NODE_KEY);
    private static final Duration VALIDITY = Duration.ofDays(3650);
    private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(365);

    private SecretsDirectory() {}

    /** Returns the files of the trusted authorities and of the node's certificate. */
    public static List<Path> listCertificateFiles(Path directory) throws IOException {
        return List.of(requireFile(directory, AUTHORITY_CERTIFICATE), requireFile(directory, NODE_CERTIFICATE));
    }

    /**
     * Creates the certificates and, unless {@code directory} has a token file, one token for each scope, named after it.
     *
     * @return false if {@code directory} already holds the certificates, in which case nothing is changed
     */
    public static boolean initialize(Path directory) throws IOException {
        List<String> missingFiles = FILE_NAMES.stream()
                .filter(fileName -> !Files.exists(directory.resolve(fileName)))
                .toList();
        if (missingFiles.isEmpty()) {
            return false;
        }
        if (missingFiles.size() < FILE_NAMES.size()) {
            throw new IOException("secrets directory %s lacks %s; restore these files, or use an empty directory"
                    .formatted(directory, missingFiles));
        }
        PrivateFiles.createDirectory(directory);
        var tokenFile = new TokenFile(directory);
        if (Files.notExists(tokenFile.getPath())) {
            tokenFile.writeTokens(Arrays.stream(Scope.values())
                    .map(scope -> Token.generate(scope.getLabel(), scope))
                    .toList());
        }
        X509Bundle node = createNodeCertificate();
        PrivateFiles.writeFile(directory, AUTHORITY_CERTIFICATE, node.getRootCertificatePEM());
        PrivateFiles.writeFile(directory, NODE_CERTIFICATE, node.getCertificatePEM());
        PrivateFiles.writeFile(directory, NODE_KEY, node.getPrivateKeyPEM());
        return true;
    }

    static Path requireFile(Path directory, String fileName) throws IOException {
        Path file = directory.resolve(fileName);
        if (Files.notExists(file)) {
            throw new IOException(
                    "%s does not exist; copy the cluster's .pem files, or run: saltmarsh init --secrets-dir %s"
                            .formatted(file, directory));
        }
        return file;
    }

    static X509Bundle createNodeCertificate() throws IOException {
        Instant now = Instant.now();
        CertificateBuilder template = new CertificateBuilder()
                .ecp256()
                .notBefore(now.minus(MAX_CLOCK_SKEW))
                .notAfter(now.plus(VALIDITY));
        try {
            X509Bundle authority = template.copy()
                    // Two authorities are trusted during a rotation, and a certificate names its issuer.
                    .subject("CN=Saltmarsh cluster CA " + UUID.randomUUID())
                    .setKeyUsage(true, KeyUsage.keyCertSign)
                    .setIsCertificateAuthority(true)
                    .buildSelfSigned();
            return template.copy()
                    .subject("CN=Saltmarsh node")
                    .setKeyUsage(true, KeyUsage.digitalSignature)
                    .addExtendedKeyUsageServerAuth()
                    .addExtendedKeyUsageClientAuth()
                    .buildIssuedBy(authority);
        } catch (Exception exception) {
            throw new IOException("cannot create the cluster's certificates: " + exception.getMessage(), exception);
        }
    }
}
