package com.saltmarsh.load;

import com.saltmarsh.load.record.Answer;
import com.saltmarsh.load.record.LatencyScale;
import com.saltmarsh.load.record.Percentiles;
import com.saltmarsh.load.record.RecordWriter;
import com.saltmarsh.load.record.RequestOutcome;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Writes completed batches to the record, and sums those after the warm-up. */
final class BatchRecorder implements TrafficDriver.BatchConsumer {
    private final RecordWriter writer;
    private final int warmupSeconds;
    private final Histogram latenciesMicros = new Histogram(3);
    private final long[] outcomeCounts = new long[RequestOutcome.values().length];
    private int secondCount;
    private long inTimeCount;
    private long goodCount;

    BatchRecorder(RecordWriter writer, int warmupSeconds) {
        this.writer = writer;
        this.warmupSeconds = warmupSeconds;
    }

    @Override
    public void acceptBatch(RequestBatch batch) throws IOException {
        Histogram batchLatencies = new Histogram(3);
        for (Answer answer : batch.getAnswers()) {
            batchLatencies.recordValue(answer.latencyMicros());
        }
        writer.writeSecond(
                batch.getAnswers(),
                batch.gateways.stream().map(gateway -> gateway.url).toList(),
                batch.bidIdHashes,
                batchLatencies);
        if (batch.second >= warmupSeconds && batch.getAnswers().length > 0) {
            secondCount++;
            latenciesMicros.add(batchLatencies);
            for (Answer answer : batch.getAnswers()) {
                countAnswer(answer);
            }
        }
    }

    LoadSummary createSummary(CpuMeter targetCpu, CpuMeter generatorCpu, Percentiles sendLag) {
        long requestCount = latenciesMicros.getTotalCount();
        Map<String, Long> countsByLabel = new LinkedHashMap<>();
        for (RequestOutcome outcome : RequestOutcome.values()) {
            countsByLabel.put(outcome.getLabel(), outcomeCounts[outcome.ordinal()]);
        }
        Map<String, Double> cpuByRole = targetCpu.computeMicrosPerRequest(requestCount);
        return new LoadSummary(
                requestCount,
                (int) (requestCount / secondCount),
                (double) goodCount / secondCount,
                Percentiles.fromHistogram(latenciesMicros),
                (double) inTimeCount / requestCount,
                (double) outcomeCounts[RequestOutcome.BID.ordinal()] / requestCount,
                countsByLabel,
                cpuByRole.isEmpty() ? null : sumValues(cpuByRole),
                cpuByRole,
                sumValues(generatorCpu.computeMicrosPerRequest(requestCount)),
                sendLag);
    }

    private void countAnswer(Answer answer) {
        RequestOutcome outcome = answer.outcome();
        outcomeCounts[outcome.ordinal()]++;
        if (outcome.isAnswered() && answer.latencyMicros() <= LatencyScale.GOODPUT_LIMIT_MICROS) {
            inTimeCount++;
            goodCount += outcome == RequestOutcome.BID || outcome == RequestOutcome.NO_MATCH ? 1 : 0;
        }
    }

    private static double sumValues(Map<String, Double> values) {
        return values.values().stream().mapToDouble(Double::doubleValue).sum();
    }
}
