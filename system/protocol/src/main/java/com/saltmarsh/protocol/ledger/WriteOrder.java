package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.CommandResult.Reason;
import com.saltmarsh.protocol.ledger.CommandResult.Refused;
import com.saltmarsh.protocol.model.LongColumn;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Numbers the admin writes, and refuses one whose target was written after the proposer's read. A delayed or duplicated
 * write therefore never overwrites a later one.
 *
 * <p>Each existing campaign is one target, and everything else shares one. A write counts even if it changes nothing or
 * is refused for another reason, because its caller relies on that reply too.
 */
public final class WriteOrder {
    private static final int SHARED_TARGET = 0;

    private final CampaignTable campaigns;
    private final LongColumn lastWrites;
    private long writeCount;

    WriteOrder(LedgerSnapshot.Writes snapshot, CampaignTable campaigns) {
        this.campaigns = campaigns;
        this.lastWrites = snapshot.lastWrites().copy();
        this.writeCount = snapshot.writeCount();
    }

    public long getWriteCount() {
        return writeCount;
    }

    /** Returns the number of the last write to a campaign. Writes are numbered from 1. */
    public long getLastWrite(String campaignId) {
        return lastWrites.get(getTarget(campaignId));
    }

    CommandResult applyWrite(AdminCommand.Conditional write, Supplier<CommandResult> action) {
        List<String> campaignIds =
                write.command() instanceof AdminCommand.PutCampaigns put ? campaigns.listIds(put) : List.of();
        if (listTargets(campaignIds).anyMatch(target -> lastWrites.get(target) > write.readWriteCount())) {
            return new Refused(
                    Reason.SUPERSEDED,
                    "a concurrent write followed writeCount=%d, so the change is not in effect; repeat it"
                            .formatted(write.readWriteCount()));
        }
        CommandResult result = action.get();
        if (result instanceof Refused refusal && refusal.reason() == Reason.VERSION_MISMATCH) {
            // Counting these would make the losers of one race supersede each other.
            return result;
        }
        writeCount++;
        // The targets are listed again, because the action may have created campaigns.
        listTargets(campaignIds).forEach(target -> lastWrites.set(target, writeCount));
        return result instanceof CommandResult.CampaignsPut put
                ? new CommandResult.CampaignsPut(put.changes(), writeCount)
                : result;
    }

    LedgerSnapshot.Writes captureSnapshot() {
        return new LedgerSnapshot.Writes(writeCount, lastWrites.copy());
    }

    private IntStream listTargets(List<String> campaignIds) {
        return campaignIds.isEmpty()
                ? IntStream.of(SHARED_TARGET)
                : campaignIds.stream().mapToInt(this::getTarget);
    }

    private int getTarget(String campaignId) {
        int index = campaigns.findIndex(campaignId);
        return index < 0 ? SHARED_TARGET : index + 1;
    }
}
