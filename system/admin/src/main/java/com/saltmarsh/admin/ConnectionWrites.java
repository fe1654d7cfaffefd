package com.saltmarsh.admin;

import com.saltmarsh.http.HttpExchange;
import io.netty.util.AttributeKey;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The writes that are known to precede the next request of one connection, whenever that arrived. */
final class ConnectionWrites {
    private static final AttributeKey<ConnectionWrites> ATTRIBUTE = AttributeKey.valueOf("connection-writes");

    /** A forgotten number only refuses more writes. */
    private static final int MAX_NUMBER_COUNT = 1 << 16;

    /** The connection's own writes above {@link #readWriteCount}, which hide no other caller's number on any target. */
    private final NavigableSet<Long> writeNumbers = new TreeSet<>();

    private long readWriteCount;

    /** Only the running handler of the connection may use the result. */
    static ConnectionWrites getInstance(HttpExchange exchange) {
        var attribute = exchange.getConnectionAttribute(ATTRIBUTE);
        if (attribute.get() == null) {
            attribute.set(new ConnectionWrites());
        }
        return attribute.get();
    }

    /** Records that the writes up to {@code count} precede the current request, and returns the highest such count. */
    long raiseReadWriteCount(long count) {
        readWriteCount = Math.max(readWriteCount, count);
        writeNumbers.headSet(readWriteCount, true).clear();
        return readWriteCount;
    }

    void addWrite(long writeNumber) {
        writeNumbers.add(writeNumber);
        if (writeNumbers.size() > MAX_NUMBER_COUNT) {
            writeNumbers.removeFirst();
        }
    }

    boolean containsWrite(long writeNumber) {
        return writeNumbers.contains(writeNumber);
    }
}
