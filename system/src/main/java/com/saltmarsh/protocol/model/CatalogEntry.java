package com.saltmarsh.protocol.model;

/**
 * One campaign in the catalog.
 *
 * @param revision the catalog version at which {@code definition} last changed
 */
public record CatalogEntry(int campaignIndex, int revision, CampaignDefinition definition) {}
