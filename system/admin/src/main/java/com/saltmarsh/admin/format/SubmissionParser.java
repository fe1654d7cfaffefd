package com.saltmarsh.admin.format;

import static com.saltmarsh.campaign.CampaignValidator.HOST;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.campaign.CampaignValidator;
import com.saltmarsh.campaign.Dollars;
import com.saltmarsh.campaign.Domains;
import com.saltmarsh.campaign.FieldError;
import com.saltmarsh.campaign.InvalidCampaignException;
import com.saltmarsh.protocol.model.CampaignDefinition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Validates the campaigns of one request, in whichever format it has. Besides the rules of every stored campaign, it
 * refuses values that are probably mistakes, unless the stored campaign already has them or the import skips them.
 * Thread-safe.
 */
public final class SubmissionParser {
    private static final long MAX_UNCONFIRMED_PRICE_MICROS = Dollars.CPM.parseMicros("1000");

    private record SuspectValue(Object value, String rule) {}

    private final Function<String, @Nullable Campaign> findStoredCampaign;
    private final Predicate<SubmittedCampaign> isSkipped;
    private final Predicate<String> hasList;
    private final boolean isHighPriceConfirmed;

    /** Creates a parser for a cluster without lists. */
    public SubmissionParser(Function<String, @Nullable Campaign> findStoredCampaign, boolean isHighPriceConfirmed) {
        this(findStoredCampaign, _ -> false, _ -> false, isHighPriceConfirmed);
    }

    /** {@code isSkipped} accepts the exported campaigns that will not be stored, and is called under this parser's lock. */
    public SubmissionParser(
            Function<String, @Nullable Campaign> findStoredCampaign,
            Predicate<String> hasList,
            Predicate<SubmittedCampaign> isSkipped,
            boolean isHighPriceConfirmed) {
        this.hasList = hasList;
        this.isSkipped = isSkipped;
        this.findStoredCampaign = findStoredCampaign;
        this.isHighPriceConfirmed = isHighPriceConfirmed;
    }

    /** Parses a body that is one campaign, or throws {@link InvalidCampaignException}. */
    public SubmittedCampaign parseCampaign(byte[] json) {
        return parseCampaign(1, CampaignJson.readTree(json, 0, json.length));
    }

    /** Removes the version from {@code tree}, and the read-only {@code delivery} that {@code campaign list} adds. */
    SubmittedCampaign parseCampaign(int line, JsonNode tree) {
        if (tree instanceof ObjectNode fields) {
            fields.remove("delivery");
        }
        JsonNode versionField = tree instanceof ObjectNode fields ? fields.remove(ExportVersion.FIELD_NAME) : null;
        ExportVersion version = versionField == null ? null : ExportVersion.parse(versionField.asText());
        boolean statesMaximum = tree.hasNonNull("max_bid_price_micros");
        Campaign campaign = CampaignJson.fromTree(tree, this::findCampaign, candidate -> {
            List<FieldError> errors = checkNewValues(candidate);
            if (version == null
                    && versionField != null
                    && !versionField.isNull()
                    && !"".equals(versionField.textValue())) {
                errors.add(FieldError.of(ExportVersion.FIELD_NAME, versionField, "must be as exported, or empty"));
            } else if (version != null
                    && !errors.isEmpty()
                    && CampaignValidator.validate(candidate).isEmpty()
                    && isSkippedByImport(createSubmission(line, candidate, statesMaximum, version))) {
                errors.clear();
            }
            return errors;
        });
        return createSubmission(line, campaign, statesMaximum, version);
    }

    private SubmittedCampaign createSubmission(
            int line, Campaign campaign, boolean statesMaximum, @Nullable ExportVersion version) {
        boolean setsMaximum = statesMaximum && !campaign.isMaximumSet() && wasMaximumSet(campaign, version);
        return new SubmittedCampaign(
                line,
                CampaignDefinition.of(setsMaximum ? campaign.withMaximumSet() : campaign),
                campaign.budgetMicros(),
                version);
    }

    /**
     * Exports of 0.1.0 state the default as a value, so a maximum that equals the price is set only if it is unchanged:
     * from the stored campaign, or from the export that the row is an unedited copy of.
     */
    private boolean wasMaximumSet(Campaign campaign, @Nullable ExportVersion version) {
        Campaign storedCampaign = findCampaign(campaign.id());
        return (storedCampaign != null
                        && storedCampaign.isMaximumSet()
                        && storedCampaign.maxBidPriceMicros() == campaign.maxBidPriceMicros())
                || (version != null
                        && version.matchesContent(
                                CampaignDefinition.of(campaign.withMaximumSet()), campaign.budgetMicros()));
    }

    private synchronized boolean isSkippedByImport(SubmittedCampaign submission) {
        return isSkipped.test(submission);
    }

    /** Synchronized, because a copy of the ledger builds its index of ids at the first lookup. */
    synchronized @Nullable Campaign findCampaign(String id) {
        return findStoredCampaign.apply(id);
    }

    private synchronized boolean isListId(String id) {
        return hasList.test(id);
    }

    private List<FieldError> checkNewValues(Campaign campaign) {
        Map<String, SuspectValue> suspectsByPath = findSuspectValues(campaign);
        Campaign storedCampaign = suspectsByPath.isEmpty() ? null : findCampaign(campaign.id());
        if (storedCampaign != null) {
            suspectsByPath
                    .values()
                    .removeAll(new HashSet<>(findSuspectValues(storedCampaign).values()));
        }
        List<FieldError> errors = new ArrayList<>();
        suspectsByPath.forEach((path, suspect) -> errors.add(FieldError.of(path, suspect.value(), suspect.rule())));
        return errors;
    }

    private Map<String, SuspectValue> findSuspectValues(Campaign campaign) {
        Map<String, SuspectValue> suspectsByPath = new LinkedHashMap<>();
        checkPrice("bid_price_micros", campaign.bidPriceMicros(), suspectsByPath);
        if (campaign.maxBidPriceMicros() != campaign.bidPriceMicros()) {
            checkPrice("max_bid_price_micros", campaign.maxBidPriceMicros(), suspectsByPath);
        }
        List<String> domains = campaign.targeting().domains();
        for (int index = 0; index < domains.size(); index++) {
            String domain = domains.get(index);
            // Only the host is compared, so a domain with a path would match nothing.
            if (!HOST.matcher(domain).matches() && !(hasValidHost(domain) && Domains.isWithoutPath(domain))) {
                suspectsByPath.put(
                        "targeting.domains[" + index + "]",
                        new SuspectValue(
                                domain, "must be a domain without a path, such as news.example, or an app bundle"));
            }
        }
        List<String> listIds = campaign.targeting().exclusions().listIds();
        for (int index = 0; index < Math.min(listIds.size(), CampaignValidator.MAX_EXCLUDED_LISTS); index++) {
            if (!isListId(listIds.get(index))) {
                suspectsByPath.put(
                        "targeting.excluded_list_ids[" + index + "]",
                        new SuspectValue(listIds.get(index), "must be the id of a list; create the list first"));
            }
        }
        for (int index = 0; index < campaign.creatives().size(); index++) {
            String domain = campaign.creatives().get(index).advertiserDomain();
            if (!domain.isEmpty() && !hasValidHost(domain)) {
                suspectsByPath.put(
                        "creatives[" + index + "].advertiser_domain",
                        new SuspectValue(domain, "must be a domain or a URL, such as acme.example"));
            }
        }
        return suspectsByPath;
    }

    private void checkPrice(String path, long priceMicros, Map<String, SuspectValue> suspectsByPath) {
        if (priceMicros > MAX_UNCONFIRMED_PRICE_MICROS && !isHighPriceConfirmed) {
            String rule = "is a CPM of $%s; %s above a CPM of $%s needs confirm_high_price=true (--confirm-high-price)"
                    .formatted(
                            Dollars.CPM.formatMicros(priceMicros),
                            path,
                            Dollars.CPM.formatMicros(MAX_UNCONFIRMED_PRICE_MICROS));
            suspectsByPath.put(path, new SuspectValue(priceMicros, rule));
        }
    }

    /** A single label can be an app's store id, but not the host of a URL: {@code N/A} is not the host {@code n}. */
    private static boolean hasValidHost(String domainOrUrl) {
        String host = Domains.getHost(domainOrUrl);
        return HOST.matcher(host).matches() && (host.contains(".") || host.equalsIgnoreCase(domainOrUrl));
    }
}
