package com.saltmarsh.admin.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.CreativeMetadata;
import com.saltmarsh.campaign.Pacing;
import com.saltmarsh.campaign.Targeting;
import java.io.IOException;
import java.io.StringWriter;
import java.time.Instant;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CampaignCsvTest {
    @Provide
    Arbitrary<String> generateTexts() {
        return Arbitraries.of(
                        "=",
                        "+",
                        "-",
                        "@",
                        "'",
                        "\"",
                        "[",
                        "|",
                        ";",
                        ",",
                        " ",
                        "\u00a0",
                        "\u2028",
                        "\\",
                        "#",
                        "0",
                        "7",
                        "E+",
                        "a",
                        "é",
                        "true",
                        "mar",
                        "N/A",
                        "e+1",
                        ".0",
                        "000",
                        "1234567890123450",
                        "nan")
                .list()
                .ofMinSize(1)
                .ofMaxSize(4)
                .map(parts -> String.join("", parts))
                .filter(text -> !text.isBlank());
    }

    @Property(seed = "1", tries = 2000)
    void roundTripsAnyTextWithoutFormulas(@ForAll("generateTexts") String id, @ForAll("generateTexts") String text)
            throws IOException {
        Campaign campaign = createCampaign(id, text);
        var csv = new StringWriter();
        new CampaignCsvWriter(csv).writeCampaign(CampaignJson.toTree(campaign));
        CampaignBatch batch =
                CampaignCsvReader.readCampaigns(csv.toString(), new SubmissionParser(_ -> campaign, false));
        assertThat(batch.getErrors()).isEmpty();
        assertThat(batch.getEntries()).map(SubmittedCampaign::line).containsExactly(2);
        assertThat(decodeFirstCampaign(batch)).isEqualTo(campaign);
        assertThat(CSVParser.parse(csv.toString(), CSVFormat.EXCEL).stream().flatMap(row -> row.stream()))
                .noneMatch(cell -> cell.matches("(?s)\\s*[-=+@].*|0\\d+"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,budget_usd\nsale,1250.50",
                "\uFEFFID;Budget (USD)\r\nsale;1.250,50\r\n;\r\n",
                "Campaigns, first quarter\n\n,Budget USD , id,# notes\n,\"$1,250.50\", sale ,raised\n",
                "sep=;\nid;budget_usd;\nsale;1\u00a0250,5 $;",
                "id\tbudget_usd\rsale\t1'250.5000 USD"
            })
    void readsSpreadsheetVariantsAndKeepsAbsentColumns(String csv) {
        assertThat(readCampaign(csv)).isEqualTo(createCampaign("sale", "x").withBudgetMicros(1_250_500_000));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2027-01-31 | 2027-01-31T00:00:00Z
            2027-01-31T18:30:00.5+01:00 | 2027-01-31T17:30:00.5Z
            2027/01/31 18:30 UTC | 2027-01-31T18:30:00Z
            31.01.2027 08:30:15 | 2027-01-31T08:30:15Z
            1/31/27 6:30 PM | 2027-01-31T18:30:00Z
            31/01/2027 | 2027-01-31T00:00:00Z
            31-Jan-27 | 2027-01-31T00:00:00Z
            January 31, 2027 | 2027-01-31T00:00:00Z
            """)
    void readsTimeSpellings(String cell, Instant expected) {
        assertThat(readCampaign("id;start_time\nsale;" + cell).startTime()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "2027-01-31, 2027-02-01T00:00:00Z",
        "31 Jan 2027, 2027-02-01T00:00:00Z",
        "2027-02-01 00:00, 2027-02-01T00:00:00Z"
    })
    void includesTheDayOfAnEndDateWithoutTime(String cell, Instant expected) {
        Campaign campaign = readCampaign("Campaign ID,Start Date,End Date\nsale,2027-01-31," + cell);

        assertThat(campaign.startTime()).isEqualTo("2027-01-31T00:00:00Z");
        assertThat(campaign.endTime()).isEqualTo(expected);
    }

    @Test
    void readsDeviceTypesByName() {
        assertThat(readCampaign("id,Device Types\nsale,Desktop|Connected TV|set-top box|5|mobile")
                        .targeting()
                        .deviceTypes())
                .containsExactly(2, 3, 7, 5, 1, 4);
        assertThat(readBatch("id,device_types\nsale,phone|watch").getErrors())
                .singleElement()
                .asString()
                .contains("device_types", "watch", "tablet");
    }

    @Test
    void readsSeatAndCreativeMetadata() {
        Campaign campaign = readCampaign("""
                id,seat,creative_id,category_taxonomy,attributes,language,app_bundle,mime_types,api_frameworks
                sale,agency,x,7,1|6,pt-BR,com.acme.game,image/png|image/gif,5
                """);

        assertThat(campaign.seat()).isEqualTo("agency");
        assertThat(campaign.creatives())
                .map(Creative::metadata)
                .containsExactly(new CreativeMetadata(
                        List.of(1, 6), "pt-BR", "com.acme.game", List.of("image/png", "image/gif"), List.of(5), 7));
    }

    @Test
    void resolvesAmbiguityFromTheFileOrNamesIt() {
        String csv = "id;budget_usd;end_time\nsale;1.250;01/02/2027\n";
        assertThat(readBatch(csv).getErrors())
                .map(CampaignBatch.LineError::message)
                .containsExactly(
                        "value=1.250 can mean 1.250 or 1250; format the column with 2 or 4 decimals",
                        "value=01/02/2027 can mean 2027-01-02T00:00:00Z or 2027-02-01T00:00:00Z; write it as year-month-day");
        Campaign campaign = readCampaign(csv + "other;2,5;13/02/2027");
        assertThat(campaign.budgetMicros()).isEqualTo(1_250_000_000);
        assertThat(campaign.endTime()).isEqualTo("2027-02-02T00:00:00Z");
    }

    @Test
    void listsEveryErrorByRowAndColumn() {
        String csv = """
                id,advertiser_id,status,budget_usd,bid_cpm_usd,countries,creative_id,width,height,markup,contries
                a,acme,live,ten,2.5001,Atlantis,c1,300,250,"two
                lines"
                a,other,,,,,c1,0,tall,
                1.23457E+11,acme,,5,2.50,,c1,300,250,x,,extra
                ,acme
                b,"unclosed
                """;
        assertThat(CampaignCsvReader.readCampaigns(csv, new SubmissionParser(_ -> null, false))
                        .getErrors())
                .map(error -> error.line() + " " + error.field())
                .containsExactlyInAnyOrder(
                        "1 column 11",
                        "2 status",
                        "2 budget_usd",
                        "2 bid_cpm_usd",
                        "2 countries",
                        "3 advertiser_id",
                        "3 creative_id",
                        "3 width",
                        "3 height",
                        "3 markup",
                        "4 id",
                        "4 column 12",
                        "5 id",
                        "6 row");
    }

    @Test
    void keepsRowOrderAcrossConcurrentTasks() {
        var csv = new StringBuilder("id,budget_usd\n");
        for (int row = 2; row <= 2000; row++) {
            csv.append("c%d,%s\n".formatted(row, row % 600 == 0 ? "ten" : row));
        }
        CampaignBatch batch = readBatch(csv.toString());

        assertThat(batch.getErrors()).map(CampaignBatch.LineError::line).containsExactly(600, 1200, 1800);
        assertThat(batch.getEntries())
                .hasSize(1996)
                .allMatch(entry -> entry.budgetMicros() == entry.line() * 1_000_000L)
                .map(SubmittedCampaign::line)
                .isSorted();
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027-02-30", "2027-01-31 25:00", "2027-01-31 18:30 CET", "13/13/2027"})
    void refusesInvalidTimes(String cell) {
        assertThat(readBatch("id;end_time\nsale;" + cell).getErrors())
                .map(CampaignBatch.LineError::field)
                .containsExactly("end_time");
    }

    @Test
    void namesUnknownColumnsWhenOnlyIdIsKnown() {
        assertThat(readBatch("id,budget,contries\na,5,US\n").getErrors())
                .satisfiesExactly(
                        error -> assertThat(error.field()).isEqualTo("column 2"),
                        error -> assertThat(error.message()).contains("contries"));
        assertThat(readCampaign("ID,report 7\nid,budget_usd\na,5\n").budgetMicros())
                .isEqualTo(5_000_000);
    }

    @Test
    void ignoresCommentColumnsThatNameKnownColumns() {
        assertThat(readCampaign("id,bid_cpm_usd,# Status,#countries,#budget_usd,#id\nsale,3.00,,,90000.00,other"))
                .isEqualTo(readCampaign("id,bid_cpm_usd\nsale,3.00"));
    }

    @Test
    void refusesCampaignRowsAboveHeaderAndAcceptsTitles() {
        var submissions = new SubmissionParser(id -> id.equals("stored") ? createCampaign(id, "x") : null, false);
        String csv = """
                Campaigns of Q1
                Exported,2027-01-05
                Total,,1500.00,2.50
                stored,acme
                new,acme,500.00,2.50,c1,300,250,x
                winter,,,,c2,728,90,x
                winter
                id,advertiser_id,budget_usd,bid_cpm_usd,creative_id,width,height,markup
                winter,acme,500.00,2.50,c1,300,250,x
                """;

        assertThat(CampaignCsvReader.readCampaigns(csv, submissions).getErrors())
                .allMatch(error -> error.message().contains("above the header"))
                .map(CampaignBatch.LineError::line)
                .containsExactly(4, 5, 6);
    }

    @ParameterizedTest
    @ValueSource(strings = {"status", "start_time", "countries", "advertiser_domain", "version"})
    void refusesShortRowWhoseMissingCellWouldResetStoredValue(String column) {
        assertThat(readBatch("id,creative_id,budget_usd,%s\nsale,x,5\n".formatted(column))
                        .getErrors())
                .singleElement()
                .asString()
                .contains(column, "the row ends before");
    }

    @Test
    void readsShortRowWhoseMissingCellsResetNothing() {
        assertThat(readCampaign("id,budget_usd,end_time,seat,# notes\nsale,5\n"))
                .isEqualTo(readCampaign("id,budget_usd\nsale,5\n"));
        assertThat(readCampaign("id,status,version\nsale,paused\n")).isEqualTo(createCampaign("sale", "x"));
        assertThat(readCampaign("id,creative_id,status\nsale,x,active\nsale,video\n")
                        .status())
                .isEqualTo(Campaign.Status.ACTIVE);
    }

    @ParameterizedTest
    @ValueSource(strings = {";", "\t", "|"})
    void selectsSeparatorOfEarliestHeader(String separator) {
        String markup = "showAd(slot, id, width, height)";
        Campaign campaign = readCampaign("id;creative_id;markup\nsale;x;".replace(";", separator) + markup);

        assertThat(campaign.creatives()).map(Creative::markup).containsExactly(markup);
    }

    @Test
    void readsLargestCodeAndLastEndDate() {
        Campaign campaign = readCampaign("id,device_types,end_time\nsale,2147483647,9999-12-31");

        assertThat(campaign.targeting().deviceTypes()).containsExactly(Integer.MAX_VALUE);
        assertThat(campaign.endTime()).isEqualTo("9999-12-31T23:59:59.999999999Z");
        assertThat(readBatch("id,device_types\nsale,2147483648").getErrors())
                .singleElement()
                .asString()
                .contains("2147483647");
    }

    @Test
    void refusesDateThatMayStartWithYearUnlessAnotherDateDecides() {
        assertThat(readBatch("id,end_time\nsale,27/01/31\nother,27/02/15").getErrors())
                .hasSize(2)
                .first()
                .asString()
                .contains("2027-01-31", "2031-01-27");
        assertThat(readCampaign("id,start_time,end_time\nsale,02/01/27,31/01/27")
                        .endTime())
                .isEqualTo("2027-02-01T00:00:00Z");
    }

    @Test
    void readsPacingAndLocalDates() {
        Campaign campaign = readCampaign("""
                Campaign ID;End Date;Start Date;Daily Budget (USD);Pacing;Timezone
                sale;31.03.2027;01.03.2027 09:30;1.250,50;Even;america/new york""");

        assertThat(campaign.pacing()).isEqualTo(new Pacing(Pacing.Mode.EVEN, 1_250_500_000, "America/New_York"));
        assertThat(campaign.startTime()).isEqualTo("2027-03-01T14:30:00Z");
        assertThat(campaign.endTime()).isEqualTo("2027-04-01T04:00:00Z");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            time_zone,end_time  | Europe/Berlin,2027-03-28 02:30 | end_time         | does not exist in time_zone=Europe/Berlin
            time_zone,end_time  | Europe/Berlin,2027-10-31 02:30 | end_time         | add an offset, such as 2027-10-31T02:30+02:00
            time_zone,end_time  | Berlin,2027-10-31              | time_zone        | did you mean Europe/Berlin?
            pacing              | even                           | pacing           | needs end_time or a daily budget
            daily_budget_usd    | 0.00                           | daily_budget_usd | leave it empty for no limit
            """)
    void namesColumnOfPacingError(String headers, String cells, String expectedColumn, String expectedMessage) {
        assertThat(readBatch("id,%s\nsale,%s".formatted(headers, cells)).getErrors())
                .singleElement()
                .satisfies(error -> assertThat(error.field()).isEqualTo(expectedColumn))
                .satisfies(error -> assertThat(error.message()).contains(expectedMessage));
    }

    @Test
    void refusesListOfOnlySeparators() {
        assertThat(readBatch("id,countries\nsale,| |").getErrors())
                .singleElement()
                .asString()
                .contains("countries", "only separators");
    }

    /** Every id of lower-case letters, digits and hyphens is stored. */
    private static CampaignBatch readBatch(String csv) {
        return CampaignCsvReader.readCampaigns(
                csv, new SubmissionParser(id -> id.matches("[a-z0-9-]+") ? createCampaign(id, "x") : null, false));
    }

    private static Campaign readCampaign(String csv) {
        CampaignBatch batch = readBatch(csv);
        assertThat(batch.getErrors()).isEmpty();
        return decodeFirstCampaign(batch);
    }

    private static Campaign decodeFirstCampaign(CampaignBatch batch) {
        SubmittedCampaign entry = batch.getEntries().getFirst();
        return entry.definition().toCampaign(entry.budgetMicros());
    }

    private static Campaign createCampaign(String id, String text) {
        return new Campaign(
                id,
                text,
                Campaign.Status.PAUSED,
                Long.MAX_VALUE,
                1_234,
                999_999,
                Instant.parse("2027-01-01T00:00:00.000000001Z"),
                null,
                new Targeting(List.of(text), List.of("us", "CAN"), List.of(text, id), List.of(1, 2), List.of(id, text)),
                List.of(
                        new Creative(
                                text, Creative.Format.BANNER, 300, 250, 0, "", text + "\n" + id, text, List.of(text)),
                        new Creative(
                                "video", Creative.Format.VIDEO, 0, 0, 15, text, "\t" + id + "\r\n", "", List.of())));
    }
}
