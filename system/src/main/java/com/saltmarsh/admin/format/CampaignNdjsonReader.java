package com.saltmarsh.admin.format;

import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.campaign.InvalidCampaignException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Reads one JSON campaign per line. Blank lines are skipped. */
public final class CampaignNdjsonReader {
    private record Line(int number, int start, int end, boolean isBlank) {}

    private final CampaignBatch batch = new CampaignBatch();
    private final byte[] content;

    private CampaignNdjsonReader(byte[] content) {
        this.content = content;
    }

    public static CampaignBatch readCampaigns(byte[] content) {
        return new CampaignNdjsonReader(content).readLines();
    }

    private CampaignBatch readLines() {
        Stream<Line> lines = Stream.iterate(
                        findLine(1, 0),
                        line -> line.start() < content.length,
                        line -> findLine(line.number() + 1, line.end() + 1))
                .filter(line -> !line.isBlank());
        batch.parseCampaigns(lines, this::parseLine);
        checkUniqueIds();
        return batch;
    }

    private Line findLine(int number, int start) {
        int end = start;
        boolean isBlank = true;
        for (; end < content.length && content[end] != '\n'; end++) {
            isBlank = isBlank && Character.isWhitespace(content[end]);
        }
        return new Line(number, start, end, isBlank);
    }

    private void parseLine(Line line, CampaignBatch part) {
        try {
            part.addCampaign(line.number(), CampaignJson.parse(content, line.start(), line.end() - line.start()));
        } catch (InvalidCampaignException exception) {
            exception.errors().forEach(error -> part.addError(line.number(), error.path(), error.message()));
        }
    }

    private void checkUniqueIds() {
        Map<String, Integer> lineNumbersById = new HashMap<>();
        for (CampaignBatch.Entry entry : batch.getEntries()) {
            String id = entry.definition().id();
            Integer firstNumber = lineNumbersById.putIfAbsent(id, entry.line());
            if (firstNumber != null) {
                batch.addError(entry.line(), "id", "value=%s repeats line %d".formatted(id, firstNumber));
            }
        }
    }
}
