package com.saltmarsh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Compares deploy/alerts.yml and the Grafana dashboard with the metrics of running nodes. */
final class AlertRules {
    private static final Pattern SELECTOR = Pattern.compile(
            "((?:saltmarsh|jvm|process)_\\w+)(?:\\{(?:job=\"saltmarsh\",?)?(?:(\\w+)=~?\"([^\"]+)\")?})?");

    private AlertRules() {}

    static List<String> listFieldValues(String fieldName) throws IOException {
        return new YAMLMapper().readTree(new File("../../deploy/alerts.yml")).findValuesAsText(fieldName);
    }

    /** Asserts that {@code samples} has each metric and label value that a rule or a panel selects. */
    static void assertMetricsServed(String samples) throws IOException {
        assertMetricsServed(samples, listFieldValues("expr"));
        JsonNode dashboard = new JsonMapper().readTree(new File("../../deploy/grafana-dashboard.json"));
        assertMetricsServed(samples, dashboard.findValuesAsText("expr"));
    }

    private static void assertMetricsServed(String samples, List<String> expressions) {
        List<MatchResult> selectors =
                SELECTOR.matcher(expressions.toString()).results().toList();
        assertThat(selectors).isNotEmpty();
        for (MatchResult selector : selectors) {
            assertThat(samples).containsPattern("(?m)^" + selector.group(1) + "[{ ]");
            if (selector.group(2) != null) {
                for (String value : selector.group(3).split("\\|", -1)) {
                    assertThat(samples)
                            .contains("%s{%s=\"%s\"}".formatted(selector.group(1), selector.group(2), value));
                }
            }
        }
    }
}
