package com.saltmarsh.cli;

import com.saltmarsh.admin.client.AdminClient;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code saltmarsh receipts daily}. */
@Command(
        name = "daily",
        description = {
            "Write each campaign's bids and spend per UTC day, including pruned days.",
            "Invoice confirmed_micros (1,000,000 micros are 1 USD) of the rows that are final. presumed_micros is charged to budgets, and not invoiced."
        },
        footer = {
            "",
            "Examples:",
            "  saltmarsh receipts daily january.csv --from 2027-01-01 --to 2027-02-01",
            "  saltmarsh receipts daily --from 2027-01-01 --to 2027-02-01 --advertiser acme"
        })
final class DailySpendCommand extends CampaignFileCommands.FileCommand {
    @Parameters(
            paramLabel = "FILE",
            arity = "0..1",
            description = "The file to write, which is gzipped if its name ends in .gz. Default: standard output.")
    private String file = STANDARD_STREAM;

    @Option(
            names = "--from",
            required = true,
            paramLabel = "DATE",
            description = "The first day to include, such as 2027-01-01.")
    private String fromDate;

    @Option(names = "--to", required = true, paramLabel = "DATE", description = "The first day to exclude.")
    private String toDate;

    @Option(names = "--advertiser", paramLabel = "ID", description = "Only this advertiser's campaigns.")
    private @Nullable String advertiserId;

    @Option(
            names = "--allow-incomplete",
            description =
                    "Omit the bids that are unreported, or whose receipts are on no reachable node, instead of failing.")
    private boolean allowIncomplete;

    @Mixin
    private RawCsvOption rawCsv;

    @Override
    void runCommand(AdminClient client) throws IOException {
        String target = "/v1/spend/daily?format=" + rawCsv.selectFormat(selectExportFormat(file))
                + formatParameter("from", fromDate)
                + formatParameter("to", toDate) + formatParameter("advertiser_id", advertiserId) + "&allow_incomplete="
                + allowIncomplete;
        downloadResource(client, target, file);
    }
}
