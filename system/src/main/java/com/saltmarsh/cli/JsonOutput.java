package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;

/** Formats a command's result for {@code --json}: one line, with snake-case names. */
final class JsonOutput {
    private JsonOutput() {}

    static String formatJson(Object result) throws IOException {
        return new ObjectMapper()
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .writeValueAsString(result);
    }
}
