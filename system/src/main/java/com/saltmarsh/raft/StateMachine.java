package com.saltmarsh.raft;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.util.function.Consumer;

/**
 * The application behind a {@link RaftLog}. The two decode methods run on a Raft thread and must not touch the
 * state. All other methods run in log order on the log's executor. An exception from any method stops the replica.
 *
 * @param <E> a decoded log entry
 * @param <S> a decoded snapshot
 */
public interface StateMachine<E, S> {
    E decodeEntry(byte[] entry);

    S decodeSnapshot(WireReader snapshot);

    /** Applies a committed entry. Indexes increase but are not consecutive. */
    void applyEntry(long index, long term, E entry);

    /** Called at most once per term, after every entry of earlier terms has been applied. */
    void startLeading(long term);

    /** Ends the last {@link #startLeading}. Entries appended in that term may still be applied afterwards. */
    void stopLeading();

    /** Returns an immutable view of the state, which another thread writes. */
    Consumer<WireWriter> captureSnapshot();

    /** Replaces the whole state. */
    void restoreSnapshot(S snapshot);
}
