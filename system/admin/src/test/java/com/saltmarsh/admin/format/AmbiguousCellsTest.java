package com.saltmarsh.admin.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.format.CampaignBatch.LineError;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignJson;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class AmbiguousCellsTest {
    private static final Campaign STORED_CAMPAIGN = createCampaign("text", 5_000_000, 2_500);

    static List<String> listAmbiguousTexts() {
        return List.of(
                "#N/A",
                "#REF!",
                "#DIV/0!",
                "#NAME?",
                "#GETTING_DATA",
                "#NV",
                "#¡VALOR!",
                "#¿NOMBRE?",
                "#NENÍ_K_DISPOZICI",
                "#Н/Д",
                "#名前?",
                "########",
                "Err:502",
                "Fehler:508",
                "N/A",
                "NaN",
                "NULL",
                "-",
                "=VLOOKUP(A2)",
                "1.23457e+14",
                "1,23457E+14",
                "1.23457E14",
                "1E+15",
                "1234567890123450000",
                "1,234,567",
                "549,644",
                "12,34,567",
                "1.234.567",
                "1\u00a0234",
                "1'234",
                "549644.0",
                "549644,00");
    }

    @ParameterizedTest
    @MethodSource("listAmbiguousTexts")
    void refusesAmbiguousTextByRowColumnAndValue(String text) {
        for (String column : List.of("advertiser_id", "seat", "deal_ids", "segments", "categories", "markup")) {
            String csv = "id,creative_id,%s\nsale,text,\"%s\"".formatted(column, text);

            assertThat(readBatch(csv, STORED_CAMPAIGN).getErrors())
                    .singleElement()
                    .satisfies(error -> {
                        assertThat(error.line()).isEqualTo(2);
                        assertThat(error.field()).isEqualTo(column);
                        assertThat(error.message()).contains("value=" + text, "if that is the intended text");
                    });
        }
    }

    @ParameterizedTest
    @MethodSource("listAmbiguousTexts")
    void importsExportOfAmbiguousTextIntoEmptyCluster(String text) throws IOException {
        Campaign campaign = createCampaign(text, 25_125_000, 2_125);
        var csv = new StringWriter();
        new CampaignCsvWriter(csv).writeCampaign(CampaignJson.toTree(campaign));

        assertThat(readCampaign(csv.toString(), null)).isEqualTo(campaign);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '~', textBlock = """
            segments   ~ a|#N/A
            segments   ~ 1,234|5,678
            segments   ~ a, 1.23457e+14
            segments   ~ [1.23457e+14]
            segments   ~ [null]
            attributes ~ 14,002
            """)
    void refusesAmbiguousListElement(String column, String cell) {
        assertThat(readBatch("id,creative_id,%s\nsale,text,\"%s\"".formatted(column, cell), STORED_CAMPAIGN)
                        .getErrors())
                .map(LineError::field)
                .containsExactly(column);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '~', quoteCharacter = '`', textBlock = """
            100|200             ~ 100 200
            100, 200            ~ 100 200
            1000,2000           ~ 1000 2000
            1,2,3               ~ 1 2 3
            ["1,234", 5]        ~ 1,234 5
            #sale|#1|1e5|1.5|NA ~ #sale #1 1e5 1.5 NA
            1234567890123456789 ~ 1234567890123456789
            """)
    void readsUnambiguousList(String cell, String expected) {
        Campaign campaign = readCampaign("id,segments\nsale,\"" + cell.replace("\"", "\"\"") + "\"", STORED_CAMPAIGN);

        assertThat(campaign.targeting().segments()).containsExactly(expected.split(" "));
    }

    @Test
    void refusesAmountWithTwoReadingsInCommaSeparatedFile() {
        Campaign campaign = createCampaign("text", 25_000_000, 2_500);

        assertThat(readBatch("id,budget_usd\nsale,25.000", campaign).getErrors())
                .singleElement()
                .asString()
                .contains("line=2", "budget_usd", "can mean 25.000 or 25000");
    }

    /** Release 0.3.0 exported these cells without an escape or a fourth decimal. */
    @Test
    void readsAmbiguousCellsThatRepeatStoredValues() {
        Campaign campaign = createCampaign("#N/A", 25_125_000, 2_125);
        String csv = """
                id,advertiser_id,budget_usd,bid_cpm_usd,segments,creative_id,markup
                sale,#N/A,25.125,2.125,1|#N/A,#N/A,#N/A
                """;

        assertThat(readCampaign(csv, campaign)).isEqualTo(campaign);
    }

    @Test
    void refusesErrorValueAsHeader() {
        assertThat(readBatch("id,budget_usd,#REF!,#NOTES\nsale,5,US,x", STORED_CAMPAIGN)
                        .getErrors())
                .map(LineError::field)
                .containsExactly("column 3");
    }

    @ParameterizedTest
    @CsvSource({"banner, width, height", "video, duration_seconds, mime_type"})
    void reportsEmptyCellThatTheFormatRequires(String format, String firstColumn, String secondColumn) {
        String csv = """
                id,advertiser_id,budget_usd,bid_cpm_usd,creative_id,format,width,height,duration_seconds,mime_type,markup
                new,acme,5,2,new-1,%s,,,,,x
                """.formatted(format);

        assertThat(readBatch(csv, null).getErrors())
                .containsExactly(
                        new LineError(2, firstColumn, "is required"), new LineError(2, secondColumn, "is required"));
    }

    @Test
    void ignoresDeliveryOfListedCampaign() {
        ObjectNode tree = CampaignJson.toTree(STORED_CAMPAIGN);
        tree.putObject("delivery").put("state", "active");
        CampaignBatch batch = CampaignNdjsonReader.readCampaigns(
                tree.toString().getBytes(StandardCharsets.UTF_8), new SubmissionParser(_ -> null, false));

        assertThat(decodeOnlyCampaign(batch)).isEqualTo(STORED_CAMPAIGN);
    }

    private static CampaignBatch readBatch(String csv, Campaign storedCampaign) {
        return CampaignCsvReader.readCampaigns(
                csv, new SubmissionParser(id -> id.equals("sale") ? storedCampaign : null, false));
    }

    private static Campaign readCampaign(String csv, Campaign storedCampaign) {
        return decodeOnlyCampaign(readBatch(csv, storedCampaign));
    }

    private static Campaign decodeOnlyCampaign(CampaignBatch batch) {
        assertThat(batch.getErrors()).isEmpty();
        assertThat(batch.getEntries()).hasSize(1);
        SubmittedCampaign entry = batch.getEntries().getFirst();
        return entry.definition().toCampaign(entry.budgetMicros());
    }

    private static Campaign createCampaign(String text, long budgetMicros, long priceMicros) {
        return CampaignJson.parse("""
                {"id": "sale", "advertiser_id": "TEXT", "budget_micros": %d, "bid_price_micros": %d,
                 "targeting": {"deal_ids": ["TEXT"], "segments": ["1", "TEXT"]},
                 "creatives": [{"id": "TEXT", "width": 300, "height": 250, "markup": "TEXT"}]}
                """.formatted(budgetMicros, priceMicros).replace("TEXT", text));
    }
}
