package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.http.ApiJson;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.Map;

/** A command for which a wallet replica reads the receipt logs. It shows the replica's progress on standard error. */
abstract class ReceiptScanCommand extends AdminApiCommand {
    abstract void printText(JsonNode result);

    /** Returns the conditional headers of the request. */
    Map<String, String> fetchPreconditions(AdminClient client) throws IOException {
        return Map.of();
    }

    /** Prints and returns the result. {@code parameters} is empty or starts with an ampersand. */
    JsonNode runScan(AdminClient client, String method, String path, String parameters) throws IOException {
        JsonNode result = fetchResult(client, method, path, parameters);
        if (isJson) {
            output.println(result);
        } else {
            printText(result);
        }
        return result;
    }

    /** Like {@link #runScan}, but prints only a problem. */
    JsonNode fetchResult(AdminClient client, String method, String path, String parameters) throws IOException {
        String target = path + "?progress=true" + parameters;
        try (InputStream body = client.sendRequest(method, target, fetchPreconditions(client), BodyPublishers.noBody())
                        .body();
                MappingIterator<JsonNode> lines =
                        ApiJson.MAPPER.readerFor(JsonNode.class).readValues(body)) {
            JsonNode line = lines.nextValue();
            for (; line.has("records_read"); line = lines.nextValue()) {
                long recordCount = line.path("records_read").asLong();
                if (recordCount > 0) {
                    System.err.printf("Read %,d log records%n", recordCount);
                }
            }
            JsonNode problem = line.path("problem");
            if (!problem.isMissingNode()) {
                if (isJson) {
                    output.println(problem);
                }
                throw new IOException(problem.path("detail")
                        .asText()
                        .replace("allow_incomplete", "--allow-incomplete")
                        .replace("confirm_gateways", "--confirm-gateways"));
            }
            return line.path("result");
        }
    }
}
