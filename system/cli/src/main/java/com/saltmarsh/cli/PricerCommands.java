package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.process.UsageException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code saltmarsh wallet} that show and select the cluster's pricer. */
final class PricerCommands {
    private PricerCommands() {}

    private static String formatPricer(JsonNode pricer) {
        return pricer.path("name").isTextual()
                ? "The cluster's pricer is %s. Only bidders that have it get requests."
                        .formatted(pricer.path("name").asText())
                : "The cluster has no pricer, and bids its built-in prices.";
    }

    @Command(
            name = "pricer",
            description = "Show the name of the cluster's pricer.",
            footer = {"", "Example:", "  saltmarsh wallet pricer"})
    static final class Show extends AdminApiCommand {
        @Override
        void runCommand(AdminClient client) throws IOException {
            JsonNode pricer = client.getJson("/v1/pricer");
            output.println(isJson ? pricer : formatPricer(pricer));
        }
    }

    @Command(
            name = "set-pricer",
            description = {
                "Make the cluster bid with the pricer called NAME.",
                "Start the bidders with --pricer first: from then on, a bidder without that pricer gets no requests."
            },
            footer = {"", "Examples:", "  saltmarsh wallet set-pricer shading", "  saltmarsh wallet set-pricer --none"})
    static final class Select extends AdminApiCommand {
        @Parameters(paramLabel = "NAME", arity = "0..1", description = "What the pricer's getName returns.")
        private @Nullable String name;

        @Option(names = "--none", description = "Return to the built-in prices.")
        private boolean isNone;

        @Override
        void runCommand(AdminClient client) throws IOException {
            if (isNone == (name != null)) {
                throw new UsageException("either NAME or --none is required");
            }
            JsonNode pricer = client.setPricer(name);
            output.println(isJson ? pricer : formatPricer(pricer));
        }
    }
}
