package com.saltmarsh.load.record;

import com.saltmarsh.load.record.SpendPoll.Report;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Stores each figure of a report as its difference from a prediction, which is zero for an idle campaign. An instance
 * either encodes or decodes, poll by poll.
 */
final class SpendPollCodec {
    private static final Report EMPTY_REPORT = new Report(0, 0, 0, 0, 0, 0, 0, 0, false);

    private final Report[] lastReports;

    SpendPollCodec(int campaignCount) {
        lastReports = new Report[campaignCount];
        Arrays.fill(lastReports, EMPTY_REPORT);
    }

    byte[] encodePoll(SpendPoll poll) {
        WireWriter writer = new WireWriter();
        writer.writeEnum(poll.scope());
        writer.writeLong(poll.sentMicros());
        writer.writeLong(poll.receivedMicros());
        writer.writeInt(poll.reports().size());
        Report preceding = EMPTY_REPORT;
        for (Report report : poll.reports()) {
            Report last = lastReports[report.campaignIndex()];
            writeDifference(writer, report.campaignIndex() - (long) preceding.campaignIndex());
            writeDifference(writer, report.budgetMicros() - last.budgetMicros());
            writeDifference(writer, report.spentMicros() - last.spentMicros());
            writeDifference(
                    writer, report.leasedMicros() + report.spentMicros() - last.leasedMicros() - last.spentMicros());
            writer.writeLong(report.inDoubtMicros());
            writeDifference(
                    writer,
                    report.availableMicros()
                            + report.spentMicros()
                            + report.leasedMicros()
                            + report.inDoubtMicros()
                            - report.budgetMicros());
            writeDifference(writer, report.presumedMicros() - last.presumedMicros());
            writeDifference(writer, report.asOfMicros() - preceding.asOfMicros());
            writer.writeBoolean(report.stale());
            lastReports[report.campaignIndex()] = report;
            preceding = report;
        }
        return writer.toByteArray();
    }

    SpendPoll decodePoll(byte[] bytes) {
        WireReader reader = new WireReader(bytes);
        SpendPoll.Scope scope = reader.readEnum(SpendPoll.Scope.values());
        long sentMicros = reader.readLong();
        long receivedMicros = reader.readLong();
        List<Report> reports = new ArrayList<>();
        Report preceding = EMPTY_REPORT;
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            int campaignIndex = Math.toIntExact(preceding.campaignIndex() + readDifference(reader));
            Report last = lastReports[campaignIndex];
            long budgetMicros = last.budgetMicros() + readDifference(reader);
            long spentMicros = last.spentMicros() + readDifference(reader);
            long leasedMicros = last.leasedMicros() + last.spentMicros() - spentMicros + readDifference(reader);
            long inDoubtMicros = reader.readLong();
            Report report = new Report(
                    campaignIndex,
                    budgetMicros,
                    spentMicros,
                    leasedMicros,
                    inDoubtMicros,
                    budgetMicros - spentMicros - leasedMicros - inDoubtMicros + readDifference(reader),
                    last.presumedMicros() + readDifference(reader),
                    preceding.asOfMicros() + readDifference(reader),
                    reader.readBoolean());
            reports.add(report);
            lastReports[campaignIndex] = report;
            preceding = report;
        }
        return new SpendPoll(scope, sentMicros, receivedMicros, reports);
    }

    /** ZigZag coding keeps small negative numbers short. */
    private static void writeDifference(WireWriter writer, long difference) {
        writer.writeLong((difference << 1) ^ (difference >> 63));
    }

    private static long readDifference(WireReader reader) {
        long code = reader.readLong();
        return (code >>> 1) ^ -(code & 1);
    }
}
