package com.saltmarsh.admin;

import com.saltmarsh.admin.format.SubmittedCampaign;
import com.saltmarsh.admin.format.SubmittedCampaign.Freshness;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.CampaignState;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.ledger.WriteVersion;
import com.saltmarsh.protocol.model.CampaignDefinition;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a request may store a submitted campaign. Each accepted change expects the version on which the
 * decision was made, so the ledger refuses it if another write commits first.
 *
 * @param isOverwrite whether the versions in the body are ignored
 * @param hasListVersion whether the caller has named a version of the whole list
 * @param listVersion that version, or {@link WriteVersion#NONE} if it is not of this ledger
 */
record CampaignPreconditions(boolean isOverwrite, boolean hasListVersion, WriteVersion listVersion) {
    /** The state of one id, read at one instant. {@code state} is null if it has no campaign. */
    record Target(@Nullable CampaignState state, WriteVersion version, WriteVersion listVersion, String suffix) {
        static Target read(CampaignTable campaigns, String id) {
            int index = campaigns.findIndex(id);
            return new Target(
                    index < 0 ? null : campaigns.getState(index),
                    campaigns.getWriteVersion(id),
                    campaigns.getListVersion(),
                    campaigns.getVersionSuffix());
        }
    }

    /** What to do with one submitted campaign. */
    sealed interface Decision {
        /** {@code isPausedEarly} is set for a creation that an earlier pause of its id has made paused. */
        record Write(CampaignChange change, boolean isPausedEarly) implements Decision {}

        /** The campaign has changed since the export, and the exported copy is unedited. */
        record Skip(String detail) implements Decision {}

        record Refuse(int status, String detail) implements Decision {}
    }

    /** {@code listVersionText} is the caller's, if it gave one. {@code currentVersion} and {@code suffix} are the ledger's. */
    static CampaignPreconditions parse(
            boolean isOverwrite, @Nullable String listVersionText, WriteVersion currentVersion, String suffix) {
        if (listVersionText == null) {
            return new CampaignPreconditions(isOverwrite, false, WriteVersion.NONE);
        }
        if (!listVersionText.matches("\\d+(\\.\\d+)?")) {
            throw new HttpProblem(
                    400,
                    "list_version=%s must be as GET /v1/campaigns or a dry run returned it".formatted(listVersionText));
        }
        Matcher parts =
                Pattern.compile("(\\d{1,18})" + suffix + "(?:\\.(\\d{1,18}))?").matcher(listVersionText);
        WriteVersion version = parts.matches()
                ? new WriteVersion(
                        Long.parseLong(parts.group(1)), parts.group(2) == null ? 0 : Long.parseLong(parts.group(2)))
                : WriteVersion.NONE;
        return new CampaignPreconditions(
                isOverwrite, true, version.isAfter(currentVersion) ? WriteVersion.NONE : version);
    }

    /** {@code suffix} is that of {@link CampaignTable#getVersionSuffix}. */
    static String formatVersion(WriteVersion version, String suffix) {
        return version.number() + suffix + (version.touchNumber() == 0 ? "" : "." + version.touchNumber());
    }

    static String formatListVersion(CampaignTable campaigns) {
        return formatVersion(campaigns.getListVersion(), campaigns.getVersionSuffix());
    }

    /** Returns these preconditions for a caller that is known to have seen every write up to {@code version}. */
    CampaignPreconditions withListVersion(WriteVersion version) {
        return new CampaignPreconditions(isOverwrite, true, version);
    }

    /**
     * May parse markup, so it must not run on the wallet's event loop.
     *
     * @param inheritsValues whether {@code submitted} may have values from the campaign of {@code target}, as a CSV row does
     * @param keptFieldMask the fields that it has inherited whole
     */
    Decision decide(SubmittedCampaign submitted, boolean inheritsValues, int keptFieldMask, Target target) {
        CampaignState stored = target.state();
        if (stored == null) {
            return createCampaign(submitted, target.version());
        }
        // A touch does not alter the content, so this change fails only if another one commits first.
        var change = new CampaignChange(
                submitted.definition(),
                submitted.budgetMicros(),
                stored.version(),
                0,
                keptFieldMask,
                CampaignChange.ANY_VERSION);
        if (isOverwrite && !hasListVersion) {
            return new Decision.Write(
                    inheritsValues
                            ? change
                            : new CampaignChange(
                                    submitted.definition(), submitted.budgetMicros(), CampaignChange.ANY_VERSION),
                    false);
        }
        if (submitted.hasSameContent(stored)) {
            return new Decision.Write(change, false);
        }
        Freshness freshness = isOverwrite
                ? Freshness.UNVERSIONED
                : submitted.checkFreshness(stored, target.version(), target.suffix());
        var write = new Decision.Write(change.withExpectedVersion(target.version()), false);
        return switch (freshness) {
            case CURRENT -> write;
            case STALE -> new Decision.Skip(submitted.describeConflict(freshness));
            case CONFLICTING, UNKNOWN -> new Decision.Refuse(409, submitted.describeConflict(freshness));
            case TOUCHED, UNVERSIONED -> {
                if (hasListVersion) {
                    yield target.version().isAfter(listVersion) ? refuseOvertakenWrite(submitted) : write;
                }
                yield new Decision.Refuse(
                        freshness == Freshness.TOUCHED ? 409 : 428, submitted.describeConflict(freshness));
            }
        };
    }

    /** A creation needs no version, so it may be older than a pause of its id unless its caller shows otherwise. */
    private Decision createCampaign(SubmittedCampaign submitted, WriteVersion version) {
        CampaignDefinition definition = submitted.definition();
        boolean isPausedEarly = version.isAfter(listVersion) && !definition.isPaused();
        if (isPausedEarly) {
            definition = CampaignDefinition.of(definition.toCampaign(0).withStatus(Campaign.Status.PAUSED));
        }
        return new Decision.Write(
                new CampaignChange(definition, submitted.budgetMicros(), 0).withExpectedVersion(version),
                isPausedEarly);
    }

    private static Decision refuseOvertakenWrite(SubmittedCampaign submitted) {
        return new Decision.Refuse(
                412,
                "another write reached campaign %s after the request's list_version was read; check its values, and repeat the request with a new list_version, which the command line reads itself"
                        .formatted(submitted.definition().id()));
    }
}
