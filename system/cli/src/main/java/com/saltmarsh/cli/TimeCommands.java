package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.client.AdminClient;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The subcommands of {@code saltmarsh wallet} that show and correct ledger time. */
final class TimeCommands {
    private TimeCommands() {}

    @Command(
            name = "time",
            description = "Show ledger time, and how far each replica's clock is ahead of it.",
            footer = {"", "Example:", "  saltmarsh wallet time"})
    static final class Show extends AdminApiCommand {
        @Override
        void runCommand(AdminClient client) throws IOException {
            JsonNode time = client.getJson("/v1/time");
            if (isJson) {
                output.println(time);
                return;
            }
            output.printf(
                    "Ledger time: %s%nCorrections: %d%n",
                    time.path("ledger_time").asText(),
                    time.path("correction_count").asLong());
            var table = new TextTable("REPLICA", "CLOCK OFFSET (MS)");
            for (JsonNode clock : time.path("clocks")) {
                table.addRow(
                        clock.path("address").asText(), clock.path("offset_ms").asLong());
            }
            output.print(table);
        }
    }

    @Command(
            name = "correct-time",
            description = {
                "Lower ledger time to the clocks of most replicas.",
                "Use it after most of those clocks were ahead, and set them first. Each cell takes a new lease, "
                        + "and stops bidding briefly. Closed days stay closed."
            },
            footer = {"", "Example:", "  saltmarsh wallet correct-time --expected-corrections 0"})
    static final class Correct extends AdminApiCommand {
        @Option(
                names = "--expected-corrections",
                required = true,
                paramLabel = "COUNT",
                description = "The number of earlier corrections, as `saltmarsh wallet time` shows it.")
        private long expectedCorrectionCount;

        @Override
        void runCommand(AdminClient client) throws IOException {
            JsonNode time = client.sendJson(
                    "POST", "/v1/time:correct?expected_correction_count=" + expectedCorrectionCount, Map.of());
            output.println(
                    isJson
                            ? time
                            : "Lowered ledger time to %s."
                                    .formatted(time.path("ledger_time").asText()));
        }
    }
}
