package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;

/** Calls one node as an outside client, and checks each response against the OpenAPI description. */
public record ApiCaller(String baseUrl, String token) {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private static final ObjectMapper JSON =
            new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

    public record Reply(HttpResponse<String> response) {
        public int getStatus() {
            return response.statusCode();
        }

        public String getBody() {
            return response.body();
        }

        public String getHeader(String name) {
            return response.headers().firstValue(name).orElse("");
        }

        /** Asserts the status, and returns the first JSON value of the body. */
        public JsonNode expectStatus(int status) {
            assertThat(getStatus())
                    .as("%s %s", response.headers().map(), getBody())
                    .isEqualTo(status);
            try {
                return JSON.readTree(getBody());
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }

    /** Returns a campaign with a 300x250 banner that bids on one domain. */
    public static String formatCampaign(String id, String domain, long budgetMicros, long priceMicros) {
        return """
                {"id": "%s", "advertiser_id": "acme", "budget_micros": %d, "bid_price_micros": %d, \
                "targeting": {"domains": ["%s"]}, "creatives": [{"id": "c1", "width": 300, "height": 250, \
                "markup": "<b>Sale</b>", "advertiser_domain": "acme.example"}]}
                """.formatted(id, budgetMicros, priceMicros, domain);
    }

    public static String formatBidRequest(String domain, String floorCpm) {
        return """
                {"id": "r", "imp": [{"id": "1", "bidfloor": %s, "banner": {"w": 300, "h": 250}}], "site": {"domain": "%s"}}
                """.formatted(floorCpm, domain);
    }

    public Reply sendGet(String target) {
        return sendRequest("GET", target, "");
    }

    public JsonNode getJson(String target) {
        return sendGet(target).expectStatus(200);
    }

    /** Overwrites any version, unless {@code headers} are given. */
    public Reply putCampaign(String id, String domain, long budgetMicros, long priceMicros, String... headers) {
        return sendRequest(
                "PUT",
                "/v1/campaigns/" + id + "?overwrite=" + (headers.length == 0),
                formatCampaign(id, domain, budgetMicros, priceMicros),
                headers);
    }

    /** Sends a write with the entity tag that the campaign of {@code target} has now. */
    public Reply editCampaign(String method, String target, String body) {
        String entityTag = sendGet(target.split("[:?]", 2)[0]).getHeader("ETag");
        return sendRequest(method, target, body, "If-Match", entityTag);
    }

    /** Imports {@code file} with the current version of the list, as the command line does. */
    public Reply importCampaigns(String query, String file, String contentType) {
        String listVersion =
                getJson("/v1/campaigns?page_size=1").required("list_version").asText();
        return sendRequest(
                "POST",
                "/v1/campaigns:import" + (query.isEmpty() ? "?" : query + "&") + "list_version=" + listVersion,
                file,
                "Content-Type",
                contentType);
    }

    public Reply sendRequest(String method, String target, String body, String... headers) {
        var request = HttpRequest.newBuilder(URI.create(baseUrl + target))
                .timeout(Duration.ofSeconds(60))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .header("Authorization", "Bearer " + token);
        for (int index = 0; index < headers.length; index += 2) {
            request.setHeader(headers[index], headers[index + 1]);
        }
        try {
            HttpResponse<String> response = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
            OpenApiDescription.INSTANCE.checkResponse(response);
            return new Reply(response);
        } catch (IOException | InterruptedException exception) {
            throw new IllegalStateException(method + " " + baseUrl + target + " failed", exception);
        }
    }
}
