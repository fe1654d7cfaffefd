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

/** A cluster with default settings, started and administered through the public interface. */
final class SaltmarshSystem implements SystemUnderTest {
    private final ProcessGroup processes;
    private final ClusterManifest manifest;
    private final List<Campaign> campaigns;
    private final Map<String, Long> importedBudgetsMicros = new HashMap<>();

    SaltmarshSystem(ComparisonOptions options, ProcessGroup processes, int basePort, List<Campaign> campaigns)
            throws IOException, InterruptedException {
        this.processes = processes;
        this.campaigns = campaigns;
        List<String> command = new ArrayList<>(List.of(
                options.root.resolve("bin/saltmarsh").toString(),
                "cluster",
                "up",
                "--data-dir=" + processes.directory,
                "--base-port=" + basePort,
                "--node-option=gateway:--warm-up-ms=10000",
                "--gateways=" + options.getGatewayCount(),
                "--bidders=" + options.getBidderCount()));
        command.addAll(options.clusterOptions);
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
        try (AdminClient client = createClient()) {
            importCampaigns(client, Map.of());
        }
    }

    @Override
    public LoadTarget getTarget() {
        return LoadTarget.forUrls(manifest.getHttpUrls(NodeRole.GATEWAY), manifest.bidToken(), List.of(), "");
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
                    Map.of("Content-Type", "application/x-ndjson"),
                    BodyPublishers.ofString(lines.toString())));
        }
    }

    private AdminClient createClient() {
        return new AdminClient(manifest.getHttpUrls(NodeRole.WALLET), manifest.adminToken());
    }
}
