package com.saltmarsh.raft;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The application behind a {@link RaftLog}. The two decode methods may run on a Raft thread and must not touch the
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

    /** Gives the service addresses of the members that have answered a probe, and of the replicas that are being added. */
    default void setServiceAddresses(List<String> addresses) {}

    /** Returns an immutable view of the state, which another thread writes. */
    Consumer<WireWriter> captureSnapshot();

    /**
     * Returns the files that snapshots link to instead of rewriting. Each is an immutable {@link ChecksummedFile}, whose name
     * identifies its content on every replica. Called on a worker thread, after {@link #captureSnapshot}.
     */
    default List<Path> listAttachedFiles() {
        return List.of();
    }

    /** Adopts a snapshot's attached files, which may be deleted afterwards. Called on a Raft thread. */
    default void restoreAttachedFiles(List<Path> files) {}

    /** Returns the attached file {@code name}, which may be damaged or missing on the disk. Called on a worker thread. */
    default Optional<Path> findAttachedFile(String name) {
        return Optional.empty();
    }

    /** Reports an attached file for which the application must call {@link RaftLog#repairAttachedFile}. Called on any thread. */
    default void reportDamagedFile(String name) {}

    /** Returns the answer to another member's {@link RaftLog#queryMember}. Called on an I/O thread, so it must not block. */
    default byte[] answerQuery() {
        return new byte[0];
    }

    /** Replaces the whole state. */
    void restoreSnapshot(S snapshot);
}
