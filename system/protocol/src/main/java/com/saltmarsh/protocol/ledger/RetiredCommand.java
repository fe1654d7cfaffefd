package com.saltmarsh.protocol.ledger;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.List;

/** A command that only the logs of earlier releases contain. It is decoded and replayed, and never proposed. */
public sealed interface RetiredCommand extends Command {
    /** Has no effect. */
    record StartExport(List<Long> leaseIds) implements RetiredCommand {}

    /** Has no effect. */
    record FinishExport(
            long appliedIndex,
            long fromMillis,
            long toMillis,
            long campaignIndex,
            long startMillis,
            List<RetiredExports.Gap> gaps)
            implements RetiredCommand {}

    /** Raises the time of {@link LegacyTimeRules} to {@code maxAsOfMillis}. */
    record RestoreExports(RetiredExports recorded, long maxAsOfMillis) implements RetiredCommand {}

    /**
     * Applies {@code command} unless the {@link LegacyWriteOrder} refuses it.
     *
     * @param readWriteCount the ledger's write count when the request arrived
     * @param callerWriteCount the count that the caller read before it sent the request, or {@link Long#MAX_VALUE}
     * @param writeId that of its {@link WriteRequest}, or 0 if it has none
     */
    record Conditional(long readWriteCount, Command command, long callerWriteCount, long writeId)
            implements RetiredCommand, Writable {
        @Override
        public void write(WireWriter output) {
            output.writeLong(readWriteCount);
            CommandCodec.INSTANCE.write(command, output);
            output.writeLong(callerWriteCount);
            output.writeLong(writeId);
        }

        public static Conditional read(WireReader input) {
            long readWriteCount = input.readLong();
            Command command = CommandCodec.INSTANCE.read(input);
            return input.getFormatVersion() >= 3
                    ? new Conditional(readWriteCount, command, input.readLong(), input.readLong())
                    : new Conditional(readWriteCount, command, Long.MAX_VALUE, 0);
        }
    }

    /** Counts as a write of each named target, with the number of the open write {@code writeId} if that exists. */
    record RecordWrite(LegacyWriteOrder.TargetKind kind, List<String> names, long writeId) implements RetiredCommand {}

    /** {@code previousAttemptId} is the {@code writeId} of the refused attempt that the request repeats, or 0. */
    record WriteRequest(long writeId, LegacyWriteOrder.TargetKind kind, String campaignId, long previousAttemptId) {}

    /** Gives write numbers to those {@code requests} that have none. */
    record OpenWrites(List<WriteRequest> requests, List<Long> replicaIds, long timeMillis) implements RetiredCommand {}

    /** Forgets an open write, and its staged changes. */
    record DropWrite(long writeId) implements RetiredCommand {}

    /** The UTC day on the leader's clock, which dated changes of advertiser, and limited the days that were shown as final. */
    record SetLeaderDay(long epochDay) implements RetiredCommand {}

    /** Lowers the time until which a lease has reported. See {@link LegacyTimeRules}. */
    record LowerAsOf(long leaseId, long asOfMillis) implements RetiredCommand {}

    /** Has no effect. */
    record MarkAsOfUnproven(long leaseId) implements RetiredCommand {}
}
