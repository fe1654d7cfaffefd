package com.saltmarsh.load.workload;

import com.saltmarsh.process.UsageException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Everything that determines a {@link Workload}.
 *
 * @param idPrefix starts every campaign, deal, domain and segment id. Workloads with different prefixes never match
 *     each other's requests, so they can share a cluster.
 * @param campaignCount the number of campaigns under Zipf demand; each phase adds its own
 * @param correlated whether the campaigns with the most demand have the largest budgets
 * @param requestsPerSecond the rate of all generators together
 * @param burstSeconds if above 0, requests are sent for that long and then not for as long, in turn
 * @param restrictedShare the share of the requests under Zipf demand that have {@link Restrictions}. Above 0, markup
 *     also varies in what they restrict.
 * @param metadataShare the share of those campaigns that declare a seat and creative metadata
 * @param featureShare the share of those campaigns with exclusions, with notice URLs and with a native creative, each drawn by
 *     itself, and of the banner placements that also take a native ad
 * @param revision of the generator; 0 in the records of release 0.1.0, whose VAST documents state no linearity,
 *     1 in those of 0.2.0, whose edited budgets ignore the phase's traffic share, and 2 in those of 0.3.0, which has no
 *     {@link Restrictions.Extension} and no iOS store ids
 */
public record WorkloadSpec(
        long seed,
        String idPrefix,
        int campaignCount,
        Traffic traffic,
        double zipfExponent,
        boolean correlated,
        int requestsPerSecond,
        int durationSeconds,
        int burstSeconds,
        int generatorCount,
        List<Phase> phases,
        double restrictedShare,
        double metadataShare,
        double featureShare,
        int revision) {

    public static final int CURRENT_REVISION = 3;

    /** The default of {@code saltmarsh load} for both shares. */
    public static final double DEFAULT_RESTRICTED_SHARE = 0.5;

    /** The kind of auction that requests offer. */
    public enum Traffic {
        /** Private auctions only. */
        DEALS,
        /** Open auctions only. */
        OPEN,
        /** Private auctions, open auctions, and open auctions that also list deals. */
        MIXED
    }

    public WorkloadSpec {
        if (!idPrefix.matches("[a-z0-9][a-z0-9-]{0,19}")) {
            throw new UsageException(
                    "idPrefix='%s' must be 1 to 20 lower-case letters, digits or hyphens".formatted(idPrefix));
        }
        requireRange("campaignCount", campaignCount, 2, 4_000_000);
        requireRange("zipfExponent", zipfExponent, 0, 4);
        requireRange("generatorCount", generatorCount, 1, 1_000);
        requireRange("requestsPerSecond", requestsPerSecond, generatorCount, 10_000_000);
        requireRange("durationSeconds", durationSeconds, 1, 86_400);
        requireRange("burstSeconds", burstSeconds, 0, durationSeconds);
        requireRange("restrictedShare", restrictedShare, 0, 1);
        requireRange("metadataShare", metadataShare, 0, 1);
        requireRange("featureShare", featureShare, 0, 1);
        requireRange("revision", revision, 0, CURRENT_REVISION);
        for (Phase phase : phases) {
            requireRange("phase start", phase.startSecond(), 0, durationSeconds - 1);
        }
        if (phases.stream().filter(phase -> phase.kind().isPacing()).count() > 1) {
            throw new UsageException(
                    "phases may contain only one paced or midnight phase, because each paces all campaigns");
        }
        phases = List.copyOf(phases);
    }

    public Optional<Phase> findPacingPhase() {
        return phases.stream().filter(phase -> phase.kind().isPacing()).findFirst();
    }

    /** Returns unrestricted mixed traffic from one generator, with Zipf 1.0 demand that is uncorrelated with budget. */
    public static WorkloadSpec createZipf(long seed, int campaignCount, int requestsPerSecond, int durationSeconds) {
        return new WorkloadSpec(
                seed,
                "w",
                campaignCount,
                Traffic.MIXED,
                1.0,
                false,
                requestsPerSecond,
                durationSeconds,
                0,
                1,
                List.of(),
                0,
                0,
                0,
                CURRENT_REVISION);
    }

    /** Returns the number of seconds with requests from {@code firstSecond} to the end. */
    public int countSendingSeconds(int firstSecond) {
        return (int) IntStream.range(firstSecond, durationSeconds)
                .filter(this::isSendingIn)
                .count();
    }

    boolean isSendingIn(int second) {
        return burstSeconds == 0 || second / burstSeconds % 2 == 0;
    }

    public WorkloadSpec withBurstSeconds(int newBurstSeconds) {
        return createCopy(copy -> copy.burstSeconds = newBurstSeconds);
    }

    public WorkloadSpec withIdPrefix(String newIdPrefix) {
        return createCopy(copy -> copy.idPrefix = newIdPrefix);
    }

    public WorkloadSpec withTraffic(Traffic newTraffic) {
        return createCopy(copy -> copy.traffic = newTraffic);
    }

    public WorkloadSpec withDemand(double newZipfExponent, boolean newCorrelated) {
        return createCopy(copy -> {
            copy.zipfExponent = newZipfExponent;
            copy.correlated = newCorrelated;
        });
    }

    public WorkloadSpec withGeneratorCount(int newGeneratorCount) {
        return createCopy(copy -> copy.generatorCount = newGeneratorCount);
    }

    public WorkloadSpec withPhases(Phase... newPhases) {
        return createCopy(copy -> copy.phases = List.of(newPhases));
    }

    public WorkloadSpec withRestrictions(double newRestrictedShare, double newMetadataShare) {
        return createCopy(copy -> {
            copy.restrictedShare = newRestrictedShare;
            copy.metadataShare = newMetadataShare;
        });
    }

    public WorkloadSpec withFeatureShare(double newFeatureShare) {
        return createCopy(copy -> copy.featureShare = newFeatureShare);
    }

    public WorkloadSpec withRevision(int newRevision) {
        return createCopy(copy -> copy.revision = newRevision);
    }

    public WorkloadSpec withDefaultRestrictions() {
        return withRestrictions(DEFAULT_RESTRICTED_SHARE, DEFAULT_RESTRICTED_SHARE);
    }

    private WorkloadSpec createCopy(Consumer<MutableCopy> edit) {
        var copy = new MutableCopy();
        edit.accept(copy);
        return new WorkloadSpec(
                seed,
                copy.idPrefix,
                campaignCount,
                copy.traffic,
                copy.zipfExponent,
                copy.correlated,
                requestsPerSecond,
                durationSeconds,
                copy.burstSeconds,
                copy.generatorCount,
                copy.phases,
                copy.restrictedShare,
                copy.metadataShare,
                copy.featureShare,
                copy.revision);
    }

    /** The components that a {@code with} method can replace. */
    private final class MutableCopy {
        String idPrefix = idPrefix();
        Traffic traffic = traffic();
        double zipfExponent = zipfExponent();
        boolean correlated = correlated();
        int burstSeconds = burstSeconds();
        int generatorCount = generatorCount();
        List<Phase> phases = phases();
        double restrictedShare = restrictedShare();
        double metadataShare = metadataShare();
        double featureShare = featureShare();
        int revision = revision();
    }

    public static void requireRange(String name, Number value, long minimum, long maximum) {
        if (!(value.doubleValue() >= minimum && value.doubleValue() <= maximum)) {
            throw new UsageException("%s=%s must be from %d to %d".formatted(name, value, minimum, maximum));
        }
    }
}
