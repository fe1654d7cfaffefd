package com.saltmarsh.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.EnumOutter.ErrorType;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.saltmarsh.raft.RestartRecord.Vote;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/** Stores the term and vote with a checksum, which JRaft's own file lacks. JRaft calls it under its lock. */
final class VoteStorage implements RaftMetaStorage {
    static final String FILE_NAME = "vote";
    private static final int FORMAT_VERSION = 1;

    private final Path directory;
    private final RestartRecorder recorder;
    private final WriteTimer writeTimer;
    private final BooleanSupplier canVoteForSelf;
    private Vote vote = new Vote(0, "");
    private @Nullable NodeImpl node;

    VoteStorage(Path directory, RestartRecorder recorder, WriteTimer writeTimer, BooleanSupplier canVoteForSelf) {
        this.canVoteForSelf = canVoteForSelf;
        this.directory = directory;
        this.recorder = recorder;
        this.writeTimer = writeTimer;
    }

    static Vote readVote(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        return Files.notExists(file)
                ? new Vote(0, "")
                : ChecksummedFile.read(file, FORMAT_VERSION, input -> new Vote(input.readLong(), input.readString()));
    }

    static void writeVote(Path directory, Vote vote) throws IOException {
        ChecksummedFile.write(directory.resolve(FILE_NAME), FORMAT_VERSION, output -> {
            output.writeLong(vote.term());
            output.writeString(vote.candidate());
        });
    }

    @Override
    public boolean init(RaftMetaStorageOptions options) {
        node = options.getNode();
        vote = Uncheck.get(() -> readVote(directory));
        recorder.recordVote(vote);
        return true;
    }

    @Override
    public long getTerm() {
        return vote.term();
    }

    @Override
    public PeerId getVotedFor() {
        return vote.candidate().isEmpty() ? PeerId.emptyPeer() : PeerId.parsePeer(vote.candidate());
    }

    @Override
    public boolean setTerm(long term) {
        return setTermAndVotedFor(term, getVotedFor());
    }

    @Override
    public boolean setVotedFor(PeerId candidate) {
        return setTermAndVotedFor(getTerm(), candidate);
    }

    @Override
    public boolean setTermAndVotedFor(long term, PeerId candidate) {
        vote = new Vote(term, candidate.isEmpty() ? "" : candidate.toString());
        // A failure ends the candidacy. Nothing else can stop a replica that its log shows as the only member.
        return writeTimer.timeWrite(this::storeVote)
                && (!candidate.equals(Objects.requireNonNull(node).getServerId()) || canVoteForSelf.getAsBoolean());
    }

    @Override
    public void shutdown() {}

    private boolean storeVote() {
        try {
            writeVote(directory, vote);
            recorder.recordVote(vote);
            return true;
        } catch (IOException | UncheckedIOException exception) {
            Objects.requireNonNull(node)
                    .onError(new RaftException(
                            ErrorType.ERROR_TYPE_META, RaftError.EIO, "Fail to save raft meta: %s", exception));
            return false;
        }
    }
}
