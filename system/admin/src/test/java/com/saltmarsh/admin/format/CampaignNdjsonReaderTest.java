package com.saltmarsh.admin.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.saltmarsh.admin.format.CampaignBatch.LineError;
import com.saltmarsh.campaign.Campaign;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CampaignNdjsonReaderTest {
    private static final String FIRST = """
            {"id": "first", "advertiser_id": "café", "budget_micros": 5000, "bid_price_micros": 10, \
            "creatives": [{"id": "c", "width": 1, "height": 1, "markup": "}],"}]}""";
    private static final String SECOND = FIRST.replace("first", "second");

    @ParameterizedTest
    @ValueSource(strings = {"[%s,%s]", "\uFEFF[%s,%s]", "\r\n [\r\n  %s,\r\n  %s\r\n]\r\n"})
    void readsAnArrayAsItReadsLines(String template) {
        List<Campaign> expected = readCampaigns(FIRST + "\n" + SECOND);
        assertThat(readCampaigns(template.formatted(FIRST, SECOND.replace(", ", ",\n"))))
                .hasSize(2)
                .isEqualTo(expected);
    }

    @Test
    void namesTheLineAndIndexOfAnInvalidElement() {
        assertThat(readErrors("[%s,\n7,\n%s,\n%s]".formatted(FIRST, SECOND.replace("5000", "0"), FIRST)))
                .extracting(LineError::line, LineError::field)
                .containsExactly(tuple(2, "[1]"), tuple(3, "[2].budget_micros"), tuple(4, "id"));
    }

    @Test
    void refusesATruncatedArrayAndTrailingText() {
        assertThat(readErrors("[\n" + FIRST)).singleElement().satisfies(error -> {
            assertThat(error.line()).isEqualTo(2);
            assertThat(error.message()).startsWith("malformed JSON array: Unexpected end of input");
        });
        assertThat(readErrors("[]\n" + FIRST))
                .containsExactly(new LineError(2, "campaigns", "text follows the JSON array"));
    }

    private static List<Campaign> readCampaigns(String text) {
        CampaignBatch batch =
                CampaignNdjsonReader.readCampaigns(text.getBytes(UTF_8), new SubmissionParser(_ -> null, false));
        assertThat(batch.getErrors()).isEmpty();
        return batch.getEntries().stream()
                .map(entry -> entry.definition().toCampaign(entry.budgetMicros()))
                .toList();
    }

    private static List<LineError> readErrors(String text) {
        return CampaignNdjsonReader.readCampaigns(text.getBytes(UTF_8), new SubmissionParser(_ -> null, false))
                .getErrors();
    }
}
