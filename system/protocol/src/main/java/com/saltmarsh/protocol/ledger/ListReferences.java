package com.saltmarsh.protocol.ledger;

import com.saltmarsh.campaign.ListCodec;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.CatalogEntry;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps campaigns from using a deleted list, with which they would never bid. A proposer checks its write against the
 * whole catalog, off the ledger's thread, so the commit only checks the revisions since. See journal/exclusions.md.
 */
final class ListReferences {
    /** Bounds the definitions that one commit decodes. Beyond it, the proposer must check again. */
    private static final int MAX_DECODED_COUNT = 1_000;

    private ListReferences() {}

    /** Returns whether the proposer must repeat its check. */
    static boolean hasConflict(CampaignTable campaigns, List<CampaignChange> changes, long firstUncheckedRevision) {
        Catalog catalog = campaigns.getCatalog();
        if (firstUncheckedRevision == 0 || firstUncheckedRevision > catalog.getVersion()) {
            return false;
        }
        for (int listIndex : catalog.getListIndexes()) {
            CatalogEntry list = catalog.getEntry(listIndex);
            if (list.revision() >= firstUncheckedRevision
                    && list.definition().isDeletedList()
                    && mayUseList(streamNewDefinitions(changes), list.definition())) {
                return true;
            }
        }
        return streamNewDefinitions(changes)
                .filter(CampaignDefinition::isDeletedList)
                .anyMatch(list -> mayUseList(streamDefinitionsSince(campaigns, firstUncheckedRevision), list));
    }

    private static Stream<CampaignDefinition> streamNewDefinitions(List<CampaignChange> changes) {
        return changes.stream().filter(change -> change.keptRevision() == 0).map(CampaignChange::definition);
    }

    private static Stream<CampaignDefinition> streamDefinitionsSince(CampaignTable campaigns, long firstRevision) {
        return campaigns
                .getCatalog()
                .streamChanges(firstRevision - 1, /* completeVersion= */ 0)
                .flatMap(entry -> Stream.concat(
                        Stream.of(entry.definition()), campaigns.streamUndoDefinitions(entry.campaignIndex())));
    }

    private static boolean mayUseList(Stream<CampaignDefinition> definitions, CampaignDefinition list) {
        String listId = ListCodec.toListId(list.id());
        List<CampaignDefinition> firstDefinitions =
                definitions.limit(MAX_DECODED_COUNT + 1).toList();
        return firstDefinitions.size() > MAX_DECODED_COUNT
                || firstDefinitions.stream().anyMatch(definition -> definition.usesList(listId));
    }
}
