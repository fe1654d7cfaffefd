package com.saltmarsh.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.saltmarsh.wire.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TermAppenderTest {
    private final List<Task> tasks = new ArrayList<>();
    private int stepDownCount;
    private final TermAppender appender = new TermAppender(3, tasks::add, () -> stepDownCount++);

    @Test
    void endsTheTermAndIgnoresLaterEntriesAfterARefusal() {
        for (byte value = 0; value < 3; value++) {
            appender.appendEntry(new byte[] {value});
        }
        tasks.get(1).getDone().run(new Status(RaftError.EBUSY, "the disk queue is full"));
        appender.appendEntry(new byte[] {3});
        assertThat(stepDownCount).isOne();
        assertThat(tasks).hasSize(3);

        var sequence = new EntrySequence();
        assertThat(sequence.acceptEntry(3, tasks.get(0).getData())).containsExactly(0);
        var codec = new Codec<>(EntrySequence::write, EntrySequence::read);
        var restored = codec.decode(codec.encode(sequence));
        assertThat(restored.acceptEntry(3, tasks.get(2).getData())).isNull();
        assertThat(restored.acceptEntry(4, EntrySequence.addPrefix(0, 0, new byte[] {9})))
                .containsExactly(9);
    }

    @Test
    void failsReplicaThatSkippedOrRepeatedAnAcceptedEntry() {
        appender.appendEntry(new byte[] {0});
        tasks.getFirst().getDone().run(Status.OK());
        appender.appendEntry(new byte[] {1});

        assertThatThrownBy(() -> new EntrySequence().acceptEntry(3, tasks.get(1).getData()))
                .hasMessageContaining("has diverged");
        var sequence = new EntrySequence();
        assertThat(sequence.acceptEntry(3, tasks.getFirst().getData())).containsExactly(0);
        assertThatThrownBy(() -> sequence.acceptEntry(3, tasks.getFirst().getData()))
                .hasMessageContaining("has diverged");
    }

    @Test
    void replaysEntriesWithoutAcceptedCount() {
        var sequence = new EntrySequence();
        assertThat(sequence.acceptEntry(
                        3, ByteBuffer.allocate(9).putLong(0).put((byte) 7).flip()))
                .containsExactly(7);
        assertThat(sequence.acceptEntry(
                        3, ByteBuffer.allocate(9).putLong(2).put((byte) 8).flip()))
                .isNull();
    }

    @Test
    void submitsAppendsAheadOfQueuedProposals() {
        var first = appender.proposeEntry(new byte[1 << 20]);
        var second = appender.proposeEntry(new byte[1 << 20]);
        appender.appendEntry(new byte[1]);
        assertThat(tasks)
                .extracting(task -> task.getData().remaining() - EntrySequence.PREFIX_BYTES)
                .containsExactly(1 << 20, 1);
        tasks.getFirst().getDone().run(Status.OK());
        assertThat(first).isCompleted();
        assertThat(second).isNotDone();
        assertThat(tasks).hasSize(3);
    }
}
