package com.saltmarsh.cli;

import com.saltmarsh.load.workload.Phase;
import com.saltmarsh.load.workload.WorkloadSpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code saltmarsh load} that all generators of a run must share. */
final class WorkloadOptions {
    @Option(
            names = "--rate",
            paramLabel = "N",
            defaultValue = "1000",
            description = "Requests per second, over all generators. Default: ${DEFAULT-VALUE}.")
    private int requestsPerSecond;

    @Option(
            names = "--duration-seconds",
            paramLabel = "N",
            defaultValue = "30",
            description = "The length of the run, with its warm-up. Default: ${DEFAULT-VALUE}.")
    private int durationSeconds;

    @Option(
            names = "--burst-seconds",
            paramLabel = "N",
            description = "Send for N seconds, then wait for N seconds, in turn. Default: send all the time.")
    private int burstSeconds;

    @Option(
            names = "--campaigns",
            paramLabel = "N",
            defaultValue = "40000",
            description = "Campaigns under Zipf demand. Default: ${DEFAULT-VALUE}.")
    private int campaignCount;

    @Option(
            names = "--traffic",
            paramLabel = "KIND",
            defaultValue = "mixed",
            description = "deals, open or mixed. Default: ${DEFAULT-VALUE}.")
    private WorkloadSpec.Traffic traffic;

    @Option(
            names = "--zipf-exponent",
            paramLabel = "S",
            defaultValue = "1.0",
            description = "The skew of demand; 0 is even. Default: ${DEFAULT-VALUE}.")
    private double zipfExponent;

    @Option(names = "--correlated", description = "Give the largest budgets to the campaigns with the most demand.")
    private boolean isCorrelated;

    @Option(
            names = "--restricted-share",
            paramLabel = "SHARE",
            description =
                    "The share of requests with restrictions such as battr, wseat or GDPR, from 0 to 1. Default: ${DEFAULT-VALUE}.")
    private double restrictedShare = WorkloadSpec.DEFAULT_RESTRICTED_SHARE;

    @Option(
            names = "--metadata-share",
            paramLabel = "SHARE",
            description = "The share of campaigns with a seat and creative metadata. Default: --restricted-share.")
    private @Nullable Double metadataShare;

    @Option(
            names = "--feature-share",
            paramLabel = "SHARE",
            defaultValue = "0",
            description =
                    "The share of campaigns with exclusions, notice URLs and native creatives, and of placements that take native ads. Default: ${DEFAULT-VALUE}.")
    private double featureShare;

    @Option(
            names = "--phase",
            paramLabel = "NAME[,KEY=VALUE...]",
            converter = PhaseConverter.class,
            description = {
                "Add " + PhaseConverter.NAMES + ". Repeatable.",
                "Keys: start and end (seconds), share (of traffic), campaigns, budget (USD)."
            })
    private List<Phase> phases = new ArrayList<>();

    @Option(
            names = "--seed",
            paramLabel = "N",
            defaultValue = "1",
            description = "Determines all campaigns and requests. Default: ${DEFAULT-VALUE}.")
    private long seed;

    @Option(
            names = "--id-prefix",
            paramLabel = "TEXT",
            description = "Separates this run's campaigns from others. Default: derived from the start time.")
    private @Nullable String idPrefix;

    @Option(
            names = "--generator-count",
            paramLabel = "N",
            defaultValue = "1",
            description = "The generators that share the rate. Default: ${DEFAULT-VALUE}.")
    private int generatorCount;

    WorkloadSpec createSpec(Instant startTime) {
        String prefix = idPrefix != null ? idPrefix : Long.toString(startTime.getEpochSecond(), Character.MAX_RADIX);
        return new WorkloadSpec(
                seed,
                prefix,
                campaignCount,
                traffic,
                zipfExponent,
                isCorrelated,
                requestsPerSecond,
                durationSeconds,
                burstSeconds,
                generatorCount,
                phases,
                restrictedShare,
                Objects.requireNonNullElse(metadataShare, restrictedShare),
                featureShare,
                WorkloadSpec.CURRENT_REVISION);
    }
}
