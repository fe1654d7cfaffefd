package com.saltmarsh.admin;

import com.saltmarsh.http.HttpProblem;
import java.util.function.LongSupplier;

/**
 * Refuses an import that would exhaust this replica's heap, and probably that of the others, which apply it too. The factors are
 * measured peaks. See journal/memory-limits.md.
 *
 * @param collector runs a full collection
 */
record ImportHeapCheck(long maxBytes, LongSupplier usedBytes, Runnable collector) {
    private static final int MAX_USED_PERCENT = 90;
    private static final int NDJSON_FACTOR = 4;

    /** The text is decoded, and each cell is copied. */
    private static final int CSV_FACTOR = 9;

    private static final int BYTES_PER_CAMPAIGN = 2 << 10;

    /** A JSON array can have all campaigns on one line. */
    private static final int ARRAY_BYTES_PER_CAMPAIGN = 500;

    /** Like a single edit, a small import is never refused, because it may pause campaigns. */
    private static final long MIN_CHECKED_BYTES = 8 << 20;

    static ImportHeapCheck createForThisProcess() {
        Runtime runtime = Runtime.getRuntime();
        return new ImportHeapCheck(runtime.maxMemory(), () -> runtime.totalMemory() - runtime.freeMemory(), System::gc);
    }

    void requireFit(byte[] body, boolean isCsv) {
        long neededBytes = (long) body.length * (isCsv ? CSV_FACTOR : NDJSON_FACTOR)
                + estimateCampaignCount(body) * BYTES_PER_CAMPAIGN;
        long allowedBytes = maxBytes / 100 * MAX_USED_PERCENT;
        if (neededBytes < MIN_CHECKED_BYTES || usedBytes.getAsLong() + neededBytes <= allowedBytes) {
            return;
        }
        collector.run();
        long liveBytes = usedBytes.getAsLong();
        if (liveBytes + neededBytes > allowedBytes) {
            throw new HttpProblem(
                    413,
                    "nothing was imported: the file of %d bytes needs about %d MiB of heap, and this replica uses %d MiB of the %d MiB that it may fill, which is %d%% of its maximum heap; split the file, or raise every replica's memory limit or -Xmx"
                            .formatted(
                                    body.length,
                                    neededBytes >> 20,
                                    liveBytes >> 20,
                                    allowedBytes >> 20,
                                    MAX_USED_PERCENT));
        }
    }

    /** Counts the lines that are long enough to have an id and a value, because blank ones take no memory. */
    private static long estimateCampaignCount(byte[] body) {
        long lineCount = 0;
        int lineStart = 0;
        for (int index = 0; index < body.length; index++) {
            if (body[index] == '\n') {
                lineCount += index - lineStart > 2 ? 1 : 0;
                lineStart = index + 1;
            }
        }
        return lineCount + (body.length - lineStart) / ARRAY_BYTES_PER_CAMPAIGN;
    }
}
