package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.client.AdminClient;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.Map;
import picocli.CommandLine.Parameters;

/** A command whose argument is one campaign's id. */
abstract class SingleCampaignCommand extends AdminApiCommand {
    /** A campaign and its entity tag, without the quotation marks. */
    record VersionedCampaign(JsonNode fields, String version) {}

    @Parameters(paramLabel = "ID", description = "The campaign's id.")
    String campaignId;

    VersionedCampaign getCampaign(AdminClient client) throws IOException {
        return requestCampaign(client, "GET", "", Map.of(), "");
    }

    VersionedCampaign requestCampaign(
            AdminClient client, String method, String pathSuffix, Map<String, String> headers, String body)
            throws IOException {
        HttpResponse<InputStream> response = client.sendRequest(
                method, formatCampaignPath(campaignId) + pathSuffix, headers, BodyPublishers.ofString(body));
        String entityTag = response.headers().firstValue("ETag").orElse("");
        return new VersionedCampaign(AdminClient.readJson(response), entityTag.replace("\"", ""));
    }

    void printCampaign(VersionedCampaign campaign) {
        output.println(isJson ? campaign.fields() : CampaignText.formatCampaign(campaign.fields(), campaign.version()));
    }
}
