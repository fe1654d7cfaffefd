package com.saltmarsh.admin.format;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.CampaignTable;
import java.io.IOException;
import java.io.Writer;
import java.util.function.IntPredicate;

/** Writes campaigns with their versions, as CSV or NDJSON. */
public final class CampaignExporter {
    private CampaignExporter() {}

    public static void writeCampaigns(CampaignTable campaigns, IntPredicate filter, boolean isCsv, Writer output)
            throws IOException {
        CampaignCsvWriter csvWriter = isCsv ? new CampaignCsvWriter(output) : null;
        for (int index = 0; index < campaigns.size(); index++) {
            if (!filter.test(index)) {
                continue;
            }
            JsonNode tree = CampaignJson.toTree(campaigns.getCampaign(index))
                    .put(ExportVersion.FIELD_NAME, getVersion(campaigns, index).toString());
            if (csvWriter != null) {
                csvWriter.writeCampaign(tree);
            } else {
                output.append(tree.toString()).append('\n');
            }
        }
    }

    static ExportVersion getVersion(CampaignTable campaigns, int index) {
        Accounts accounts = campaigns.getAccounts();
        return ExportVersion.of(
                campaigns.getWriteVersion(index),
                campaigns.getDefinition(index),
                accounts.get(index, Field.REQUESTED_BUDGET),
                campaigns.getVersionSuffix());
    }
}
