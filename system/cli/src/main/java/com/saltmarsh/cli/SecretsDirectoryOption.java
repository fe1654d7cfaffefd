package com.saltmarsh.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option of the commands that create a cluster or its certificates. */
final class SecretsDirectoryOption {
    @Option(
            names = "--secrets-dir",
            required = true,
            paramLabel = "DIR",
            defaultValue = "${env:SALTMARSH_SECRETS_DIR}",
            description = "The directory of certificates and tokens. Default: $SALTMARSH_SECRETS_DIR.")
    private Path path;

    Path getPath() {
        return path;
    }
}
