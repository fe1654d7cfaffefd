package com.saltmarsh.admin.format;

import com.saltmarsh.campaign.Campaign;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The content of an import file: its campaigns, or the errors that refuse it. */
public final class CampaignBatch {
    public static final int MAX_FILE_BYTES = 128 << 20;

    /** Reading stops at this many errors, which bounds the time and memory spent on a file of the wrong kind. */
    private static final int MAX_ERRORS = 100_000;

    /**
     * One error.
     *
     * @param line the NDJSON line or the spreadsheet row, from 1
     * @param field the JSON path or the CSV column
     */
    public record LineError(int line, String field, String message) {}

    /** A campaign and the line on which it starts. */
    public record Entry(int line, Campaign campaign) {}

    private final List<Entry> entries = new ArrayList<>();
    private final List<LineError> errors = new ArrayList<>();

    CampaignBatch() {}

    public List<Entry> getEntries() {
        return entries;
    }

    /** Returns the errors in line order. */
    public List<LineError> getErrors() {
        return errors.stream().sorted(Comparator.comparingInt(LineError::line)).toList();
    }

    void addCampaign(int line, Campaign campaign) {
        entries.add(new Entry(line, campaign));
    }

    void addError(int line, String field, String message) {
        if (!isErrorLimitReached()) {
            errors.add(new LineError(line, field, message));
        }
    }

    boolean isErrorLimitReached() {
        return errors.size() >= MAX_ERRORS;
    }
}
