package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.CommandResult.Reason;
import com.saltmarsh.protocol.ledger.CommandResult.Refused;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.TokenTable;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replays the write numbering of format versions 2 and 3, which refused a write whose target was written after its
 * request arrived. An old entry must be refused again if it was refused then, and a snapshot can precede one, so the
 * state stays in snapshots. No entry of a later format version changes it.
 *
 * <p>Each existing campaign is one target. Other names share a target if their hashes collide.
 */
public final class LegacyWriteOrder {
    /** Before format version 3, the index in {@link #lastWrites} of all that is not an existing campaign. */
    private static final int SHARED_TARGET = 0;

    // These limits are part of the stored format.
    private static final int HASH_COUNT = 4096;
    private static final int MAX_OPEN_WRITES = 16_384;
    private static final int MAX_RECENT_WRITES = 1024;

    /** The namespace of a target's name. */
    public enum TargetKind {
        CAMPAIGN,
        NODE,
        TOKEN,
        LEASE,
        CLUSTER
    }

    /** A request that has its write number, and is neither applied nor dropped. */
    public record OpenWrite(RetiredCommand.WriteRequest request, long writeNumber, long timeMillis) {}

    private record Targets(TargetKind kind, List<String> names) {
        static final Targets DEFAULT = new Targets(TargetKind.CLUSTER, List.of("the cluster's state"));
    }

    /** Where the numbers of a target's last write and last commit are stored. */
    private record Slot(LongColumn writes, LongColumn commits, int index) {
        long getWriteNumber() {
            return writes.get(index);
        }
    }

    private final CampaignTable campaigns;
    private final Supplier<TokenTable> tokens;
    private final LongColumn lastWrites;
    private final LongColumn lastWritesByHash;
    private final List<OpenWrite> openWrites;
    // For each target, the number of the last commit of an open write, which is above that write's own.
    private final LongColumn lastCommits;
    private final LongColumn lastCommitsByHash;
    /** The requests that were last opened or dropped. Several replicas can propose one request, in any order with its end. */
    private final SequencedSet<Long> recentWriteIds;

    private long writeCount;

    LegacyWriteOrder(LedgerSnapshot.Writes snapshot, CampaignTable campaigns, Supplier<TokenTable> tokens) {
        this.campaigns = campaigns;
        this.tokens = tokens;
        this.lastWrites = snapshot.lastWrites().copy();
        this.lastWritesByHash = snapshot.lastWritesByHash().copy();
        this.openWrites = new ArrayList<>(snapshot.openWrites());
        this.lastCommits = snapshot.lastCommits().copy();
        this.lastCommitsByHash = snapshot.lastCommitsByHash().copy();
        this.recentWriteIds = new LinkedHashSet<>(snapshot.recentWriteIds());
        this.writeCount = snapshot.writeCount();
    }

    CommandResult applyWrite(RetiredCommand.Conditional write, int formatVersion, Supplier<CommandResult> action) {
        Targets targets = listTargets(write.command());
        if (formatVersion < 3 && targets.names().isEmpty()) {
            targets = Targets.DEFAULT;
        }
        OpenWrite open = findOpenWrite(write.writeId());
        for (String name : targets.names()) {
            Slot slot = findSlot(targets.kind(), name, formatVersion);
            if (slot.getWriteNumber() > write.readWriteCount()
                    || slot.commits().get(slot.index()) > write.callerWriteCount()) {
                return new Refused(Reason.VERSION_MISMATCH, "a later write has reached target=" + name);
            }
        }
        CommandResult result = action.get();
        if (result instanceof Refused refusal
                && (refusal.reason() == Reason.VERSION_MISMATCH
                        || (refusal.reason() == Reason.DEFINITION_CHANGED && formatVersion >= 3))) {
            return result;
        }
        writeCount++;
        if (open == null) {
            recordWrite(targets, writeCount, formatVersion);
        } else {
            // With the number of its arrival, it does not supersede the writes that arrived after it.
            recordWrite(targets, open.writeNumber(), formatVersion);
            for (String name : targets.names()) {
                Slot slot = findSlot(targets.kind(), name, formatVersion);
                slot.commits().set(slot.index(), writeCount);
            }
            openWrites.remove(open);
        }
        return result;
    }

    CommandResult recordWrite(RetiredCommand.RecordWrite command) {
        OpenWrite open = findOpenWrite(command.writeId());
        recordWrite(
                new Targets(command.kind(), command.names()),
                open == null ? ++writeCount : open.writeNumber(),
                /* formatVersion= */ 3);
        return new CommandResult.Applied();
    }

    CommandResult openWrites(RetiredCommand.OpenWrites command) {
        for (RetiredCommand.WriteRequest request : command.requests()) {
            if (!addRecentWrite(request.writeId()) || findOpenWrite(request.writeId()) != null) {
                continue;
            }
            // A retry keeps the number of its first attempt, so the writes that wait for it apply afterwards.
            OpenWrite attempt = findOpenWrite(request.previousAttemptId());
            if (attempt != null
                    && attempt.request().kind() == request.kind()
                    && attempt.request().campaignId().equals(request.campaignId())) {
                openWrites.set(
                        openWrites.indexOf(attempt),
                        new OpenWrite(request, attempt.writeNumber(), command.timeMillis()));
                continue;
            }
            if (openWrites.size() == MAX_OPEN_WRITES) {
                openWrites.removeFirst();
            }
            openWrites.add(new OpenWrite(request, ++writeCount, command.timeMillis()));
        }
        return new CommandResult.Applied();
    }

    CommandResult dropWrite(long writeId) {
        var _ = addRecentWrite(writeId);
        openWrites.removeIf(open -> open.request().writeId() == writeId);
        return campaigns.dropStagedImport(writeId);
    }

    LedgerSnapshot.Writes captureSnapshot() {
        return new LedgerSnapshot.Writes(
                writeCount,
                lastWrites.copy(),
                lastWritesByHash.copy(),
                List.copyOf(openWrites),
                lastCommits.copy(),
                lastCommitsByHash.copy(),
                List.copyOf(recentWriteIds));
    }

    private @Nullable OpenWrite findOpenWrite(long writeId) {
        return openWrites.stream()
                .filter(open -> open.request().writeId() == writeId)
                .findFirst()
                .orElse(null);
    }

    /** Returns false if {@code writeId} is known. */
    private boolean addRecentWrite(long writeId) {
        boolean isNew = recentWriteIds.add(writeId);
        if (recentWriteIds.size() > MAX_RECENT_WRITES) {
            recentWriteIds.removeFirst();
        }
        return isNew;
    }

    private void recordWrite(Targets targets, long writeNumber, int formatVersion) {
        for (String name : targets.names()) {
            Slot slot = findSlot(targets.kind(), name, formatVersion);
            slot.writes().set(slot.index(), Math.max(slot.getWriteNumber(), writeNumber));
        }
    }

    private Targets listTargets(Command command) {
        return switch (command) {
            case AdminCommand.PutCampaigns put -> new Targets(TargetKind.CAMPAIGN, campaigns.listIds(put));
            case AdminCommand.RegisterNode register ->
                new Targets(TargetKind.NODE, List.of(register.node().name()));
            case AdminCommand.RemoveNode remove -> new Targets(TargetKind.NODE, List.of(remove.name()));
            case AdminCommand.AddToken add ->
                new Targets(TargetKind.TOKEN, List.of(add.token().name()));
            case AdminCommand.MergeTokens merge ->
                new Targets(
                        TargetKind.TOKEN,
                        tokens.get().entries().stream()
                                .filter(token ->
                                        merge.changes().revokedDigests().contains(token.digest()))
                                .map(TokenTable.Entry::name)
                                .toList());
            case AdminCommand.WriteOffLease writeOff ->
                new Targets(TargetKind.LEASE, List.of("lease " + writeOff.leaseId()));
            case AdminCommand.ConfirmLog confirm ->
                new Targets(TargetKind.LEASE, List.of("lease " + confirm.leaseId()));
            case RetiredCommand.RecordWrite write -> new Targets(write.kind(), write.names());
            default -> Targets.DEFAULT;
        };
    }

    private Slot findSlot(TargetKind kind, String name, int formatVersion) {
        int campaignIndex = kind == TargetKind.CAMPAIGN ? campaigns.findIndex(name) : -1;
        if (campaignIndex >= 0) {
            return new Slot(lastWrites, lastCommits, campaignIndex + 1);
        }
        return formatVersion >= 3
                ? new Slot(
                        lastWritesByHash,
                        lastCommitsByHash,
                        kind.ordinal() * HASH_COUNT + Math.floorMod(name.hashCode(), HASH_COUNT))
                : new Slot(lastWrites, lastCommits, SHARED_TARGET);
    }
}
