package com.saltmarsh.verify;

import com.saltmarsh.load.record.Answer;
import com.saltmarsh.load.record.History;
import com.saltmarsh.load.record.Percentiles;
import com.saltmarsh.load.record.RequestOutcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;

/** Checked answers over time, by when their requests were due. */
public final class Timeline {
    private static final long SECOND_MICROS = 1_000_000;
    private static final long BIN_MICROS = 100_000;
    private static final long BASELINE_MICROS = 5 * SECOND_MICROS;
    private static final long SMOOTHING_MICROS = 5 * BIN_MICROS;
    private static final double RECOVERED_SHARE = 0.95;

    /** The totals of an interval. */
    static final class Counts {
        final long[] byOutcome = new long[RequestOutcome.values().length];
        long requestCount;
        long goodCount;
        long missCount;
        /** Requests without a correct answer, however late. */
        long failedCount;

        long spendMicros;

        double computeGoodShare() {
            return requestCount == 0 ? 1 : (double) goodCount / requestCount;
        }
    }

    private final History history;
    private final long latencyLimitMicros;
    private final long durationMicros;
    private final List<Counts> bins;

    Timeline(History history, long latencyLimitMicros) {
        this.history = history;
        this.latencyLimitMicros = latencyLimitMicros;
        durationMicros = history.getWorkload().getSpec().durationSeconds() * SECOND_MICROS;
        bins = Stream.generate(Counts::new).limit(durationMicros / BIN_MICROS).toList();
    }

    /** Writes a header and one row for each second. */
    public void writeCsv(Appendable output) throws IOException {
        CSVPrinter printer =
                CSVFormat.DEFAULT.builder().setRecordSeparator('\n').get().print(output);
        printer.printRecord(Stream.concat(
                Stream.of(
                        "second",
                        "time",
                        "requests",
                        "goodput",
                        "misses",
                        "spend_micros",
                        "p50_ms",
                        "p99_ms",
                        "p999_ms"),
                Stream.of(RequestOutcome.values())
                        .map(outcome -> outcome.getLabel().replace('-', '_'))));
        for (int second = 0; second < history.getWorkload().getSpec().durationSeconds(); second++) {
            Counts counts = sumCounts(second * SECOND_MICROS, (second + 1) * SECOND_MICROS);
            Percentiles latency = Percentiles.fromHistogram(history.decodeLatencies(second));
            List<Object> row = new ArrayList<>(List.of(
                    second,
                    history.getStartTime().plusSeconds(second),
                    counts.requestCount,
                    counts.goodCount,
                    counts.missCount,
                    counts.spendMicros,
                    latency.p50Millis(),
                    latency.p99Millis(),
                    latency.p999Millis()));
            for (long count : counts.byOutcome) {
                row.add(count);
            }
            printer.printRecord(row);
        }
    }

    void addAnswer(CheckedAnswer checked) {
        Answer answer = checked.exchange().answer();
        Counts bin = bins.get((int) (checked.exchange().sentMicros() / BIN_MICROS));
        bin.requestCount++;
        bin.byOutcome[answer.outcome().ordinal()]++;
        bin.goodCount += checked.isCorrect() && answer.latencyMicros() <= latencyLimitMicros ? 1 : 0;
        bin.failedCount += checked.isCorrect() ? 0 : 1;
        bin.missCount += checked.isMiss() ? 1 : 0;
        bin.spendMicros += answer.getSpentMicros();
    }

    Counts sumCounts(long fromMicros, long toMicros) {
        Counts total = new Counts();
        for (Counts bin : bins.subList(
                Math.clamp(fromMicros / BIN_MICROS, 0, bins.size()),
                Math.clamp(toMicros / BIN_MICROS, 0, bins.size()))) {
            total.requestCount += bin.requestCount;
            total.goodCount += bin.goodCount;
            total.missCount += bin.missCount;
            total.failedCount += bin.failedCount;
            total.spendMicros += bin.spendMicros;
            for (int index = 0; index < total.byOutcome.length; index++) {
                total.byOutcome[index] += bin.byOutcome[index];
            }
        }
        return total;
    }

    /**
     * Returns the time from which goodput, averaged over the next 500 ms, stays at 95% of its level before the incident
     * to the end of the incident's window. It is empty if there is no such time, or no earlier level.
     */
    OptionalLong findRecoveryMicros(Incident incident) {
        Counts baseline = sumCounts(incident.getWindowStartMicros() - BASELINE_MICROS, incident.getWindowStartMicros());
        double minimumShare = RECOVERED_SHARE * baseline.computeGoodShare();
        long timeMicros = Math.min(durationMicros, incident.computeWindowEndMicros()) - SMOOTHING_MICROS;
        OptionalLong recoveryMicros = OptionalLong.empty();
        while (baseline.goodCount > 0
                && timeMicros > incident.getStartMicros() - BIN_MICROS
                && sumCounts(timeMicros, timeMicros + SMOOTHING_MICROS).computeGoodShare() >= minimumShare) {
            recoveryMicros = OptionalLong.of(Math.max(timeMicros, incident.getStartMicros()));
            timeMicros -= BIN_MICROS;
        }
        return recoveryMicros;
    }
}
