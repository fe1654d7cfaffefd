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
        CONFLICTING,
        /** The version is of another ledger, as after a restore, so either state may be the newer one. */
        UNKNOWN
    }

    public Freshness checkFreshness(CampaignTable campaigns) {
        int index = campaigns.findIndex(definition.id());
        if (exportVersion == null || index < 0) {
            return Freshness.CURRENT;
        }
        if (exportVersion.number() == campaigns.getAccounts().get(index, Field.VERSION)
                && exportVersion.suffix().equals(campaigns.getVersionSuffix())
                && exportVersion.matchesContent(
                        campaigns.getDefinition(index), campaigns.getAccounts().get(index, Field.REQUESTED_BUDGET))) {
            return Freshness.CURRENT;
        }
        // A repeated import finds its own edits.
        if (budgetMicros == campaigns.getAccounts().get(index, Field.REQUESTED_BUDGET)
                && definition.hasSameContent(campaigns.getDefinition(index))) {
            return Freshness.CURRENT;
        }
        if (!exportVersion.suffix().equals(campaigns.getVersionSuffix())
                || exportVersion.number() >= campaigns.getAccounts().get(index, Field.VERSION)) {
            return Freshness.UNKNOWN;
        }
        return exportVersion.matchesContent(definition, budgetMicros) ? Freshness.STALE : Freshness.CONFLICTING;
    }

    public String describeConflict(Freshness freshness) {
        if (freshness == Freshness.UNKNOWN) {
            return "campaign %s differs from version=%s, which was exported before a restore or an upgrade, or from another cluster; export it again or, if the export is the newer one, import it with overwrite=true (--overwrite)"
                    .formatted(definition.id(), exportVersion);
        }
        return "campaign %s has changed since version=%s was exported; export it again and repeat the edit"
                .formatted(definition.id(), exportVersion);
    }
}
