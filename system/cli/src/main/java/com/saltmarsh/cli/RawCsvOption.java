package com.saltmarsh.cli;

import picocli.CommandLine.Option;

/** The {@code --raw} option of the commands that write receipts or daily rows. */
final class RawCsvOption {
    @Option(
            names = "--raw",
            description =
                    "Write CSV with exact ids, for a database or a script. By default, text that a spreadsheet would evaluate or reformat starts with an apostrophe.")
    private boolean isRaw;

    /** Returns the API's name of {@code format} with this option. NDJSON is always exact. */
    String selectFormat(String format) {
        return isRaw && format.equals("csv") ? "raw-csv" : format;
    }
}
