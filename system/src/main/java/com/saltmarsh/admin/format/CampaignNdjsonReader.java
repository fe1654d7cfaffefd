package com.saltmarsh.admin.format;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.campaign.FieldError;
import com.saltmarsh.campaign.InvalidCampaignException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one JSON campaign per line. Blank lines are skipped. */
public final class CampaignNdjsonReader {
    private static final int LINES_PER_TASK = 500;
    /** Leaves at least half of the cores to the wallet's event loop and to Raft. */
    private static final int PARALLELISM = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

    private record Line(int number, int start, int end, boolean isBlank) {}

    private record ParsedLine(int number, @Nullable Campaign campaign, List<FieldError> errors) {}

    private final CampaignBatch batch = new CampaignBatch();
    private final Map<String, Integer> lineNumbersById = new HashMap<>();
    private final byte[] content;

    private CampaignNdjsonReader(byte[] content) {
        this.content = content;
    }

    public static CampaignBatch readCampaigns(byte[] content) {
        return new CampaignNdjsonReader(content).readLines();
    }

    private CampaignBatch readLines() {
        Stream.iterate(
                        findLine(1, 0),
                        line -> line.start() < content.length,
                        line -> findLine(line.number() + 1, line.end() + 1))
                .filter(line -> !line.isBlank())
                .gather(Gatherers.windowFixed(LINES_PER_TASK))
                .gather(Gatherers.mapConcurrent(
                        PARALLELISM,
                        lines -> lines.stream().map(this::parseLine).toList()))
                .takeWhile(_ -> !batch.isErrorLimitReached())
                .forEachOrdered(lines -> lines.forEach(this::addLine));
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

    private ParsedLine parseLine(Line line) {
        try {
            return new ParsedLine(
                    line.number(), CampaignJson.parse(content, line.start(), line.end() - line.start()), List.of());
        } catch (InvalidCampaignException exception) {
            return new ParsedLine(line.number(), null, exception.errors());
        }
    }

    private void addLine(ParsedLine line) {
        line.errors().forEach(error -> batch.addError(line.number(), error.path(), error.message()));
        Campaign campaign = line.campaign();
        if (campaign != null) {
            Integer firstNumber = lineNumbersById.putIfAbsent(campaign.id(), line.number());
            if (firstNumber != null) {
                batch.addError(line.number(), "id", "value=%s repeats line %d".formatted(campaign.id(), firstNumber));
            }
            batch.addCampaign(line.number(), campaign);
        }
    }
}
