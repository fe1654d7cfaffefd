package com.saltmarsh.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.load.ReferenceAuction;
import com.saltmarsh.load.record.Answer;
import com.saltmarsh.load.record.Bid;
import com.saltmarsh.load.record.EditResult;
import com.saltmarsh.load.record.RecordWriter;
import com.saltmarsh.load.record.RequestOutcome;
import com.saltmarsh.load.record.RunHeader;
import com.saltmarsh.load.record.SpendPoll;
import com.saltmarsh.load.record.SpendPoll.Report;
import com.saltmarsh.load.record.SpendPoll.Scope;
import com.saltmarsh.load.workload.CampaignEdit;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.load.workload.WorkloadSpec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Writes the records of a correct system. Each hook takes the run's second, and injects one kind of defect. */
final class SimulatedRun {
    static final Instant START_TIME = Instant.parse("2027-01-01T00:00:00Z");

    List<String> gatewayUrls = List.of("http://gateway-0", "http://gateway-1");
    ToLongBiFunction<Integer, Campaign> withheldMicros = (_, _) -> 0;
    BiFunction<Integer, Integer, Boolean> isGatewayAvailable = (_, _) -> true;
    BiFunction<Integer, Answer, Answer> answerFilter = (_, answer) -> answer;
    BiFunction<Integer, Report, Report> reportFilter = (_, report) -> report;
    UnaryOperator<String> requestFilter = json -> json;
    Predicate<Integer> refusesReports = _ -> false;
    Predicate<Integer> hasUnresponsiveReplica = _ -> false;
    Predicate<CampaignEdit> appliesEdit = _ -> true;
    Predicate<CampaignEdit> refusesEdit = _ -> false;
    Duration endDelay = Duration.ZERO;
    Duration pacerOffset = Duration.ZERO;
    Duration bidderOffset = Duration.ZERO;
    EditResult.Status editStatus = EditResult.Status.ACKNOWLEDGED;
    IntFunction<Long> bidIdHash = second -> (long) second;

    final List<String> receiptLines = new ArrayList<>();
    int refusedEditCount;

    private record Arrival(int generator, int index, long offsetNanos) {}

    final Workload workload;
    private final ReferenceAuction auction;
    private final List<ReferencePacer> pacers;
    private final SplittableRandom random;
    private final List<RecordWriter> writers = new ArrayList<>();
    private final List<FaultEvent> events = new ArrayList<>();

    SimulatedRun(WorkloadSpec spec) {
        workload = new Workload(spec, START_TIME);
        pacers = workload.getCampaigns().stream().map(ReferencePacer::new).toList();
        random = new SplittableRandom(spec.seed());
        auction = new ReferenceAuction(workload.getCampaigns().size());
        workload.getLists().forEach(auction::putList);
        IntStream.range(0, auction.campaigns.length)
                .forEach(index ->
                        auction.putCampaign(index, workload.getCampaigns().get(index)));
    }

    void addEvent(int second, FaultEvent.Kind kind, String node) {
        events.add(new FaultEvent(START_TIME.plusSeconds(second), kind, node, "http://" + node));
    }

    VerificationReport verifyRun(Path directory) throws Exception {
        List<Path> files = writeRecords(directory);
        Path receipts = Files.write(directory.resolve("receipts.ndjson"), receiptLines);
        return Verifier.verifyRecords(
                files, VerifyOptions.DEFAULTS.withEvents(events).withReceiptsFile(receipts));
    }

    List<Path> writeRecords(Path directory) throws Exception {
        WorkloadSpec spec = workload.getSpec();
        List<ByteArrayOutputStream> outputs = new ArrayList<>();
        for (int generator = 0; generator < spec.generatorCount(); generator++) {
            outputs.add(new ByteArrayOutputStream());
            writers.add(new RecordWriter(
                    outputs.getLast(),
                    workload,
                    new RunHeader(spec, generator, START_TIME.toEpochMilli(), 0, 0, 2_000)));
        }
        for (int second = 0; second < spec.durationSeconds(); second++) {
            writePoll(Scope.ALL_CAMPAIGNS, second);
            applyEdits(second);
            sendRequests(second);
        }
        writePoll(Scope.FINAL, spec.durationSeconds() + 3);
        List<Path> files = new ArrayList<>();
        for (int generator = 0; generator < writers.size(); generator++) {
            writers.get(generator).writeEnd();
            files.add(Files.write(
                    Files.createTempFile(directory, "run", ".record"),
                    outputs.get(generator).toByteArray()));
        }
        return files;
    }

    private void sendRequests(int second) throws Exception {
        List<Arrival> arrivals = new ArrayList<>();
        Answer[][] answers = new Answer[writers.size()][];
        for (int generator = 0; generator < answers.length; generator++) {
            long[] offsets = workload.computeSendOffsetsNanos(generator, second);
            answers[generator] = new Answer[offsets.length];
            for (int index = 0; index < offsets.length; index++) {
                arrivals.add(new Arrival(generator, index, offsets[index]));
            }
        }
        arrivals.sort(Comparator.comparingLong(Arrival::offsetNanos));
        for (Arrival arrival : arrivals) {
            long requestIndex = (long) second * answers[arrival.generator()].length + arrival.index();
            // Edits are applied at whole seconds.
            Instant time = workload.getEdits().isEmpty()
                    ? START_TIME.plusNanos(arrival.offsetNanos())
                    : START_TIME.plusSeconds(second);
            Answer answer = answerRequest(workload.createRequestJson(arrival.generator(), requestIndex), second, time);
            answers[arrival.generator()][arrival.index()] = answerFilter.apply(second, answer);
        }
        for (int generator = 0; generator < answers.length; generator++) {
            Histogram latencies = new Histogram(3);
            for (Answer answer : answers[generator]) {
                latencies.recordValue(answer.latencyMicros());
            }
            writers.get(generator)
                    .writeSecond(
                            answers[generator],
                            gatewayUrls,
                            generator == 0 ? List.of(bidIdHash.apply(second)) : List.of(),
                            latencies);
        }
    }

    private Answer answerRequest(byte[] json, int second, Instant time) throws Exception {
        int gatewayIndex = random.nextInt(gatewayUrls.size());
        int latencyMicros = random.nextInt(1_000, 1_500);
        if (!isGatewayAvailable.apply(second, gatewayIndex)) {
            return new Answer(RequestOutcome.UNAVAILABLE, null, latencyMicros, gatewayIndex);
        }
        var result = auction.runAuction(
                requestFilter.apply(new String(json, UTF_8)).getBytes(UTF_8),
                time.plus(bidderOffset).toEpochMilli(),
                index -> withheldMicros.applyAsLong(second, auction.campaigns[index])
                        + computeUnreleasedMicros(index, time));
        Bid bid = null;
        if (result.outcome() == RequestOutcome.BID) {
            receiptLines.add("{\"bid_id\":\"1-" + receiptLines.size() + "\",\"campaign_id\":\""
                    + result.campaign().id() + "\",\"request_id\":\"" + result.requestId()
                    + "\",\"time\":\"" + time + "\",\"status\":\"confirmed\",\"price_micros\":" + result.priceMicros()
                    + "}");
            Creative creative = result.campaign().creatives().get(result.creativeIndex());
            bid = new Bid(
                    result.campaign().id(),
                    creative.id(),
                    result.dealId(),
                    result.priceMicros(),
                    Bid.hashContent(creative.markup(), List.of(creative.advertiserDomain())));
        }
        return new Answer(result.outcome(), bid, latencyMicros, gatewayIndex);
    }

    private long computeUnreleasedMicros(int index, Instant time) {
        return workload.getCampaigns().get(index).budgetMicros()
                - pacers.get(index)
                        .computeCeilingMicros(time.plus(pacerOffset).toEpochMilli(), auction.spentMicros[index]);
    }

    private void applyEdits(int second) throws IOException {
        List<CampaignEdit> edits = workload.getEdits();
        for (int index = 0; index < edits.size(); index++) {
            CampaignEdit edit = edits.get(index);
            if (edit.offsetMillis() / 1_000 == second) {
                boolean isRefused =
                        refusesEdit.test(edit) || edit.budgetMicros() < auction.spentMicros[edit.campaignIndex()];
                if (isRefused) {
                    refusedEditCount++;
                } else if (appliesEdit.test(edit)) {
                    Optional.ofNullable(edit.findEditedList(auction.campaigns[edit.campaignIndex()]))
                            .ifPresent(auction::putList);
                    auction.putCampaign(
                            edit.campaignIndex(),
                            edit.applyTo(auction.campaigns[edit.campaignIndex()], START_TIME.plus(endDelay)));
                }
                writers.getFirst()
                        .writeEdit(new EditResult(
                                index,
                                second * 1_000_000L,
                                second * 1_000_000L + 50_000,
                                isRefused ? EditResult.Status.REFUSED : editStatus));
            }
        }
    }

    private void writePoll(Scope scope, int second) throws IOException {
        long timeMicros = second * 1_000_000L;
        if (hasUnresponsiveReplica.test(second)) {
            writers.getFirst().writePoll(new SpendPoll(Scope.UNRESPONSIVE_REPLICA, timeMicros, timeMicros, List.of()));
        }
        List<Report> reports = new ArrayList<>();
        for (int index = 0; index < auction.campaigns.length && !refusesReports.test(second); index++) {
            long budget = auction.campaigns[index].budgetMicros();
            long spent = auction.spentMicros[index];
            reports.add(reportFilter.apply(
                    second, new Report(index, budget, spent, 0, 0, budget - spent, 0, timeMicros, false)));
        }
        writers.getFirst().writePoll(new SpendPoll(scope, timeMicros, timeMicros, reports));
    }
}
