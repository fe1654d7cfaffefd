package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.message.CellMessage;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.ClusterPricer;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.LedgerTime;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.StandingCredits;
import com.saltmarsh.protocol.model.TokenTable;
import com.saltmarsh.wire.ClusterVersion;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import com.saltmarsh.wire.Since;
import java.util.List;

/** The whole state of a {@link Ledger} at one log index. It never changes, so another thread can encode it. */
public record LedgerSnapshot(
        long appliedIndex,
        Campaigns campaigns,
        @Since(2) Writes writes,
        Leases leases,
        List<RecoveredReceipt> recoveredReceipts,
        List<NodeInfo> nodes,
        PrunedReceipts prunedReceipts,
        @Since(2) DailySpend dailySpend,
        @Since(2) ArchiveIndex archiveIndex,
        PendingRestore pendingRestore,
        @Since(2) TokenTable tokens,
        @Since(3) ClusterHistory clusterHistory,
        @Since(3) RetiredExports retiredExports,
        @Since(3) long leaderEpochDay,
        @Since(3) long maxAsOfMillis,
        @Since(4) long nextAdjustmentId,
        @Since(4) Topology.Snapshot topology,
        @Since(4) LedgerTime time,
        @Since(4) ClusterPricer pricer,
        @Since(4) int clusterVersion) {
    /** The newest version of the stored forms of the ledger: its snapshots, commands and backups. */
    public static final int FORMAT_VERSION = ClusterVersion.SUPPORTED.newest();

    public static final Codec<LedgerSnapshot> CODEC = Codecs.deriveCodec(LedgerSnapshot.class);

    /** The state of a {@link CampaignTable}. */
    public record Campaigns(
            Catalog catalog,
            Accounts accounts,
            @Since(2) LongColumn budgetDecreases,
            AuditLog auditLog,
            List<AdminCommand.StageCampaigns> stagedImports,
            @Since(3) List<DecreaseLog> decreaseLogs,
            @Since(3) LongColumn earlierEndTimes,
            @Since(4) TouchTable.Snapshot touches) {}

    /** The state of a {@link LegacyWriteOrder}. */
    public record Writes(
            long writeCount,
            LongColumn lastWrites,
            @Since(3) LongColumn lastWritesByHash,
            @Since(3) List<LegacyWriteOrder.OpenWrite> openWrites,
            @Since(3) LongColumn lastCommits,
            @Since(3) LongColumn lastCommitsByHash,
            @Since(3) List<Long> recentWriteIds) {}

    /**
     * The state of a {@link LeaseTable}.
     *
     * @param restoreId a random number drawn at the latest restore; 0 if there was none
     */
    public record Leases(
            long lastId,
            List<Lease> leases,
            List<ClosedStream> closedStreams,
            @Since(2) long restoreId,
            @Since(2) ClosedStreamTable.Archive streamArchive) {}

    /**
     * The state of a {@link CellLease}.
     *
     * @param lostGrantLimitsLeaseId an earlier lease whose {@code lostGrantLimits} this one shares, or 0
     */
    public record Lease(
            long id,
            LeaseTerms terms,
            LeaseState state,
            CellMessage.CellProgress progress,
            Amounts lastRefills,
            long grantTerm,
            boolean logConfirmed,
            Holdings holdings,
            LongColumn overdrafts,
            List<Stream> streams,
            @Since(2) boolean usesAllowances,
            @Since(2) LongColumn fenceAllowances,
            @Since(2) boolean expired,
            @Since(3) boolean hasLostGrantLimits,
            @Since(3) LongColumn lostGrantLimits,
            @Since(3) boolean retiredFlag,
            @Since(3) long minReceiptMillis,
            @Since(4) StandingCredits lastCredits,
            @Since(4) long lostGrantLimitsLeaseId,
            @Since(4) boolean isDelegated) {}

    /** The state of a {@link LedgerStream}. */
    public record Stream(
            long id,
            NodeInfo bidder,
            long reportedSequence,
            List<Grant> grants,
            List<Receipt> pendingReceipts,
            @Since(2) List<RecoveredReceipt> stagedReceipts,
            @Since(2) LedgerWitnesses.Snapshot witnesses) {}

    public static LedgerSnapshot createEmpty() {
        return new LedgerSnapshot(
                0,
                new Campaigns(
                        new Catalog(),
                        new Accounts(),
                        new LongColumn(),
                        new AuditLog(new LongColumn(), 0, List.of()),
                        List.of(),
                        List.of(),
                        new LongColumn(),
                        TouchTable.Snapshot.createEmpty()),
                new Writes(
                        0,
                        new LongColumn(),
                        new LongColumn(),
                        List.of(),
                        new LongColumn(),
                        new LongColumn(),
                        List.of()),
                new Leases(0, List.of(), List.of(), 0, ClosedStreamTable.Archive.EMPTY),
                List.of(),
                List.of(),
                PrunedReceipts.createEmpty(),
                DailySpend.EMPTY,
                ArchiveIndex.EMPTY,
                PendingRestore.NONE,
                TokenTable.EMPTY,
                ClusterHistory.EMPTY,
                RetiredExports.EMPTY,
                0,
                0,
                0,
                Topology.Snapshot.EMPTY,
                LedgerTime.UNKNOWN,
                ClusterPricer.NONE,
                0);
    }

    /** Returns the version in which this state is stored. */
    public int selectFormatVersion() {
        return VersionRules.selectVersionInUse(clusterVersion);
    }
}
