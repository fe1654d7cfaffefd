package com.saltmarsh.load.workload;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.ExclusionList;
import com.saltmarsh.wire.WireWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Seeded campaigns, requests, arrival times and edits, with no I/O or clock. A request is a pure function of its
 * generator and index, so a record of a run need not store it. Instances are immutable and thread-safe.
 *
 * <p>In second {@code s}, generator {@code g} sends the requests from index {@code s * getRequestsPerSecond(g)} on, at
 * the times {@code computeSendOffsetsNanos(g, s)}.
 */
public final class Workload {
    private static final long NANOS_PER_SECOND = 1_000_000_000;

    private final WorkloadSpec spec;
    private final Instant startTime;
    private final Market market;
    private final PhaseInventory[] phases;
    private final List<Campaign> campaigns;
    private final Map<String, Integer> campaignIndexes = new HashMap<>();
    private final RequestJsonWriter jsonWriter;

    /** Creates the workload of a run that starts at the epoch. */
    public Workload(WorkloadSpec spec) {
        this(spec, Instant.EPOCH);
    }

    /** Only the flights and time zones of paced campaigns depend on {@code startTime}. */
    public Workload(WorkloadSpec spec, Instant startTime) {
        this.spec = spec;
        this.startTime = startTime;
        market = new Market(spec);
        List<Campaign> allCampaigns = new ArrayList<>(new ZipfCampaigns(spec, market).createCampaigns());
        List<AdPlacement> placements = new ArrayList<>(market.placements);
        spec.findPacingPhase().ifPresent(phase -> {
            var sampler = new PacingSampler(spec, market, phase, startTime);
            for (int index = 0; index < allCampaigns.size(); index++) {
                allCampaigns.set(index, sampler.addPacing(allCampaigns.get(index), index));
            }
        });
        List<PhaseInventory> inventories = new ArrayList<>();
        for (int index = 0; index < spec.phases().size(); index++) {
            if (!spec.phases().get(index).kind().isPacing()) {
                inventories.add(new PhaseInventory(spec, index, allCampaigns.size(), placements.size()));
                allCampaigns.addAll(inventories.getLast().campaigns);
                placements.addAll(inventories.getLast().placements);
            }
        }
        phases = inventories.toArray(PhaseInventory[]::new);
        campaigns = List.copyOf(allCampaigns);
        campaigns.forEach(campaign -> campaignIndexes.put(campaign.id(), campaignIndexes.size()));
        placements.addAll(market.restrictedPlacements);
        jsonWriter = new RequestJsonWriter(placements);
    }

    public WorkloadSpec getSpec() {
        return spec;
    }

    public Instant getStartTime() {
        return startTime;
    }

    /** Returns the campaigns as they are before any edit: those under Zipf demand, then those of each phase. */
    public List<Campaign> getCampaigns() {
        return campaigns;
    }

    /** Returns the shared lists that the campaigns exclude. */
    public List<ExclusionList> getLists() {
        return Stream.concat(
                        FeatureSampler.createLists(spec, market).stream(),
                        Arrays.stream(phases).flatMap(phase -> phase.lists.stream()))
                .toList();
    }

    /** Returns an index into {@link #getCampaigns}, or -1 if no campaign has {@code campaignId}. */
    public int findCampaignIndex(String campaignId) {
        return campaignIndexes.getOrDefault(campaignId, -1);
    }

    /** Returns the edits in the order in which they are due. */
    public List<CampaignEdit> getEdits() {
        return Arrays.stream(phases)
                .flatMap(phase -> phase.edits.stream())
                .sorted(Comparator.comparingLong(CampaignEdit::offsetMillis))
                .toList();
    }

    public int getRequestsPerSecond(int generatorIndex) {
        return (spec.requestsPerSecond() + spec.generatorCount() - 1 - generatorIndex) / spec.generatorCount();
    }

    /**
     * Returns the ascending send times of one second's requests, counted from the start of the run. They are a Poisson
     * process conditioned on its count in each second, so a request's index determines its second and phase.
     */
    public long[] computeSendOffsetsNanos(int generatorIndex, int second) {
        if (!spec.isSendingIn(second)) {
            return new long[0];
        }
        SplittableRandom random = Sampling.createRandom(spec.seed(), Sampling.Purpose.ARRIVALS, generatorIndex, second);
        double[] arrivals = new double[getRequestsPerSecond(generatorIndex) + 1];
        double elapsed = 0;
        for (int index = 0; index < arrivals.length; index++) {
            elapsed += Sampling.drawExponential(random);
            arrivals[index] = elapsed;
        }
        long[] offsetsNanos = new long[arrivals.length - 1];
        for (int index = 0; index < offsetsNanos.length; index++) {
            offsetsNanos[index] =
                    second * NANOS_PER_SECOND + (long) (arrivals[index] / elapsed * (NANOS_PER_SECOND - 1));
        }
        return offsetsNanos;
    }

    /** Returns a request. {@code requestIndex} may lie beyond the end of the run. */
    public GeneratedRequest createRequest(int generatorIndex, long requestIndex) {
        SplittableRandom random =
                Sampling.createRandom(spec.seed(), Sampling.Purpose.REQUEST, generatorIndex, requestIndex);
        long offsetMillis = requestIndex * 1_000 / getRequestsPerSecond(generatorIndex);
        long second = offsetMillis / 1_000;
        for (PhaseInventory inventory : phases) {
            if (Sampling.drawBoolean(random, inventory.phase.computeTrafficShare(second, spec.requestsPerSecond()))) {
                return market.drawRequest(random, inventory.drawPlacement(random, offsetMillis));
            }
        }
        return market.drawRequest(random, market.drawPlacement(random));
    }

    /** Appends the OpenRTB JSON of {@code request} to {@code output}. */
    public void writeJson(GeneratedRequest request, WireWriter output) {
        jsonWriter.writeRequest(request, output);
    }

    public byte[] createRequestJson(int generatorIndex, long requestIndex) {
        WireWriter output = new WireWriter(1_536);
        writeJson(createRequest(generatorIndex, requestIndex), output);
        return output.toByteArray();
    }
}
