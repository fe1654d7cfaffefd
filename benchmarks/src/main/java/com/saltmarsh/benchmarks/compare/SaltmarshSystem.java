package com.saltmarsh.benchmarks.compare;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.cluster.ClusterManifest;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.load.LoadTarget;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A cluster with default settings, started and administered through the public interface. */
final class SaltmarshSystem implements SystemUnderTest {
    private static final String PIN_OPTION = "--pin-cpus";

    private final ProcessGroup processes;
    private final LoadTarget target;
    private final ClusterManifest manifest;
    private final List<Campaign> campaigns;
    private final Map<String, Long> importedBudgetsMicros = new HashMap<>();

    SaltmarshSystem(
            ComparisonOptions options, SystemSpec spec, ProcessGroup processes, int basePort, List<Campaign> campaigns)
            throws IOException, InterruptedException {
        this.processes = processes;
        this.campaigns = campaigns;
        String launcher = Objects.requireNonNullElse(spec.checkout, options.root)
                .resolve("bin/saltmarsh")
                .toString();
        int gatewayCount = options.getLoopCount(spec);
        List<String> command = new ArrayList<>(List.of(
                launcher,
                "cluster",
                "up",
                "--data-dir=" + processes.directory,
                "--base-port=" + basePort,
                "--gateways=" + gatewayCount,
                "--bidders=" + (spec.bidderCount > 0 ? spec.bidderCount : 3 * gatewayCount)));
        command.addAll(spec.clusterOptions);
        // Only releases 0.2.0 and 0.3.0 have the option.
        boolean hasPinOption = processes
                .runCommand(List.of(launcher, "cluster", "up", "--help"), "")
                .contains(PIN_OPTION);
        if (spec.isPinned && hasPinOption) {
            command.add(PIN_OPTION);
        }
        try {
            processes.runCommand(command, "");
        } finally {
            if (ClusterManifest.exists(processes.directory)) {
                processes.adoptProcesses(LoadTarget.forLocalCluster(processes.directory)
                        .processRoles()
                        .readValue());
            }
        }
        manifest = ClusterManifest.read(processes.directory);
        target = spec.usesHttps
                ? HttpsGateways.restartWithTls(manifest, processes)
                : LoadTarget.forUrls(manifest.getHttpUrls(NodeRole.GATEWAY), manifest.bidToken(), List.of(), "");
        if (spec.isPinned && !hasPinOption) {
            processes.placement.pinThreads(options.systemCpus, "gateway-[0-9].*");
        }
        try (AdminClient client = createClient()) {
            importCampaigns(client, Map.of());
        }
    }

    @Override
    public LoadTarget getTarget() {
        return target;
    }

    /** Spend is never reset, so this raises each budget by the campaign's spend. */
    @Override
    public void restoreBudgets() throws IOException, InterruptedException {
        Instant startTime = Instant.now();
        Map<String, Long> spentMicros = new HashMap<>();
        try (AdminClient client = createClient()) {
            processes.waitUntil("all spend reports are current", () -> readSpend(client, startTime, spentMicros));
            importCampaigns(client, spentMicros);
        }
    }

    /** Fills {@code spentMicros}, and returns false if a report is older than {@code minTime}. */
    private static boolean readSpend(AdminClient client, Instant minTime, Map<String, Long> spentMicros)
            throws IOException {
        try (MappingIterator<JsonNode> reports = new JsonMapper()
                .readerFor(JsonNode.class)
                .readValues(client.openStream("/v1/spend?allow_stale=true"))) {
            while (reports.hasNextValue()) {
                JsonNode report = reports.nextValue();
                if (report.path("stale").asBoolean()
                        || Instant.parse(report.path("as_of").asText()).isBefore(minTime)) {
                    return false;
                }
                spentMicros.put(
                        report.path("campaign_id").asText(),
                        report.path("spent_micros").asLong());
            }
        }
        return true;
    }

    private void importCampaigns(AdminClient client, Map<String, Long> spentMicros) throws IOException {
        var lines = new StringBuilder();
        for (Campaign campaign : campaigns) {
            Long budgetMicros = campaign.budgetMicros() + spentMicros.getOrDefault(campaign.id(), 0L);
            if (!budgetMicros.equals(importedBudgetsMicros.put(campaign.id(), budgetMicros))) {
                lines.append(CampaignJson.format(campaign.withBudgetMicros(budgetMicros)))
                        .append('\n');
            }
        }
        if (!lines.isEmpty()) {
            AdminClient.readJson(client.sendRequest(
                    "POST",
                    "/v1/campaigns:import",
                    Map.of("Content-Type", "application/x-ndjson", "If-Match", "*"),
                    BodyPublishers.ofString(lines.toString())));
        }
    }

    private AdminClient createClient() {
        return new AdminClient(manifest.getHttpUrls(NodeRole.WALLET), manifest.adminToken());
    }
}
