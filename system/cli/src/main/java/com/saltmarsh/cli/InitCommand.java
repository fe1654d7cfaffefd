package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.saltmarsh.security.SecretsDirectory;
import com.saltmarsh.security.TokenFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code saltmarsh init}. */
@Command(
        name = "init",
        description = "Create a cluster's certificates and tokens. Existing files are never overwritten.",
        footer = {"", "Example:", "  saltmarsh init --secrets-dir /etc/saltmarsh"})
final class InitCommand implements Callable<Integer> {
    @Mixin
    private SecretsDirectoryOption secretsDirectory;

    @Option(names = "--json", description = "Print JSON.")
    private boolean isJson;

    @Override
    public Integer call() throws IOException {
        Path directory = secretsDirectory.getPath();
        boolean isCreated = SecretsDirectory.initialize(directory);
        if (isJson) {
            System.out.println(JsonNodeFactory.instance.objectNode().put("created", isCreated));
        } else if (isCreated) {
            System.out.println("Created the cluster's certificates. Copy only these to every machine: "
                    + directory.resolve("*.pem"));
            System.out.println(
                    "The first tokens are in %s. 'saltmarsh wallet format' reads it once, and no node needs it."
                            .formatted(new TokenFile(directory).getPath()));
        } else {
            System.out.println(directory + " already holds certificates; nothing was changed.");
        }
        return 0;
    }
}
