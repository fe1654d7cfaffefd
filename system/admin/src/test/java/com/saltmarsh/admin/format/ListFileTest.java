package com.saltmarsh.admin.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListFileTest {
    @Test
    void ignoresByteOrderMarkSpacesAndEmptyLines() {
        assertThat(ListFile.parseValues("\uFEFF007\r\n\r\n 1a.example\u00A0\r\n\"s1\""))
                .containsExactly("007", "1a.example", "s1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"1.23457E+14", "#N/A", "549,644", "549644.0", "s1,s2", "s1;", "s1\tSports", "\"s1\",\"s2\""})
    void refusesAmbiguousLineAndReadsItBackAsJsonString(String value) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ListFile.parseValues("s0\n\n" + value))
                .withMessageStartingWith("line 3: value=" + value);
        assertThat(ListFile.parseValues(ListFile.formatLine(value))).containsExactly(value);
    }

    @Test
    void writesUnambiguousValueLiterally() {
        assertThat(ListFile.formatLine("1a.example")).isEqualTo("1a.example");
    }

    @Test
    void refusesFileWithoutValues() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ListFile.parseValues("\uFEFF\n"))
                .withMessageContaining("no value");
    }
}
