package com.saltmarsh.load.record;

import com.saltmarsh.load.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Everything that the generators of one run sent and received, merged from their records. */
public final class History {
    private final List<RunRecord> records;
    private final RunHeader header;
    private final Workload workload;
    private final List<SpendPoll> polls;

    private History(List<RunRecord> records) throws IOException {
        this.records = records;
        header = records.getFirst().header;
        workload = new Workload(header.spec(), Instant.ofEpochMilli(header.startEpochMillis()));
        requireOneCompleteRun();
        polls = records.stream()
                .flatMap(record -> record.decodePolls(workload.getCampaigns().size()).stream())
                .sorted(Comparator.comparingLong(SpendPoll::sentMicros))
                .toList();
    }

    /** Reads the record of each generator of one run, in any order. */
    public static History readRecords(List<Path> files) throws IOException {
        List<RunRecord> records = new ArrayList<>();
        for (Path file : files) {
            records.add(RunRecord.readFile(file));
        }
        records.sort(Comparator.comparingInt(record -> record.header.generatorIndex()));
        return new History(records);
    }

    public Workload getWorkload() {
        return workload;
    }

    public Instant getStartTime() {
        return workload.getStartTime();
    }

    public int getWarmupSeconds() {
        return header.warmupSeconds();
    }

    /** Returns 0 for a run without a wallet. */
    public long getLeaseTtlMicros() {
        return header.leaseTtlMillis() * 1_000;
    }

    /** Returns the polls in the order in which they were sent. */
    public List<SpendPoll> getPolls() {
        return polls;
    }

    public Optional<SpendPoll> findFinalPoll() {
        return polls.reversed().stream()
                .filter(poll ->
                        poll.scope() == SpendPoll.Scope.FINAL && !poll.reports().isEmpty())
                .findFirst();
    }

    public List<EditResult> getEditResults() {
        return records.getFirst().edits.stream()
                .sorted(Comparator.comparingLong(EditResult::sentMicros))
                .toList();
    }

    public List<Long> decodeBidIdHashes(int second) {
        return records.stream()
                .flatMap(record -> record.decodeBidIdHashes(second).stream())
                .toList();
    }

    /** Returns the number of gateways over which the requests of {@code second} were spread. */
    public int countGateways(int second) {
        return records.getFirst().decodeGatewayUrls(second).size();
    }

    /** Returns the latencies in microseconds, to three digits, of the requests that were due in {@code second}. */
    public Histogram decodeLatencies(int second) {
        Histogram merged = new Histogram(3);
        records.forEach(record -> merged.add(record.decodeLatencies(second)));
        return merged;
    }

    /** Passes the exchanges that were due in each second, and that second, to {@code consumer}, in order. */
    public void forEachSecond(ObjIntConsumer<List<Exchange>> consumer) {
        List<AnswerCodec> codecs = records.stream().map(_ -> new AnswerCodec()).toList();
        IntStream.range(0, header.spec().durationSeconds()).forEach(second -> {
            List<Exchange> exchanges = new ArrayList<>(header.spec().requestsPerSecond());
            IntStream.range(0, records.size())
                    .parallel()
                    .mapToObj(index -> records.get(index).decodeExchanges(second, workload, codecs.get(index)))
                    .forEachOrdered(exchanges::addAll);
            consumer.accept(exchanges, second);
        });
    }

    private void requireOneCompleteRun() throws IOException {
        byte[] fingerprint = RecordEntry.computeFingerprint(workload);
        for (RunRecord record : records) {
            if (!record.header.spec().equals(header.spec())
                    || record.header.startEpochMillis() != header.startEpochMillis()) {
                throw new IOException("%s and %s are from different runs: %s and %s"
                        .formatted(records.getFirst().file, record.file, header, record.header));
            }
            if (!Arrays.equals(record.fingerprint, fingerprint)) {
                throw new IOException(record.file
                        + " was written by a version that generates another workload; verify it with that version");
            }
        }
        List<Integer> indexes =
                records.stream().map(record -> record.header.generatorIndex()).toList();
        if (!indexes.equals(
                IntStream.range(0, header.spec().generatorCount()).boxed().toList())) {
            throw new IOException(
                    "the run has generatorCount=%d and needs one record of each, but the generator indexes are %s"
                            .formatted(header.spec().generatorCount(), indexes));
        }
    }
}
