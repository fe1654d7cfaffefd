package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.alibaba.fastjson2.JSON;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import com.saltmarsh.http.Router;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/** Checks responses against docs/openapi.yaml. A property that it does not describe is an error. */
public final class OpenApiDescription {
    public static final OpenApiDescription INSTANCE = new OpenApiDescription();
    private static final ObjectMapper JSON = new ObjectMapper();

    private final JsonNode document;
    private final Map<String, JsonNode> operations = new LinkedHashMap<>();
    private final Map<JsonNode, Schema> schemas = new ConcurrentHashMap<>();

    private OpenApiDescription() {
        try {
            String text = Files.readString(Path.of("../../docs/openapi.yaml"));
            document = new YAMLMapper().readTree(text.replace("#/components/schemas/", "#/$defs/"));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        forbidAdditionalProperties(document);
        document.path("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                    if (operation.has("responses")) {
                        operations.put(method.toUpperCase(Locale.ROOT) + " " + path, operation);
                    }
                }));
    }

    /** Returns the operations by "METHOD /path/{template}". */
    public Map<String, JsonNode> getOperations() {
        return operations;
    }

    /** Asserts that the operations whose tag matches {@code tagPattern} are the routes of {@code router}, with their query parameters and scopes. */
    void checkRoutes(Router router, String tagPattern) {
        List<String> describedRoutes = operations.entrySet().stream()
                .filter(operation -> operation.getValue().at("/tags/0").asText().matches(tagPattern))
                .map(operation -> operation.getKey()
                        + listQueryParameters(operation.getValue())
                        + (operation.getValue().has("security") ? " ADMIN" : " READ_ONLY"))
                .toList();
        assertThat(router.getRoutes())
                .map(route -> route.method() + " " + route.pathTemplate() + new TreeSet<>(route.queryParameterNames())
                        + " " + route.scope())
                .containsExactlyInAnyOrderElementsOf(describedRoutes);
    }

    private List<String> listQueryParameters(JsonNode operation) {
        return operation
                .path("parameters")
                .valueStream()
                .map(this::resolveReference)
                .filter(parameter -> parameter.path("in").asText().equals("query"))
                .map(parameter -> parameter.path("name").asText())
                .sorted()
                .toList();
    }

    private JsonNode resolveReference(JsonNode node) {
        return node.has("$ref") ? document.requiredAt(node.path("$ref").asText().substring(1)) : node;
    }

    public void checkResponse(HttpResponse<String> response) throws IOException {
        String request = response.request().method() + " " + response.uri().getRawPath();
        JsonNode responses = operations.entrySet().stream()
                .filter(operation -> request.matches(operation.getKey().replaceAll("\\{\\w+}", "[^/]+")))
                .findFirst()
                .orElseThrow(() -> new AssertionError(request + " is not described"))
                .getValue()
                .path("responses");
        String status = Integer.toString(response.statusCode());
        JsonNode described = responses.path(responses.has(status) || response.statusCode() < 400 ? status : "default");
        assertThat(described.isObject())
                .as("%s describes status %s", request, status)
                .isTrue();
        described = resolveReference(described);
        described
                .path("headers")
                .forEachEntry((name, header) -> checkValue(
                        request,
                        header.path("schema"),
                        TextNode.valueOf(response.headers().firstValue(name).orElse(""))));
        if (!described.has("content")) {
            assertThat(response.body()).isEmpty();
            return;
        }
        String mediaType =
                response.headers().firstValue("Content-Type").orElseThrow().split(";", 2)[0];
        JsonNode schema = described.path("content").required(mediaType).path("schema");
        if (mediaType.endsWith("json")) {
            for (JsonNode value : JSON.readerFor(JsonNode.class)
                    .<JsonNode>readValues(JSON.createParser(response.body()))
                    .readAll()) {
                checkValue(request, schema, value);
            }
        }
    }

    private void checkValue(String request, JsonNode schema, JsonNode value) {
        Schema compiled = schemas.computeIfAbsent(schema, _ -> {
            ObjectNode root = schema.deepCopy();
            root.set("$defs", document.at("/components/schemas"));
            return SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                    .getSchema(root);
        });
        assertThat(compiled.validate(value))
                .as("%s returned %s", request, value)
                .isEmpty();
    }

    private static void forbidAdditionalProperties(JsonNode node) {
        if (node instanceof ObjectNode schema && schema.has("properties")) {
            schema.put("additionalProperties", false);
        }
        node.forEach(OpenApiDescription::forbidAdditionalProperties);
    }
}
