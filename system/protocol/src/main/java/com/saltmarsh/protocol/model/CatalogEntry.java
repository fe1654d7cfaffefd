package com.saltmarsh.protocol.model;

/**
 * One campaign in the catalog.
 *
 * @param revision the catalog version at which {@code definition} last changed
 */
public record CatalogEntry(int campaignIndex, long revision, CampaignDefinition definition) {
    public CatalogEntry withDefinition(CampaignDefinition newDefinition) {
        return new CatalogEntry(campaignIndex, revision, newDefinition);
    }
}
