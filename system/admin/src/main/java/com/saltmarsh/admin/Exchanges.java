package com.saltmarsh.admin;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.campaign.InvalidCampaignException;
import com.saltmarsh.http.ApiJson;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** The conventions that all admin endpoints share for query parameters and JSON responses. */
final class Exchanges {
    static final String NDJSON = "application/x-ndjson";
    private static final int DEFAULT_PAGE_SIZE = 100;
    private static final int MAX_PAGE_SIZE = 1000;

    private Exchanges() {}

    static void sendJson(HttpExchange exchange, int status, JsonNode body) {
        exchange.sendResponse(status, "application/json", (body + "\n").getBytes(StandardCharsets.UTF_8));
    }

    /** Sends status 200 without holding the text in memory. An iterator in {@code body} is written as an array. */
    static void streamJson(HttpExchange exchange, JsonNode body) throws IOException {
        OutputStream output = exchange.openResponseStream(200, "application/json");
        ApiJson.MAPPER.writer().without(JsonGenerator.Feature.AUTO_CLOSE_TARGET).writeValue(output, body);
        output.write('\n');
    }

    /** Returns a parameter in lower case, or {@code defaultValue} if it is absent. */
    static String getChoice(HttpExchange exchange, String name, String defaultValue, String... choices) {
        String value = exchange.getQueryParameter(name);
        if (value == null) {
            return defaultValue;
        }
        if (!List.of(choices).contains(value.toLowerCase(Locale.ROOT))) {
            throw new HttpProblem(400, "%s=%s must be one of %s".formatted(name, value, List.of(choices)));
        }
        return value.toLowerCase(Locale.ROOT);
    }

    static String requireParameter(HttpExchange exchange, String name) {
        String value = exchange.getQueryParameter(name);
        if (value == null) {
            throw new HttpProblem(400, "query parameter %s is required".formatted(name));
        }
        return value;
    }

    /** Runs {@code parser}, and turns its {@link IllegalArgumentException} into status 400. */
    static <T> T parseInput(Supplier<T> parser) {
        try {
            return parser.get();
        } catch (IllegalArgumentException exception) {
            throw new HttpProblem(400, String.valueOf(exception.getMessage()));
        }
    }

    static HttpProblem createProblem(InvalidCampaignException exception) {
        List<Map<String, String>> errors = exception.errors().stream()
                .map(error -> Map.of("field", error.path(), "message", error.message()))
                .toList();
        return new HttpProblem(400, String.valueOf(exception.getMessage()), Map.of("errors", errors));
    }

    static boolean getBoolean(HttpExchange exchange, String name) {
        return getChoice(exchange, name, "false", "true", "false").equals("true");
    }

    static int getPageSize(HttpExchange exchange) {
        String value = exchange.getQueryParameter("page_size");
        return value == null ? DEFAULT_PAGE_SIZE : (int) parseInteger("page_size", value, 1, MAX_PAGE_SIZE);
    }

    /** Returns the position at which the page starts, or {@code firstPosition} for the first page. */
    static long getPageToken(HttpExchange exchange, long firstPosition, long maxPosition) {
        String value = exchange.getQueryParameter("page_token");
        return value == null || value.isEmpty() ? firstPosition : parseInteger("page_token", value, 0, maxPosition);
    }

    static long parseInteger(String name, String text, long min, long max) {
        long value = text.matches("\\d{1,18}") ? Long.parseLong(text) : -1;
        if (value < min || value > max) {
            throw new HttpProblem(400, "%s=%s must be an integer from %d to %d".formatted(name, text, min, max));
        }
        return value;
    }
}
