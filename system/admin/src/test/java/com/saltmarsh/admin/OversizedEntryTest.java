package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.ClosedStream;
import com.saltmarsh.protocol.ledger.PrunedReceipts.StreamBound;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.raft.RaftRequestException;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OversizedEntryTest {
    @Test
    void refusesOversizedEntryPermanently() {
        assertThatThrownBy(() -> LedgerClient.awaitProposal(
                        CompletableFuture.failedFuture(RaftRequestException.createEntryTooLarge(33 << 20))))
                .isInstanceOfSatisfying(
                        HttpProblem.class,
                        problem -> assertThat(problem.getStatus()).isEqualTo(413))
                .hasMessageNotContaining("repeat");
    }

    /** A rollup, a prune and a restore each commit one entry, with an element for each stream that they cover. */
    @Test
    void fitsYearOfStreamsInHalfOfEntry() {
        long streamCount = 365_000;
        long position = 1L << 32;
        int boundBytes = Codecs.deriveCodec(StreamBound.class).encode(new StreamBound(streamCount, position)).length;
        int closedStreamBytes = Codecs.deriveCodec(ClosedStream.class)
                .encode(new ClosedStream(
                        streamCount,
                        streamCount,
                        position,
                        ClosedStream.Closer.LOG,
                        position,
                        position,
                        true,
                        position))
                .length;
        int rowBytes = new Codec<>(DailyRow::write, DailyRow::read)
                .encode(new DailyRow(21_000, 40_000, 0, position, position, position))
                .length;

        assertThat(streamCount * 2 * boundBytes + 2L * 40_000 * rowBytes).isLessThan(16 << 20);
        assertThat(streamCount * closedStreamBytes).isLessThan(16 << 20);
    }
}
