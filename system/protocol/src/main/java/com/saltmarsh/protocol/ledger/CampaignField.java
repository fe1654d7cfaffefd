package com.saltmarsh.protocol.ledger;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Pacing;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.protocol.model.CampaignDefinition;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** A part of a campaign that a change sets or keeps. Values that are valid only in combination are one field. */
public enum CampaignField {
    BUDGET,
    ADVERTISER_ID,
    SEAT,
    STATUS,
    PRICES,
    SCHEDULE,
    DEAL_IDS,
    COUNTRIES,
    DOMAINS,
    DEVICE_TYPES,
    SEGMENTS,
    CREATIVES,
    NAME,
    EXCLUSIONS,
    PACING,
    DAILY_BUDGET,
    TIME_ZONE;

    /** Returns the field's bit in a stored set of fields. */
    int getMask() {
        return 1 << ordinal();
    }

    /** Returns the mask of all fields but {@code excludedFields}. */
    public static int computeMaskWithout(List<CampaignField> excludedFields) {
        int mask = (1 << values().length) - 1;
        for (CampaignField field : excludedFields) {
            mask &= ~field.getMask();
        }
        return mask;
    }

    /** Returns the mask of the fields in which two states of a campaign differ. */
    static int computeChangedMask(CampaignState first, CampaignState second) {
        if (first.definition().hasSameContent(second.definition())) {
            return first.budgetMicros() == second.budgetMicros() ? 0 : BUDGET.getMask();
        }
        Campaign firstCampaign = first.decodeCampaign();
        Campaign secondCampaign = second.decodeCampaign();
        return Arrays.stream(values())
                .filter(field -> !field.getValue(firstCampaign).equals(field.getValue(secondCampaign)))
                .mapToInt(CampaignField::getMask)
                .sum();
    }

    private Object getValue(Campaign campaign) {
        return switch (this) {
            case BUDGET -> campaign.budgetMicros();
            case ADVERTISER_ID -> campaign.advertiserId();
            case SEAT -> campaign.seat();
            case STATUS -> campaign.status();
            case PRICES -> List.of(campaign.bidPriceMicros(), campaign.maxBidPriceMicros());
            case SCHEDULE -> Arrays.asList(campaign.startTime(), campaign.endTime());
            case DEAL_IDS -> campaign.targeting().dealIds();
            case COUNTRIES -> campaign.targeting().countries();
            case DOMAINS -> campaign.targeting().domains();
            case DEVICE_TYPES -> campaign.targeting().deviceTypes();
            case SEGMENTS -> campaign.targeting().segments();
            case CREATIVES -> campaign.creatives();
            case NAME -> campaign.name();
            case EXCLUSIONS -> campaign.targeting().exclusions();
            case PACING -> campaign.pacing().mode();
            case DAILY_BUDGET -> campaign.pacing().dailyBudgetMicros();
            case TIME_ZONE -> campaign.pacing().timeZone();
        };
    }

    /** Returns {@code changed} with the fields in {@code keptMask} taken from {@code stored}. */
    static CampaignDefinition mergeFields(CampaignDefinition stored, CampaignDefinition changed, int keptMask) {
        if ((keptMask & ~BUDGET.getMask()) == 0) {
            return changed;
        }
        Campaign storedCampaign = stored.toCampaign(0);
        Campaign changedCampaign = changed.toCampaign(0);
        Function<CampaignField, Campaign> source =
                field -> (keptMask & field.getMask()) != 0 ? storedCampaign : changedCampaign;
        return CampaignDefinition.of(new Campaign(
                stored.id(),
                source.apply(ADVERTISER_ID).advertiserId(),
                source.apply(STATUS).status(),
                0,
                source.apply(PRICES).bidPriceMicros(),
                source.apply(PRICES).maxBidPriceMicros(),
                source.apply(SCHEDULE).startTime(),
                source.apply(SCHEDULE).endTime(),
                new Targeting(
                        source.apply(DEAL_IDS).targeting().dealIds(),
                        source.apply(COUNTRIES).targeting().countries(),
                        source.apply(DOMAINS).targeting().domains(),
                        source.apply(DEVICE_TYPES).targeting().deviceTypes(),
                        source.apply(SEGMENTS).targeting().segments(),
                        source.apply(EXCLUSIONS).targeting().exclusions()),
                source.apply(CREATIVES).creatives(),
                source.apply(SEAT).seat(),
                source.apply(PRICES).isPriceAtMaximum(),
                source.apply(NAME).name(),
                new Pacing(
                        source.apply(PACING).pacing().mode(),
                        source.apply(DAILY_BUDGET).pacing().dailyBudgetMicros(),
                        source.apply(TIME_ZONE).pacing().timeZone())));
    }
}
