package com.saltmarsh.raft;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;

/** The term and index of a log entry, ordered as Raft compares the ends of two logs. */
public record LogId(long term, long index) implements Comparable<LogId> {
    static LogId read(WireReader reader) {
        return new LogId(reader.readLong(), reader.readLong());
    }

    void write(WireWriter writer) {
        writer.writeLong(term);
        writer.writeLong(index);
    }

    @Override
    public int compareTo(LogId other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
