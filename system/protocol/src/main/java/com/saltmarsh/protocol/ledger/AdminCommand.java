package com.saltmarsh.protocol.ledger;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.TokenTable;
import com.saltmarsh.wire.Since;
import java.util.List;

/** A command that any replica may propose. None of them takes money that the leader may have promised to a cell. */
public sealed interface AdminCommand extends Command {
    /**
     * A new state for one campaign.
     *
     * @param expectedVersion the version that the campaign must have (0 if it must not exist), or {@link #ANY_VERSION}
     * @param keptRevision if not 0, the catalog revision that the campaign must have and keeps; {@code definition} then has only an id
     * @param keptFieldMask the {@link CampaignField}s that the change does not set. With an {@code expectedVersion}, {@code definition} must have their values at that version
     * @param expectedTouchNumber the {@link WriteVersion#touchNumber} that the campaign must have, or {@link #ANY_VERSION}
     */
    record CampaignChange(
            CampaignDefinition definition,
            long budgetMicros,
            long expectedVersion,
            @Since(2) long keptRevision,
            @Since(3) int keptFieldMask,
            @Since(4) long expectedTouchNumber) {
        public static final long ANY_VERSION = -1;

        public CampaignChange(CampaignDefinition definition, long budgetMicros, long expectedVersion) {
            this(definition, budgetMicros, expectedVersion, 0, 0, ANY_VERSION);
        }

        /** Returns this change on the condition that no write, not even a touch, has followed {@code version}. */
        public CampaignChange withExpectedVersion(WriteVersion version) {
            return new CampaignChange(
                    definition, budgetMicros, version.number(), keptRevision, keptFieldMask, version.touchNumber());
        }

        public static CampaignChange of(Campaign campaign, long expectedVersion) {
            return new CampaignChange(CampaignDefinition.of(campaign), campaign.budgetMicros(), expectedVersion);
        }

        /** Returns a change of only the status, of whichever version the campaign has. */
        public static CampaignChange ofStatus(String campaignId, Campaign.Status status) {
            var campaign = new Campaign(campaignId, "", status, 0, 0, 0, null, null, Targeting.ANY, List.of());
            return ofStatus(campaign, ANY_VERSION);
        }

        /** Returns a change that sets only the status of {@code campaign}. */
        public static CampaignChange ofStatus(Campaign campaign, long expectedVersion) {
            return new CampaignChange(
                    CampaignDefinition.of(campaign),
                    0,
                    expectedVersion,
                    0,
                    CampaignField.computeMaskWithout(List.of(CampaignField.STATUS)),
                    ANY_VERSION);
        }

        public boolean setsBudget() {
            return (keptFieldMask & CampaignField.BUDGET.getMask()) == 0;
        }
    }

    /** Forgets the staged changes of an import that failed. */
    record DropImport(long importId) implements AdminCommand {}

    /** A campaign's version in the audit log. */
    record CampaignVersion(int campaignIndex, long version) {}

    /** Stops the pending decreases up to {@code versions} from being undone, before their caller is told that they stay. */
    record KeepDecreases(List<CampaignVersion> versions, long timeMillis) implements AdminCommand {}

    /** Stores one part of a large import, with no effect until its {@link PutCampaigns}. */
    record StageCampaigns(long importId, List<CampaignChange> changes) implements AdminCommand {}

    /**
     * Applies the {@code stagedCount} changes staged under {@code importId} and then {@code changes}, all or none.
     * Campaign ids must be distinct.
     *
     * @param firstUncheckedRevision the proposer has checked the references to shared lists against all earlier
     *     revisions of the catalog; 0 skips the ledger's check against the later ones
     */
    record PutCampaigns(
            long importId,
            int stagedCount,
            List<CampaignChange> changes,
            String tokenName,
            long timeMillis,
            @Since(4) long firstUncheckedRevision)
            implements AdminCommand {
        public PutCampaigns(
                long importId, int stagedCount, List<CampaignChange> changes, String tokenName, long timeMillis) {
            this(importId, stagedCount, changes, tokenName, timeMillis, 0);
        }
    }

    /** Closes an expired lease, if presuming all that it could have spent charges exactly {@code expectedMicros}. */
    record WriteOffLease(long leaseId, @Since(2) long expectedMicros) implements AdminCommand {}

    /** States that a copied or restored log of a fenced lease is complete, and that its writer has stopped. */
    record ConfirmLog(long leaseId) implements AdminCommand {}

    /**
     * Publishes the addresses of a wallet replica.
     *
     * @param expectedIncarnation that of the name's holder, that of {@code node} if the name must be free, or 0 for any
     */
    record RegisterNode(NodeInfo node, @Since(4) long expectedIncarnation) implements AdminCommand {
        public RegisterNode(NodeInfo node) {
            this(node, 0);
        }
    }

    /** Sets the tokens of a ledger that never had any, and otherwise has no effect. */
    record InitializeTokens(TokenTable tokens) implements AdminCommand {}

    /** Adds a token whose name is unused, and has been revoked exactly {@code revocationCount} times. */
    record AddToken(TokenTable.Entry token, @Since(4) long revocationCount) implements AdminCommand {}

    /** Revokes the token called {@code name}, if any, and defeats every creation of that name that is in flight. */
    record RevokeToken(String name, long revocationCount) implements AdminCommand {}

    /** See {@link TokenTable#mergeTable}. */
    record MergeTokens(TokenTable changes) implements AdminCommand {}

    /** Removes the gateways and bidders of a host or a zone from the {@link Topology}, unless one has registered after {@code expectedVersion}. */
    record ForgetLocation(boolean isZone, String name, long expectedVersion) implements AdminCommand {
        public boolean containsNode(NodeInfo node) {
            return name.equals(isZone ? node.zone() : node.hostId());
        }
    }

    /** Lets the named gateways bid, and sets the {@link ClusterHistory#clusterId} if there is none. */
    record AdmitGateways(long clusterId, long expectedRevision, List<String> names) implements AdminCommand {}

    /**
     * Forgets a wallet replica or gateway that will not return.
     *
     * @param keepsLastGateway refuses the removal if no other gateway could then store the name of a successor
     * @param expectedIncarnation the one that the node must have registered last, or 0 for any
     */
    record RemoveNode(
            String name,
            @Since(3) boolean keepsLastGateway,
            @Since(4) long expectedIncarnation) implements AdminCommand {
        public RemoveNode(String name) {
            this(name, false, 0);
        }
    }

    /**
     * Replaces the receipts below each stream's bound by their totals, and old adjustments likewise.
     *
     * @param expectedPruneCount the number of earlier prunes that the totals assume
     * @param expectedRecoveredCount see {@link PruneRules#countCoveredReceipts}; before format version 4, the number of write-off adjustments
     * @param expiredStreams replaces that of {@link PrunedReceipts}, as does {@code writeOffs}
     */
    record PruneReceipts(
            long expectedPruneCount,
            @Since(2) int expectedRecoveredCount,
            long beforeMillis,
            List<PrunedReceipts.StreamBound> streams,
            List<PrunedReceipts.LogBound> logs,
            Amounts confirmedSpend,
            Amounts presumedSpend,
            @Since(3) List<PrunedReceipts.StreamBound> expiredStreams,
            @Since(3) List<PrunedReceipts.WriteOffTotal> writeOffs)
            implements AdminCommand {}

    /** Has every replica store {@code rows} in a file, and returns the file's id. They count once a rollup names it. */
    record StoreDaySegment(List<DailyRow> rows) implements AdminCommand {}

    /**
     * Advances the {@link DailySpend}. {@code acceptedLoss} replaces its own, and the lists add to it.
     *
     * @param recentRows the new spend of the days that stay recent; before format version 4, all of their spend
     * @param segments each replaces the recent rows of its day
     */
    record CommitRollup(
            long expectedRevision,
            long coveredMicros,
            List<PrunedReceipts.StreamBound> streams,
            List<PrunedReceipts.LogBound> logs,
            List<DailyRow> recentRows,
            List<DailySpend.DaySegment> segments,
            @Since(3) ReceiptLoss acceptedLoss,
            @Since(4) List<DailySpend.CoveredRange> coveredRanges,
            @Since(4) List<DailySpend.CoveredAmount> coveredAmounts)
            implements AdminCommand {}

    /** Closes {@code epochDay} and all earlier days. Their rows never change again: a later rollup invoices their receipts on the first open day. */
    record CloseDay(int epochDay) implements AdminCommand {}

    /** States that a gateway has stored the closed days before {@code beforeDay} for a restore. */
    record MarkDaysFinal(int beforeDay) implements AdminCommand {}

    /** Applies, during a pending restore, the rollup of the lost ledger. Its segments are those of the days that were open in the backup. */
    record RestoreDays(DailySpend recorded) implements AdminCommand {}

    /**
     * Changes the ledger's index of the records that the receipt archive holds, unless its {@link ArchiveIndex#removalCount} has changed.
     *
     * @param scopedExtents those of {@code addedExtents} whose keys contain {@code clusterId}
     */
    record UpdateArchive(
            List<Extent> addedExtents,
            List<Extent> removedExtents,
            @Since(3) long expectedRemovalCount,
            @Since(4) long clusterId,
            @Since(4) List<Extent> scopedExtents)
            implements AdminCommand {
        /** Creates an update from what was uploaded and deleted after {@code ledger} was read. */
        public UpdateArchive(LedgerView ledger, List<Extent> addedExtents, List<Extent> removedExtents) {
            this(
                    addedExtents,
                    removedExtents,
                    ledger.getArchiveIndex().removalCount(),
                    ArchiveLayout.of(ledger).clusterId(),
                    addedExtents);
        }

        /** Creates the update that gives {@code ledger} the entries that {@code source} has for {@code extents}. */
        public static UpdateArchive copyEntries(LedgerView ledger, ArchiveIndex source, List<Extent> extents) {
            return new UpdateArchive(
                    extents,
                    List.of(),
                    ledger.getArchiveIndex().removalCount(),
                    source.clusterId(),
                    Extent.intersectExtents(extents, source.scopedExtents()));
        }
    }

    /** Stores what the logs of settled leases add to their charges: see {@link LateReceiptRules}. It is idempotent, and changes no campaign's spend. */
    record RecordLateReceipts(List<RecoveredReceipt> receipts) implements AdminCommand {}

    /**
     * Applies, during a pending restore, the campaigns of the ledger of {@code restoreId} as recorded at {@code version}.
     *
     * @param expectedVersion the {@link PendingRestore#appliedVersion} for which {@code campaigns} were selected
     */
    record RestoreCampaigns(
            long expectedVersion,
            long restoreId,
            long version,
            PutCampaigns campaigns,
            List<DailySpend.FormerAdvertiser> formerAdvertisers)
            implements AdminCommand {}

    /**
     * Charges the bids that a restored backup lacks, and allows leases again.
     *
     * @param lastId above every lease and stream id that was issued before the restore
     * @param campaigns those that were edited or created after the backup, in the order of their indexes
     * @param undecidedReceipts receipts without an outcome, which are presumed
     * @param settledReceipts those that the wallet recovered after the backup. The confirmed ones are part of {@code confirmedSpend}
     */
    record FinishRestore(
            long lastId,
            PutCampaigns campaigns,
            List<ClosedStream> streams,
            Amounts confirmedSpend,
            List<Receipt> undecidedReceipts,
            @Since(3) List<String> removedGateways,
            @Since(3) ClusterHistory history,
            @Since(3) List<RecoveredReceipt> settledReceipts,
            @Since(3) List<DailySpend.FormerAdvertiser> formerAdvertisers)
            implements AdminCommand {}

    /** Raises the active cluster version to {@code version}, unless a node lacks it. The entry is in the version before. */
    record ActivateVersion(int version) implements AdminCommand {}

    /** Lowers ledger time to {@code timeMillis}. It changes no account and no day. */
    record CorrectTime(long expectedCorrectionCount, long timeMillis) implements AdminCommand {}

    /** Replaces the pricer of {@code expectedVersion}. An empty {@code name} selects the built-in prices. */
    record SetPricer(String name, long expectedVersion) implements AdminCommand {}
}
