package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.saltmarsh.security.CertificateRotation;
import com.saltmarsh.security.CertificateWatcher;
import com.saltmarsh.security.SecretsDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code saltmarsh certificate}. */
@Command(
        name = "certificate",
        description = "Replace the cluster's certificate while nodes run, in three steps.",
        footer = {"", "Example:", "  saltmarsh certificate prepare --secrets-dir /etc/saltmarsh"},
        subcommands = {
            CertificateCommand.Prepare.class,
            CertificateCommand.Activate.class,
            CertificateCommand.Retire.class
        })
final class CertificateCommand {
    private CertificateCommand() {}

    abstract static class Step implements Callable<Integer> {
        @Mixin
        private SecretsDirectoryOption secretsDirectory;

        @Option(names = "--json", description = "Print JSON.")
        private boolean isJson;

        /** Returns what the operator does once every node has loaded the files. */
        abstract String runStep(CertificateRotation rotation) throws IOException;

        @Override
        public Integer call() throws IOException {
            Path directory = secretsDirectory.getPath();
            String nextAction = runStep(new CertificateRotation(directory));
            String checksum = CertificateWatcher.computeChecksum(SecretsDirectory.listCertificateFiles(directory));
            System.out.println(
                    isJson
                            ? JsonNodeFactory.instance.objectNode().put("checksum", checksum)
                            : "Copy %s to every machine, and wait until every node logs checksum=%s. %s"
                                    .formatted(directory.resolve("*.pem"), checksum, nextAction));
            return 0;
        }
    }

    @Command(
            name = "prepare",
            description = "Step 1: create the next certificate, and trust it beside the current one.",
            footer = {"", "Example:", "  saltmarsh certificate prepare --secrets-dir /etc/saltmarsh"})
    static final class Prepare extends Step {
        @Override
        String runStep(CertificateRotation rotation) throws IOException {
            rotation.prepareCertificate();
            return "Then run 'saltmarsh certificate activate'.";
        }
    }

    @Command(
            name = "activate",
            description = "Step 2: present the next certificate.",
            footer = {"", "Example:", "  saltmarsh certificate activate --secrets-dir /etc/saltmarsh"})
    static final class Activate extends Step {
        @Override
        String runStep(CertificateRotation rotation) throws IOException {
            rotation.activateCertificate();
            return "Then run 'saltmarsh certificate retire'.";
        }
    }

    @Command(
            name = "retire",
            description = "Step 3: stop trusting the previous certificate.",
            footer = {"", "Example:", "  saltmarsh certificate retire --secrets-dir /etc/saltmarsh"})
    static final class Retire extends Step {
        @Override
        String runStep(CertificateRotation rotation) throws IOException {
            rotation.retireCertificate();
            return "Nodes then refuse new connections with the previous certificate.";
        }
    }
}
