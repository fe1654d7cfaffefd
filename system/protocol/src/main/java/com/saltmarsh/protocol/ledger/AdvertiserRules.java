package com.saltmarsh.protocol.ledger;

import com.saltmarsh.campaign.CampaignCodec;
import com.saltmarsh.protocol.ledger.DailySpend.FormerAdvertiser;
import com.saltmarsh.protocol.model.AdvertiserCutoff;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.wire.WireFormatException;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Keeps the advertisers that campaign edits replace, so that spend stays with the advertiser that had the campaign. */
final class AdvertiserRules {
    /** The cutoff of an edit during a restore, which follows all the spend that the restore will find. */
    private static final AdvertiserCutoff END_OF_RESTORE = new AdvertiserCutoff(Long.MAX_VALUE, Long.MAX_VALUE, 0);

    private static final AdvertiserCutoff NO_CUTOFF = new AdvertiserCutoff(0, 0, 0);
    private static final long VERSION_3_MAX_REPORT_AGE_MILLIS = 60_000;

    private List<FormerAdvertiser> formerAdvertisers;

    AdvertiserRules(List<FormerAdvertiser> formerAdvertisers) {
        this.formerAdvertisers = formerAdvertisers;
    }

    List<FormerAdvertiser> getFormerAdvertisers() {
        return formerAdvertisers;
    }

    /** Keeps the advertisers that the audit entries of {@code ledger} after {@code afterVersion}, which one command has added, replace. */
    void recordChanges(Ledger ledger, long afterVersion, int formatVersion) {
        AuditLog auditLog = ledger.getCampaigns().getAuditLog();
        List<AuditEntry> entries = LongStream.rangeClosed(afterVersion + 1, auditLog.getLastVersion())
                .mapToObj(auditLog::getEntry)
                .filter(entry -> entry.definitions().size() >= 2
                        && replacesAdvertiser(
                                entry.definitions().getFirst(),
                                entry.definitions().getLast()))
                .toList();
        if (entries.isEmpty()) {
            return;
        }
        AdvertiserCutoff cutoff =
                formatVersion >= 4 ? createCutoff(ledger, entries.getFirst().timeMillis()) : NO_CUTOFF;
        Stream<FormerAdvertiser> changes = entries.stream()
                .map(entry -> new FormerAdvertiser(
                        entry.campaignIndex(),
                        formatVersion >= 4 ? 0 : computeVersion3Day(ledger, entry.timeMillis()),
                        decodeAdvertiserId(entry.definitions().getFirst()),
                        cutoff));
        formerAdvertisers = Stream.concat(formerAdvertisers.stream(), changes).toList();
    }

    private AdvertiserCutoff createCutoff(Ledger ledger, long writeMillis) {
        if (ledger.getPendingRestore().isPending()) {
            return END_OF_RESTORE;
        }
        long lastId = ledger.getLeaseTable().getLastId();
        long firstOpenId = ledger.getLeaseTable().getLeases().stream()
                .filter(CellLease::isOpen)
                .mapToLong(CellLease::getId)
                .reduce(lastId + 1, Math::min);
        // The write's time is more recent than the committed one. The upper limit excludes a time from before a
        // correction.
        long ledgerMillis = ledger.getTimeMillis();
        long changeMillis = ledger.getTime().isKnown()
                ? Math.clamp(writeMillis, ledgerMillis, ledgerMillis + SpendReport.MAX_AGE_MILLIS)
                : writeMillis;
        // Within a stream, no cutoff may precede an earlier one.
        long endMillis = formerAdvertisers.stream()
                .map(FormerAdvertiser::cutoff)
                .filter(earlier -> earlier.lastId() >= firstOpenId)
                .mapToLong(AdvertiserCutoff::endMillis)
                .reduce(changeMillis + 1, Math::max);
        return new AdvertiserCutoff(firstOpenId, lastId, endMillis);
    }

    /** Replaces the former advertisers of each campaign that {@code restored} names. */
    void replaceFormerAdvertisers(List<FormerAdvertiser> restored) {
        Set<Integer> indexes =
                restored.stream().map(FormerAdvertiser::campaignIndex).collect(Collectors.toSet());
        formerAdvertisers = Stream.concat(
                        formerAdvertisers.stream().filter(former -> !indexes.contains(former.campaignIndex())),
                        restored.stream())
                .toList();
    }

    /** Returns the entry for the advertiser of {@code recorded}, whom an edit during the pending restore has replaced. */
    static FormerAdvertiser createReplacedAdvertiser(int campaignIndex, CampaignDefinition recorded) {
        return new FormerAdvertiser(campaignIndex, 0, decodeAdvertiserId(recorded), END_OF_RESTORE);
    }

    /** {@code lastId} is above every id that was issued before the restore. */
    void finishRestore(long lastId) {
        var cutoff = new AdvertiserCutoff(lastId + 1, lastId, 0);
        formerAdvertisers = formerAdvertisers.stream()
                .map(former -> former.cutoff().equals(END_OF_RESTORE)
                        ? new FormerAdvertiser(former.campaignIndex(), 0, former.advertiserId(), cutoff)
                        : former)
                .toList();
    }

    /** Replays an entry of format version 3, which gave the whole day of a change to the new advertiser. */
    private static long computeVersion3Day(Ledger ledger, long writeMillis) {
        OptionalLong reportedMillis = ledger.getLeaseTable().getLeases().stream()
                .filter(CellLease::isOpen)
                .mapToLong(lease -> lease.progress.asOfMillis())
                .max();
        long leaderEpochDay = ledger.getLeaderEpochDay();
        if (reportedMillis.isEmpty() && leaderEpochDay > 0) {
            return Math.clamp(DailyRow.toEpochDay(writeMillis), leaderEpochDay, leaderEpochDay + 1);
        }
        long leaderMillis = reportedMillis.orElse(writeMillis);
        return DailyRow.toEpochDay(
                Math.clamp(writeMillis, leaderMillis, leaderMillis + VERSION_3_MAX_REPORT_AGE_MILLIS));
    }

    private static boolean replacesAdvertiser(CampaignDefinition previous, CampaignDefinition next) {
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
