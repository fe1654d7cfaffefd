package com.saltmarsh.cli;

import com.saltmarsh.load.LoadTarget;
import com.saltmarsh.process.UsageException;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Where {@code saltmarsh load} sends. A run creates campaigns, so the environment never selects the cluster. */
final class LoadTargetOptions {
    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "Load the local cluster in DIR, and measure its CPU time.")
    private @Nullable Path clusterDirectory;

    @Option(
            names = "--gateways",
            paramLabel = "URL",
            split = ",",
            description = "The gateways. Default: those that the wallet lists, including new ones.")
    private List<String> gatewayUrls = new ArrayList<>();

    @Option(
            names = "--wallets",
            paramLabel = "URL",
            split = ",",
            description = "The wallet replicas. Without them, nothing is imported, edited or polled.")
    private List<String> walletUrls = new ArrayList<>();

    @Option(
            names = "--secrets-dir",
            paramLabel = "DIR",
            defaultValue = "${env:SALTMARSH_SECRETS_DIR}",
            description = "Supplies the tokens unless $SALTMARSH_BID_TOKEN and $SALTMARSH_ADMIN_TOKEN do.")
    private @Nullable Path secretsDirectory;

    @Mixin
    private TrustOptions trustOptions;

    LoadTarget createTarget() throws IOException {
        boolean hasUrls = !gatewayUrls.isEmpty() || !walletUrls.isEmpty();
        if (hasUrls == (clusterDirectory != null)) {
            throw new UsageException("give either --data-dir, or the URLs in --wallets and --gateways");
        }
        LoadTarget target = clusterDirectory != null
                ? LoadTarget.forLocalCluster(clusterDirectory)
                : LoadTarget.forUrls(
                        gatewayUrls,
                        findToken(Scope.BID),
                        walletUrls,
                        walletUrls.isEmpty() ? "" : findToken(Scope.ADMIN));
        return target.withCaCertificate(trustOptions.getCaCertificate());
    }

    private String findToken(Scope scope) throws IOException {
        String variable = "SALTMARSH_" + scope.name() + "_TOKEN";
        String value = System.getenv(variable);
        if (value != null && !value.isBlank()) {
            return value.strip();
        }
        List<Token> tokens = secretsDirectory == null ? List.of() : new TokenFile(secretsDirectory).readTokens();
        return Token.findSecret(tokens, scope)
                .orElseThrow(() -> new UsageException(
                        "no %s token; set %s, or give --secrets-dir".formatted(scope.getLabel(), variable)));
    }
}
