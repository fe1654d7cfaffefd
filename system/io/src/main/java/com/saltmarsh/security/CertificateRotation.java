package com.saltmarsh.security;

import static com.saltmarsh.security.SecretsDirectory.AUTHORITY_CERTIFICATE;
import static com.saltmarsh.security.SecretsDirectory.NODE_CERTIFICATE;
import static com.saltmarsh.security.SecretsDirectory.NODE_KEY;

import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Replaces a cluster's certificate in three steps, each of which edits the operator's secrets directory. Nodes that have
 * the files of two consecutive steps accept each other. Every step can be repeated, also after an interruption.
 */
public final class CertificateRotation {
    /** Holds the next files. Nodes need none of them before {@link #activateCertificate}. */
    private static final String NEXT_DIRECTORY = "next";

    private final Path directory;
    private final Path nextDirectory;

    public CertificateRotation(Path directory) {
        this.directory = directory;
        this.nextDirectory = directory.resolve(NEXT_DIRECTORY);
    }

    /** Creates the next authority and certificate, and adds that authority to the trusted ones. */
    public void prepareCertificate() throws IOException {
        String authorities = Files.readString(SecretsDirectory.requireFile(directory, AUTHORITY_CERTIFICATE));
        if (!isPrepared()) {
            X509Bundle node = SecretsDirectory.createNodeCertificate();
            PrivateFiles.createDirectory(nextDirectory);
            PrivateFiles.writeFile(nextDirectory, NODE_KEY, node.getPrivateKeyPEM());
            PrivateFiles.writeFile(nextDirectory, NODE_CERTIFICATE, node.getCertificatePEM());
            PrivateFiles.writeFile(nextDirectory, AUTHORITY_CERTIFICATE, node.getRootCertificatePEM());
        }
        if (!containsNextFile(AUTHORITY_CERTIFICATE)) {
            PrivateFiles.writeFile(
                    directory,
                    AUTHORITY_CERTIFICATE,
                    authorities.stripTrailing() + "\n" + readNextFile(AUTHORITY_CERTIFICATE));
        }
    }

    /** Makes the next certificate the one that nodes present. */
    public void activateCertificate() throws IOException {
        requireCompletedStep("prepare", AUTHORITY_CERTIFICATE);
        PrivateFiles.writeFile(directory, NODE_KEY, readNextFile(NODE_KEY));
        PrivateFiles.writeFile(directory, NODE_CERTIFICATE, readNextFile(NODE_CERTIFICATE));
    }

    /** Removes every other authority than that of the activated certificate. */
    public void retireCertificate() throws IOException {
        if (!isPrepared()) {
            return;
        }
        requireCompletedStep("activate", NODE_CERTIFICATE);
        PrivateFiles.writeFile(directory, AUTHORITY_CERTIFICATE, readNextFile(AUTHORITY_CERTIFICATE));
        for (String fileName : new String[] {AUTHORITY_CERTIFICATE, NODE_CERTIFICATE, NODE_KEY}) {
            Files.delete(nextDirectory.resolve(fileName));
        }
        Files.delete(nextDirectory);
    }

    /** The authority is written last and deleted first. */
    private boolean isPrepared() {
        return Files.exists(nextDirectory.resolve(AUTHORITY_CERTIFICATE));
    }

    private void requireCompletedStep(String step, String fileName) throws IOException {
        if (!isPrepared() || !containsNextFile(fileName)) {
            throw new IOException("%s lacks the next certificate; first run: saltmarsh certificate %s --secrets-dir %s"
                    .formatted(directory.resolve(fileName), step, directory));
        }
    }

    private boolean containsNextFile(String fileName) throws IOException {
        return Files.readString(directory.resolve(fileName)).contains(readNextFile(fileName));
    }

    private String readNextFile(String fileName) throws IOException {
        return Files.readString(nextDirectory.resolve(fileName));
    }
}
