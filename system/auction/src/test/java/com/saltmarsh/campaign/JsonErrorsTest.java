package com.saltmarsh.campaign;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class JsonErrorsTest {
    static List<String> listMalformedDocuments() {
        return List.of(
                "{",
                "[1,",
                "{\"a\": \"b",
                "{]",
                "}",
                "{} {}",
                "[NaN]",
                "[+1]",
                "[01]",
                "// a",
                "{'a': 1}",
                "\u001e",
                "[".repeat(2000),
                "1".repeat(2000));
    }

    @ParameterizedTest
    @MethodSource("listMalformedDocuments")
    void omitsLibraryDetails(String json) {
        assertThatThrownBy(() -> CampaignJson.parse(json))
                .message()
                .contains("malformed JSON")
                .doesNotContainPattern("`|Source|Feature|[A-Z]_[A-Z]");
    }

    @Test
    void namesCauseAndLocation() {
        assertThatThrownBy(() -> CampaignJson.parse("{\n\"a\": 1 \"b\": 2}"))
                .hasMessageContaining("was expecting comma")
                .hasMessageContaining("(line 2, column 8)");
    }
}
