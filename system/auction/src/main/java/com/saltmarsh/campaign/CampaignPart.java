package com.saltmarsh.campaign;

/** A part of a campaign that can be large, and that an edit therefore omits if it keeps it. In encoding order. */
public enum CampaignPart {
    TARGETING,
    /** The creatives, the seat and the {@link OptionalFields}. */
    CREATIVES
}
