package com.saltmarsh.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.saltmarsh.load.record.Answer;
import com.saltmarsh.load.record.History;
import com.saltmarsh.load.workload.Phase;
import com.saltmarsh.load.workload.WorkloadSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordedHistoryTest {
    private static final WorkloadSpec SPEC = WorkloadSpec.createZipf(1, 200, 1_000, 3);

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"DEALS, 0", "OPEN, 0", "MIXED, 0", "DEALS, 0.5", "OPEN, 0.5", "MIXED, 0.5", "MIXED, 1"})
    void bothMatchersAgreeAndThousandsOfCampaignsWin(WorkloadSpec.Traffic traffic, double restrictedShare)
            throws Exception {
        var run = new SimulatedRun(WorkloadSpec.createZipf(1, 40_000, 10_000, 4)
                .withTraffic(traffic)
                .withRestrictions(restrictedShare, restrictedShare)
                .withPhases(Phase.createCascade(3, 4, 100)));
        Set<String> winners = new HashSet<>();
        run.answerFilter = (_, answer) -> {
            winners.add(answer.bid() == null ? "" : answer.bid().campaignId());
            return answer;
        };
        VerificationReport report = run.verifyRun(directory);
        assertThat(report.goodShare()).as("%s", report.formatText()).isEqualTo(1);
        assertThat(report.bidShare()).isBetween(0.95, 0.999);
        assertThat(winners.size()).isGreaterThan(3_000);
    }

    /** Renaming a field in the request makes the matcher ignore it. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "secure",
                "battr",
                "btype",
                "bapp",
                "wseat",
                "bseat",
                "wlang",
                "acat",
                "wadomain",
                "at",
                "coppa",
                "lmt",
                "gdpr",
                "gpc",
                "lgpd",
                "atts",
                "dsarequired",
                "s22580",
                "prodfeed",
                "billing_id",
                "excluded_creatives",
                "protocols",
                "linearity",
                "minbitrate",
                "maxbitrate"
            })
    void reportsBidsThatIgnoreRestriction(String field) throws Exception {
        var run = new SimulatedRun(
                WorkloadSpec.createZipf(1, 4_000, 5_000, 1).withDemand(0, false).withRestrictions(1, 1));
        run.requestFilter = json -> json.replace('"' + field + '"', "\"ignored\"");

        assertThat(run.verifyRun(directory).formatText()).containsPattern("Answers +VIOLATED");
    }

    @Test
    void reportsBidsThatIgnorePrefixedStoreId() throws Exception {
        var run = new SimulatedRun(WorkloadSpec.createZipf(1, 4_000, 20_000, 1)
                .withDemand(0, false)
                .withRestrictions(1, 1));
        run.requestFilter = json -> json.replaceAll("\"id(\\d+)\"", "\"ignored$1\"");

        assertThat(run.verifyRun(directory).formatText()).containsPattern("Answers +VIOLATED");
    }

    @Test
    void preservesEveryAnswerAndRoundsLatencyUp() throws Exception {
        var run = new SimulatedRun(WorkloadSpec.createZipf(1, 10_000, 30_000, 2));
        List<Answer> expected = new ArrayList<>();
        run.answerFilter = (_, answer) -> {
            expected.add(new Answer(
                    answer.outcome(),
                    answer.bid(),
                    Math.ceilDiv(answer.latencyMicros(), 250) * 250,
                    answer.gatewayIndex()));
            return answer;
        };
        List<Answer> actual = new ArrayList<>();
        History.readRecords(run.writeRecords(directory))
                .forEachSecond((exchanges, _) -> exchanges.forEach(exchange -> actual.add(exchange.answer())));
        assertThat(actual).isEqualTo(expected);
    }

    @Test
    void verifiesRecordOfFirstRelease() throws Exception {
        VerificationReport report = Verifier.verifyRecords(
                List.of(Path.of("src/test/resources/load-0.1.0.record")), VerifyOptions.DEFAULTS);

        assertThat(report.formatText()).containsPattern("Answers +PASSED");
        assertThat(report.bidShare()).isGreaterThan(0.9);
    }

    @Test
    void refusesIncompleteOrMixedRuns() throws Exception {
        List<Path> files = new SimulatedRun(SPEC.withGeneratorCount(2)).writeRecords(directory);
        List<Path> otherFiles = new SimulatedRun(SPEC.withGeneratorCount(2).withIdPrefix("x")).writeRecords(directory);
        assertRefused("one record of each", files.getFirst());
        assertRefused("one record of each", files.getFirst(), files.getFirst());
        assertRefused("different runs", files.getFirst(), otherFiles.getLast());
    }

    @Test
    void refusesDamagedFiles() throws Exception {
        Path file = new SimulatedRun(SPEC).writeRecords(directory).getFirst();
        byte[] bytes = Files.readAllBytes(file);
        assertRefused("did not finish", Files.write(file, Arrays.copyOf(bytes, bytes.length - 2)));
        bytes[bytes.length / 2] ^= 1;
        assertRefused("is corrupt", Files.write(file, bytes));
        assertRefused("does not start with", Files.writeString(file, "saltmarsh-load-record 3\n"));
    }

    @Test
    void readsFaultEventsAndNamesABadLine() throws Exception {
        var event =
                new FaultEvent(Instant.parse("2027-01-01T00:00:00.250Z"), FaultEvent.Kind.CLOCK_JUMP, "wallet-0", null);
        String lines = event.formatJson()
                + "\n\n{\"time\": 1798761600.25, \"kind\": \"clock-jump\", \"node\": \"wallet-0\"}\n";
        Path file = Files.writeString(directory.resolve("events.ndjson"), lines);
        assertThat(FaultEvent.readFile(file)).containsExactly(event, event);
        Files.writeString(file, lines + "{\"time\": 1798761600, \"kind\": \"cut-off\"}\n");
        assertThatIOException()
                .isThrownBy(() -> FaultEvent.readFile(file))
                .withMessageContainingAll("line 4", "requires gateway_url");
    }

    private static void assertRefused(String expectedText, Path... files) {
        assertThatIOException()
                .isThrownBy(() -> History.readRecords(List.of(files)))
                .withMessageContaining(expectedText);
    }
}
