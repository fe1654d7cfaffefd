package com.saltmarsh.protocol.ledger;

import com.saltmarsh.campaign.CampaignCodec;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.DailyTotals;
import com.saltmarsh.wire.WireFormatException;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Advances the {@link DailySpend}. It moves no money. */
final class DailySpendRules {
    private static final long MAX_REPORT_AGE_MILLIS = 60_000;

    private DailySpend state;

    /** 0 until a leader has published its day. */
    private long leaderEpochDay;

    DailySpendRules(DailySpend state, long leaderEpochDay) {
        this.state = state;
        this.leaderEpochDay = leaderEpochDay;
    }

    long getLeaderEpochDay() {
        return leaderEpochDay;
    }

    CommandResult setLeaderEpochDay(long epochDay) {
        leaderEpochDay = epochDay;
        return new CommandResult.Applied();
    }

    DailySpend captureSnapshot() {
        return state;
    }

    /** The first rollup starts after the receipts that release 0.1.0 has {@code pruned}. */
    DailySpend getDailySpend(PrunedReceipts pruned) {
        if (state.revision() > 0) {
            return state;
        }
        var prunedMicros = new long[1];
        pruned.confirmedMicros().forEachNonZero((_, micros) -> prunedMicros[0] += micros);
        return new DailySpend(
                0,
                pruned.beforeMillis(),
                prunedMicros[0],
                pruned.streams(),
                pruned.logs(),
                List.of(),
                List.of(),
                state.lastSegmentId(),
                state.acceptedLoss(),
                state.formerAdvertisers());
    }

    /** Returns the id under which the caller must store the segment. */
    CommandResult allocateSegmentId() {
        state = new DailySpend(
                state.revision(),
                state.completeFromMillis(),
                state.coveredMicros(),
                state.streams(),
                state.logs(),
                state.recentRows(),
                state.segments(),
                state.lastSegmentId() + 1,
                state.acceptedLoss(),
                state.formerAdvertisers());
        return new CommandResult.Opened(state.lastSegmentId());
    }

    CommandResult commitRollup(AdminCommand.CommitRollup command, PrunedReceipts pruned) {
        if (command.expectedRevision() != state.revision()) {
            return new CommandResult.Refused(
                    CommandResult.Reason.SUPERSEDED,
                    "the daily spend has revision=%d, not expectedRevision=%d"
                            .formatted(state.revision(), command.expectedRevision()));
        }
        DailySpend previous = getDailySpend(pruned);
        state = new DailySpend(
                previous.revision() + 1,
                previous.completeFromMillis(),
                command.coveredMicros(),
                PrunedReceipts.StreamBound.mergeBounds(previous.streams(), command.streams()),
                PrunedReceipts.LogBound.mergeBounds(previous.logs(), command.logs()),
                command.recentRows(),
                Stream.concat(previous.segments().stream(), command.segments().stream())
                        .toList(),
                previous.lastSegmentId(),
                command.acceptedLoss(),
                previous.formerAdvertisers());
        return new CommandResult.Applied();
    }

    /** Keeps the totals of recovered receipts that a prune removes. {@code pruned} is the state before that prune. */
    void addPrunedTotals(DailyTotals totals, PrunedReceipts pruned) {
        DailySpend previous = getDailySpend(pruned);
        state = new DailySpend(
                previous.revision() + 1,
                previous.completeFromMillis(),
                previous.coveredMicros() + totals.getTotalConfirmedMicros(),
                previous.streams(),
                previous.logs(),
                Stream.concat(previous.recentRows().stream(), totals.listRows().stream())
                        .toList(),
                previous.segments(),
                previous.lastSegmentId(),
                previous.acceptedLoss(),
                previous.formerAdvertisers());
    }

    /** Keeps the advertisers that the entries of {@code auditLog} after {@code afterVersion} replace. */
    void recordAdvertiserChanges(AuditLog auditLog, long afterVersion, LeaseTable leases) {
        OptionalLong reportedMillis = leases.getLeases().stream()
                .filter(CellLease::isOpen)
                .mapToLong(lease -> lease.progress.asOfMillis())
                .max();
        List<DailySpend.FormerAdvertiser> changes = LongStream.rangeClosed(afterVersion + 1, auditLog.getLastVersion())
                .mapToObj(auditLog::getEntry)
                .filter(DailySpendRules::replacesAdvertiser)
                .map(entry -> new DailySpend.FormerAdvertiser(
                        entry.campaignIndex(),
                        computeChangeDay(entry.timeMillis(), reportedMillis),
                        decodeAdvertiserId(entry.definitions().getFirst())))
                .toList();
        if (!changes.isEmpty()) {
            setFormerAdvertisers(Stream.concat(state.formerAdvertisers().stream(), changes.stream()));
        }
    }

    /** Replaces the former advertisers of each campaign that {@code restored} names, so that the days of its changes are kept. */
    void replaceFormerAdvertisers(List<DailySpend.FormerAdvertiser> restored) {
        Set<Integer> indexes = restored.stream()
                .map(DailySpend.FormerAdvertiser::campaignIndex)
                .collect(Collectors.toSet());
        setFormerAdvertisers(Stream.concat(
                state.formerAdvertisers().stream().filter(former -> !indexes.contains(former.campaignIndex())),
                restored.stream()));
    }

    private void setFormerAdvertisers(Stream<DailySpend.FormerAdvertiser> formerAdvertisers) {
        state = new DailySpend(
                state.revision(),
                state.completeFromMillis(),
                state.coveredMicros(),
                state.streams(),
                state.logs(),
                state.recentRows(),
                state.segments(),
                state.lastSegmentId(),
                state.acceptedLoss(),
                formerAdvertisers.toList());
    }

    /** A write has the time of the replica that received it. Days become final on the leader's clock, which reports have. */
    private long computeChangeDay(long writeMillis, OptionalLong reportedMillis) {
        if (reportedMillis.isEmpty() && leaderEpochDay > 0) {
            // The leader may not have published a new day yet.
            return Math.clamp(DailyRow.toEpochDay(writeMillis), leaderEpochDay, leaderEpochDay + 1);
        }
        long leaderMillis = reportedMillis.orElse(writeMillis);
        return DailyRow.toEpochDay(Math.clamp(writeMillis, leaderMillis, leaderMillis + MAX_REPORT_AGE_MILLIS));
    }

    private static boolean replacesAdvertiser(AuditEntry entry) {
        if (entry.definitions().size() < 2) {
            return false;
        }
        CampaignDefinition previous = entry.definitions().getFirst();
        CampaignDefinition next = entry.definitions().getLast();
        try {
            String previousId = decodeAdvertiserId(previous);
            // The rows of a restore's placeholder belong to the advertiser that the operator names.
            boolean isPlaceholder = previous.id().startsWith("lost-campaign-") && previousId.equals("unknown");
            return !isPlaceholder && !previousId.equals(decodeAdvertiserId(next));
        } catch (WireFormatException _) {
            return false; // An unreadable campaign does not bid, and must not halt the replicas.
        }
    }

    private static String decodeAdvertiserId(CampaignDefinition definition) {
        return CampaignCodec.decodeAdvertiserId(definition.matchingBytes());
    }
}
