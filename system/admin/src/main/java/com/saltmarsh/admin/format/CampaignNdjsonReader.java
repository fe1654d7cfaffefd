package com.saltmarsh.admin.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.campaign.InvalidCampaignException;
import com.saltmarsh.campaign.JsonErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Reads one JSON campaign per line, or one JSON array of campaigns. Blank lines are skipped. */
public final class CampaignNdjsonReader {
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private record Line(int number, int start, int end, boolean isBlank) {}

    private record ArrayElement(int index, int lineNumber, int start, int end) {}

    private final CampaignBatch batch = new CampaignBatch();
    private final byte[] content;
    private final SubmissionParser submissions;

    private CampaignNdjsonReader(byte[] content, SubmissionParser submissions) {
        this.content = content;
        this.submissions = submissions;
    }

    public static CampaignBatch readCampaigns(byte[] content, SubmissionParser submissions) {
        var reader = new CampaignNdjsonReader(content, submissions);
        if (reader.isArray()) {
            reader.readArray();
        } else {
            reader.readLines();
        }
        reader.checkUniqueIds();
        return reader.batch;
    }

    private boolean isArray() {
        try (JsonParser parser = JSON.createParser(content)) {
            // Jackson has byte offsets only for UTF-8.
            return parser.nextToken() == JsonToken.START_ARRAY
                    && parser.currentLocation().getByteOffset() >= 0;
        } catch (IOException _) {
            return false;
        }
    }

    private void readArray() {
        List<ArrayElement> elements = new ArrayList<>();
        try (JsonParser parser = JSON.createParser(content)) {
            parser.nextToken();
            for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
                JsonLocation start = parser.currentTokenLocation();
                if (parser.skipChildren().currentToken() == JsonToken.END_OBJECT) {
                    int end = (int) parser.currentLocation().getByteOffset();
                    elements.add(new ArrayElement(index, start.getLineNr(), (int) start.getByteOffset(), end));
                } else {
                    batch.addError(start.getLineNr(), "[" + index + "]", "must be a JSON object");
                }
            }
            if (parser.nextToken() != null) {
                batch.addError(parser.currentTokenLocation().getLineNr(), "campaigns", "text follows the JSON array");
            }
        } catch (JsonProcessingException exception) {
            JsonLocation location = exception.getLocation();
            batch.addError(
                    location == null ? 1 : location.getLineNr(),
                    "campaigns",
                    "malformed JSON array: " + JsonErrors.describeError(exception));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        batch.parseCampaigns(
                elements.stream(),
                (element, part) -> parseCampaign(
                        element.lineNumber(), element.start(), element.end(), "[" + element.index() + "].", part));
    }

    private void readLines() {
        Stream<Line> lines = Stream.iterate(
                        findLine(1, 0),
                        line -> line.start() < content.length,
                        line -> findLine(line.number() + 1, line.end() + 1))
                .filter(line -> !line.isBlank());
        batch.parseCampaigns(lines, (line, part) -> parseCampaign(line.number(), line.start(), line.end(), "", part));
    }

    private Line findLine(int number, int start) {
        int end = start;
        boolean isBlank = true;
        for (; end < content.length && content[end] != '\n'; end++) {
            isBlank = isBlank && Character.isWhitespace(content[end]);
        }
        return new Line(number, start, end, isBlank);
    }

    private void parseCampaign(int lineNumber, int start, int end, String pathPrefix, CampaignBatch part) {
        try {
            part.addCampaign(submissions.parseCampaign(lineNumber, CampaignJson.readTree(content, start, end - start)));
        } catch (InvalidCampaignException exception) {
            exception.errors().forEach(error -> part.addError(lineNumber, pathPrefix + error.path(), error.message()));
        }
    }

    private void checkUniqueIds() {
        Map<String, Integer> lineNumbersById = new HashMap<>();
        for (SubmittedCampaign entry : batch.getEntries()) {
            String id = entry.definition().id();
            Integer firstNumber = lineNumbersById.putIfAbsent(id, entry.line());
            if (firstNumber != null) {
                batch.addError(entry.line(), "id", "value=%s repeats line %d".formatted(id, firstNumber));
            }
        }
    }
}
