package com.saltmarsh.admin.format;

import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.model.CampaignDefinition;
import org.jspecify.annotations.Nullable;

/**
 * A valid campaign from a request body. It is encoded at once, because the garbage collector would copy the dozens of
 * objects of each decoded campaign several times during an import.
 *
 * @param line the NDJSON line or the spreadsheet row on which it starts, from 1
 * @param exportVersion null unless the campaign comes from an export
 */
public record SubmittedCampaign(
        int line,
        CampaignDefinition definition,
        long budgetMicros,
        @Nullable ExportVersion exportVersion) {
    /** Whether storing a submitted campaign would undo a change that was made after its export. */
    public enum Freshness {
        /** It would not. */
        CURRENT,
        /** It would, and the exported copy has not been edited. */
        STALE,
        /** It would, and the exported copy has been edited too. */
        CONFLICTING
    }

    public Freshness checkFreshness(CampaignTable campaigns) {
        int index = campaigns.findIndex(definition.id());
        if (exportVersion == null || index < 0 || exportVersion.equals(CampaignExporter.getVersion(campaigns, index))) {
            return Freshness.CURRENT;
        }
        // A repeated import finds its own edits.
        if (budgetMicros == campaigns.getAccounts().get(index, Field.REQUESTED_BUDGET)
                && definition.hasSameContent(campaigns.getDefinition(index))) {
            return Freshness.CURRENT;
        }
        return exportVersion.equals(ExportVersion.of(exportVersion.number(), definition, budgetMicros))
                ? Freshness.STALE
                : Freshness.CONFLICTING;
    }

    public String describeConflict() {
        return "campaign %s has changed since version=%s was exported; export it again and repeat the edit"
                .formatted(definition.id(), exportVersion);
    }
}
