package com.saltmarsh.load.record;

/**
 * The fate of the workload's edit at {@code editIndex}. Times count from the start of the run.
 *
 * @param sentMicros the start of the first attempt
 * @param receivedMicros the end of the last attempt
 */
public record EditResult(int editIndex, long sentMicros, long receivedMicros, Status status) {

    /** The wallet's last word on an edit. */
    public enum Status {
        ACKNOWLEDGED,
        REFUSED,
        /** The edit may take effect at any later time, or never. */
        UNKNOWN
    }
}
