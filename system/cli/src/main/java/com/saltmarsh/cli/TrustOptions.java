package com.saltmarsh.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that is an HTTPS client. */
final class TrustOptions {
    @Option(
            names = "--ca-certificate",
            paramLabel = "FILE",
            defaultValue = "${env:SALTMARSH_CA_CERTIFICATE}",
            description = "PEM certificates to trust for HTTPS. Default: $SALTMARSH_CA_CERTIFICATE, or the JDK's.")
    private @Nullable Path caCertificate;

    @Nullable
    Path getCaCertificate() {
        return caCertificate;
    }
}
