package com.saltmarsh.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.process.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands use or refuse each of their arguments and environment variables. */
class CommandInputIT {
    private static final String NEW_CAMPAIGN_CSV = """
            id,advertiser_id,budget_usd,bid_cpm_usd,end_time,countries,creative_id,width,height,markup
            new,acme,5,2,2099-01-31,US,new-1,300,250,x
            """;
    private static final String NEW_CAMPAIGN_JSON = """
            {"id": "new", "advertiser_id": "acme", "budget_micros": 5000000, "bid_price_micros": 2000, \
            "end_time": "2099-02-01T00:00:00Z", "targeting": {"countries": ["US"]}, \
            "creatives": [{"id": "new-1", "width": 300, "height": 250, "markup": "x"}]}
            """;

    @TempDir
    private static Path directory;

    @BeforeAll
    static void startCluster() throws IOException {
        runCommand(
                        "cluster up --wallets 1 --gateways 1 --bidders 0 --node-option=gateway:--warm-up-ms=0 --base-port",
                        LoopbackPorts.reserveRange())
                .expectSuccess();
        runCommand("campaign create sale --advertiser acme --budget 5 --bid-cpm 2 --size 300x250 --markup x")
                .expectSuccess();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        runCommand("cluster down").expectSuccess();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            campaign create new | --advertiser
            campaign update sale --budget abc | --budget=abc
            campaign update sale --size big | --size=big
            campaign update sale --countries , | --countries=,
            campaign list --limit 0 | --limit=0
            campaign pause -holiday | ID
            cluster scale | --bidders
            """)
    void exitsWithStatus2OnUsageError(String words, String expectedText) throws IOException {
        assertThat(runCommand(words).expectUsageError()).contains(expectedText);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cluster status", "cluster status --json", "campaign list", "--version", "cluster --help"})
    void failsIfStandardOutputCannotBeWritten(String words) throws IOException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "exec \"$@\" >/dev/full", "sh"));
        command.addAll(CommandRun.createCommand(words));

        CommandRun run = CommandRun.runProcess(Map.of("SALTMARSH_DATA_DIR", directory.toString()), command.toArray());

        assertThat(run.expectFailure()).contains("cannot write to standard output");
    }

    @Test
    void readsDatesInTheCampaignsZoneAndListsItsDailyBudget() throws IOException {
        runCommand("campaign create march --advertiser paced --budget 3100 --bid-cpm 2 --size 300x250 --markup x"
                        + " --pacing even --daily-budget 150 --time-zone america/new_york --start-time 2099-03-01")
                .expectSuccess();

        assertThat(runCommand("campaign update march --end-time 2099-03-31 --json")
                        .expectSuccess())
                .contains("2099-03-01T05:00:00Z", "2099-04-01T04:00:00Z", "America/New_York", "\"even\"");
        assertThat(runCommand("campaign list --search march --sort=-pace").expectSuccess())
                .contains("$0.00 of $150.00")
                .doesNotContain("sale");
    }

    @Test
    void prefersTokenVariableToTokenOfDataDirectoryVariable() throws IOException {
        String secret = runCommand("token add viewer --scope read-only").expectSuccess();
        var environment = Map.of("SALTMARSH_DATA_DIR", directory.toString(), "SALTMARSH_ADMIN_TOKEN", secret);

        CommandRun run = CommandRun.runProcess(
                environment, CommandRun.createCommand("campaign pause sale").toArray());

        assertThat(run.expectFailure()).contains("name=viewer has scope=read-only");
    }

    @Test
    void escapesControlCharactersInErrors() throws IOException {
        Path file = Files.writeString(directory.resolve("escape.csv"), "id,budget_usd\nsale,\u001b[2J\u009b2J\n");

        CommandRun run = runCommand("campaign import --json", file);

        assertThat(List.of(run.expectFailure(), run.output()))
                .allSatisfy(text -> assertThat(text).containsIgnoringCase("\\u001b[2J\\u009b2J"));
    }

    @Test
    void escapesControlCharactersInExportWithoutLoss() throws IOException {
        Path file = Files.writeString(
                directory.resolve("markup.csv"),
                "id,advertiser_id,budget_usd,bid_cpm_usd,creative_id,width,height,markup\nc1,other,5,2,c,1,1,a\u009b2J\n");
        runCommand("campaign import", file).expectSuccess();

        String export = runCommand("campaign export --advertiser other").expectSuccess();

        assertThat(export).doesNotContain("\u009b").endsWith("\r\n");
        assertThat(runCommand("campaign import", Files.writeString(file, export))
                        .expectSuccess())
                .contains("1 unchanged");
    }

    @Test
    void createsCreativeWithIdOfItsCampaignAndWarnsOfEmptyAdvertiserDomain() throws IOException {
        String options = " --advertiser second --budget 5 --bid-cpm 2 --size 300x250 --markup x --json";

        CommandRun withoutDomain = runCommand("campaign create first-ad" + options);
        CommandRun withDomain = runCommand("campaign create second-ad --advertiser-domain a.example" + options);

        assertThat(withoutDomain.expectSuccess()).contains("\"creatives\":[{\"id\":\"first-ad\"");
        assertThat(withoutDomain.errors()).contains("--advertiser-domain");
        assertThat(withDomain.expectSuccess()).contains("\"creatives\":[{\"id\":\"second-ad\"");
        assertThat(withDomain.errors()).isEmpty();
    }

    @Test
    void listsDeliveryInJsonThatCanBeImported() throws IOException {
        String lines = runCommand("campaign list --advertiser acme --json").expectSuccess();
        Path file = Files.writeString(directory.resolve("list.ndjson"), lines);

        assertThat(lines).contains("\"delivery\":{", "\"state\":", "\"spent_micros\":0");
        assertThat(runCommand("campaign import", file).expectSuccess()).contains("0 created, 0 updated");
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "ndjson"})
    void showsEveryFieldOfNewCampaignInDryRunOfGzipFile(String format) throws IOException {
        Path file = directory.resolve("new." + format + ".gz");
        try (var output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write((format.equals("csv") ? NEW_CAMPAIGN_CSV : NEW_CAMPAIGN_JSON).getBytes(UTF_8));
        }

        assertThat(runCommand("campaign import --dry-run", file).expectSuccess())
                .contains("budget: $5.00", "end_time: 2099-02-01T00:00:00Z", "countries: US", "width: 300")
                .doesNotContain("segments");
    }

    @Test
    void writesBackupUnchangedToStandardOutput() throws IOException {
        Process process = new ProcessBuilder(CommandRun.createCommand("wallet backup - --data-dir", directory)).start();

        assertThat(process.getInputStream().readAllBytes()).contains(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/dev/stdout >>", "/proc/thread-self/fd/1 >>", "/dev/fd/3 3>>"})
    void appendsDownloadToFileOfDescriptor(String redirection) throws IOException {
        Path file = Files.writeString(directory.resolve("exports.csv"), "earlier\n");

        exportCampaigns(redirection, file).expectSuccess();

        assertThat(file).hasContent("earlier\n" + runCommand("campaign export").expectSuccess());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void advancesOffsetOfDescriptorWithoutAppendMode(int descriptor) throws IOException {
        Path file = directory.resolve("offset-" + descriptor + ".csv");
        String script = ("\"$@\" /dev/fd/%1$d %1$d>>\"$0.expected\""
                        + " && { \"$@\" /dev/fd/%1$d && echo END >&%1$d; } %1$d>\"$0\"")
                .formatted(descriptor);
        List<String> command = new ArrayList<>(List.of("sh", "-c", script, file.toString()));
        command.addAll(CommandRun.createCommand("campaign export"));

        CommandRun.runProcess(Map.of("SALTMARSH_DATA_DIR", directory.toString()), command.toArray())
                .expectSuccess();

        String expectedExport = Files.readString(Path.of(file + ".expected"));
        assertThat(expectedExport).contains("budget");
        assertThat(file).hasContent(expectedExport + "END\n");
    }

    @Test
    void refusesDownloadToReadOnlyDescriptor() throws IOException {
        Path file = Files.writeString(directory.resolve("input.csv"), "earlier\n");

        assertThat(exportCampaigns("/dev/stdin <", file).expectFailure()).contains("not open for writing");
        assertThat(file).hasContent("earlier\n");
    }

    @Test
    void prefersFormatOptionToJsonOption() throws IOException {
        assertThat(runCommand("campaign export --format csv --json").expectSuccess())
                .contains("id,name,advertiser_id,");
    }

    @Test
    void namesFieldOfWrongTypeInFile() throws IOException {
        Path file = Files.writeString(directory.resolve("fields.json"), "{\"targeting\": []}");

        assertThat(runCommand("campaign update sale --file", file).expectFailure())
                .contains("targeting")
                .doesNotContain("Exception");
    }

    private static CommandRun exportCampaigns(String redirection, Path file) throws IOException {
        List<String> command =
                new ArrayList<>(List.of("sh", "-c", "exec \"$@\" " + redirection + "\"$0\"", file.toString()));
        command.addAll(CommandRun.createCommand("campaign export"));
        return CommandRun.runProcess(Map.of("SALTMARSH_DATA_DIR", directory.toString()), command.toArray());
    }

    private static CommandRun runCommand(String words, Object... arguments) throws IOException {
        return CommandRun.runSaltmarsh(directory, words, arguments);
    }
}
