package com.saltmarsh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class HaproxyConfigurationTest {
    private static final int CHECK_DURATION_MILLIS = 100;
    private static final int DEFAULT_DRAIN_GRACE_MILLIS = 500;

    @Test
    void marksRestartedGatewayUpBeforeItMarksTheNextOneDown() throws IOException {
        int intervalMillis = readSetting("inter", 2000);
        int transitionIntervalMillis = readSetting("fastinter", intervalMillis);
        int latestUpMillis =
                readSetting("downinter", intervalMillis) + (readSetting("rise", 2) - 1) * transitionIntervalMillis;
        int earliestDownMillis = (readSetting("fall", 3) - 1) * transitionIntervalMillis;

        assertThat(latestUpMillis + CHECK_DURATION_MILLIS).isLessThan(earliestDownMillis);
        assertThat(intervalMillis + earliestDownMillis + CHECK_DURATION_MILLIS).isLessThan(DEFAULT_DRAIN_GRACE_MILLIS);
    }

    private static int readSetting(String name, int defaultValue) throws IOException {
        Matcher setting = Pattern.compile("default-server .* " + name + " (\\d+)(ms)? ")
                .matcher(Files.readString(Path.of("../../deploy/haproxy.cfg")));
        return setting.find() ? Integer.parseInt(setting.group(1)) : defaultValue;
    }
}
