package com.saltmarsh.admin.format;

import com.saltmarsh.protocol.ledger.CampaignField;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The content of an import file: its campaigns, or the errors that refuse it. */
public final class CampaignBatch {
    public static final int MAX_FILE_BYTES = 128 << 20;

    /** Reading stops at this many errors, which bounds the time and memory spent on a file of the wrong kind. */
    private static final int MAX_ERRORS = 100_000;

    private static final int CAMPAIGNS_PER_TASK = 500;
    /** Leaves at least half of the cores to the wallet's event loop and to Raft. */
    private static final int PARALLELISM = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

    /**
     * One error.
     *
     * @param line the NDJSON line or the spreadsheet row, from 1
     * @param field the JSON path or the CSV column
     */
    public record LineError(int line, String field, String message) {}

    private final List<SubmittedCampaign> entries = new ArrayList<>();
    private final List<LineError> errors = new ArrayList<>();
    private int keptFieldMask;

    CampaignBatch() {}

    /** Returns the {@link CampaignField}s that the file has no column for. */
    public int getKeptFieldMask() {
        return keptFieldMask;
    }

    void setColumns(Set<CsvColumn> columns) {
        keptFieldMask = CampaignField.computeMaskWithout(columns.stream()
                .flatMap(column -> column.findCampaignField().stream())
                .toList());
    }

    public List<SubmittedCampaign> getEntries() {
        return entries;
    }

    /** Returns the errors in line order. */
    public List<LineError> getErrors() {
        return errors.stream().sorted(Comparator.comparingInt(LineError::line)).toList();
    }

    /** Runs {@code parser} on the sources concurrently, and adds its campaigns and errors in the order of the sources. */
    <T> void parseCampaigns(Stream<T> sources, BiConsumer<T, CampaignBatch> parser) {
        sources.gather(Gatherers.windowFixed(CAMPAIGNS_PER_TASK))
                .gather(Gatherers.mapConcurrent(PARALLELISM, window -> {
                    var part = new CampaignBatch();
                    window.forEach(source -> parser.accept(source, part));
                    return part;
                }))
                .takeWhile(_ -> !isErrorLimitReached())
                .forEachOrdered(part -> {
                    entries.addAll(part.entries);
                    part.errors.forEach(error -> addError(error.line(), error.field(), error.message()));
                });
    }

    void addCampaign(SubmittedCampaign campaign) {
        entries.add(campaign);
    }

    void addError(int line, String field, String message) {
        if (!isErrorLimitReached()) {
            errors.add(new LineError(line, field, message));
        }
    }

    private boolean isErrorLimitReached() {
        return errors.size() >= MAX_ERRORS;
    }
}
