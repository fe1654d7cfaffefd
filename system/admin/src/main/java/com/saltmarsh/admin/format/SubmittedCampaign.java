package com.saltmarsh.admin.format;

import com.saltmarsh.protocol.ledger.CampaignState;
import com.saltmarsh.protocol.ledger.WriteVersion;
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
    /** How the version of a submitted campaign relates to a stored campaign with other values. */
    public enum Freshness {
        /** It has no version. */
        UNVERSIONED,
        /** No write has followed the export. */
        CURRENT,
        /** Only writes that changed nothing have followed the export. */
        TOUCHED,
        /** The campaign has changed since the export, and the exported copy has not been edited. */
        STALE,
        /** The campaign has changed since the export, and the exported copy has been edited too. */
        CONFLICTING,
        /** The version is of another ledger, as after a restore, so either state may be the newer one. */
        UNKNOWN
    }

    public boolean hasSameContent(CampaignState stored) {
        return budgetMicros == stored.budgetMicros() && definition.hasSameContent(stored.definition());
    }

    /** May parse markup, so it must not run on the wallet's event loop. */
    public Freshness checkFreshness(CampaignState stored, WriteVersion storedVersion, String versionSuffix) {
        if (exportVersion == null) {
            return Freshness.UNVERSIONED;
        }
        WriteVersion version = exportVersion.version();
        if (!exportVersion.suffix().equals(versionSuffix) || version.number() > storedVersion.number()) {
            return Freshness.UNKNOWN;
        }
        if (version.number() < storedVersion.number()) {
            return exportVersion.matchesContent(definition, budgetMicros) ? Freshness.STALE : Freshness.CONFLICTING;
        }
        if (!exportVersion.matchesContent(stored.definition(), stored.budgetMicros())) {
            return Freshness.UNKNOWN;
        }
        return version.equals(storedVersion) ? Freshness.CURRENT : Freshness.TOUCHED;
    }

    public String describeConflict(Freshness freshness) {
        return switch (freshness) {
            case UNVERSIONED ->
                "campaign %s exists with other values, so the write needs the version that it replaces: the ETag of a GET as If-Match of a PUT, the version field of an export, or the list_version of a dry run. overwrite=true replaces any version"
                        .formatted(definition.id());
            case TOUCHED ->
                "a write, such as an earlier import of this file, has confirmed the values of campaign %s since version=%s was exported; export it again, or send the list_version of a dry run"
                        .formatted(definition.id(), exportVersion);
            case UNKNOWN ->
                "campaign %s differs from version=%s, which was exported before a restore, or from another cluster; export it again or, if the export is the newer one, import it with overwrite=true (--overwrite)"
                        .formatted(definition.id(), exportVersion);
            case STALE, CONFLICTING ->
                "campaign %s has changed since version=%s was exported; export it again and repeat the edit"
                        .formatted(definition.id(), exportVersion);
            case CURRENT -> throw new IllegalArgumentException("freshness=CURRENT is no conflict");
        };
    }
}
