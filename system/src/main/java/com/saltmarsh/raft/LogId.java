package com.saltmarsh.raft;

/** The term and index of a log entry, ordered as Raft compares the ends of two logs. */
public record LogId(long term, long index) implements Comparable<LogId> {
    @Override
    public int compareTo(LogId other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
