package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.CommandResult.Applied;
import com.saltmarsh.protocol.ledger.CommandResult.Reason;
import com.saltmarsh.protocol.ledger.CommandResult.Refused;
import com.saltmarsh.protocol.message.CellMessage.CellProgress;
import com.saltmarsh.protocol.model.LedgerTime;
import java.time.Instant;
import java.util.function.Supplier;

/**
 * The committed ledger time, and the times until which leases have reported. No lease's time follows the committed time.
 * None of them decreases, except in a {@link AdminCommand.CorrectTime}.
 */
final class TimeRules {
    private final LeaseTable leases;
    private final CampaignTable campaigns;
    private LedgerTime time;

    TimeRules(LedgerTime time, LeaseTable leases, CampaignTable campaigns) {
        this.campaigns = campaigns;
        this.time = time;
        this.leases = leases;
    }

    LedgerTime getTime() {
        return time;
    }

    /** Returns {@code millis}, or the committed time if that is known and earlier. */
    long limitToCommittedTime(long millis) {
        return time.isKnown() ? Math.min(millis, time.millis()) : millis;
    }

    /** Returns a time that precedes no receipt for which money is promised from now on. Only open leases get money. */
    long getMinNewReceiptMillis() {
        long millis = time.millis();
        for (CellLease lease : leases.getLeases()) {
            if (lease.isOpen()) {
                millis = Math.min(millis, lease.getReceiptsUntilMillis());
            }
        }
        return millis;
    }

    /** Ignores a stamp that the leader appended before it had applied the latest correction. */
    CommandResult advanceTime(LedgerTime stamp) {
        if (stamp.correctionCount() == time.correctionCount() && stamp.millis() > time.millis()) {
            if (!time.isKnown()) {
                leases.getLeases().forEach(lease -> LegacyTimeRules.convertLeaseTimes(lease, stamp.millis()));
            }
            time = stamp;
            campaigns.getAccounts().getSchedules().setTime(stamp.millis());
        }
        return new Applied();
    }

    /** The true time of a lease's last report is unknown, so the lease counts as unreported until its next report. */
    CommandResult correctTime(AdminCommand.CorrectTime command) {
        if (command.expectedCorrectionCount() != time.correctionCount()) {
            return new Refused(
                    Reason.VERSION_MISMATCH,
                    "ledger time has correction_count=%d, not expected_correction_count=%d; check with `saltmarsh wallet time` whether it is still ahead"
                            .formatted(time.correctionCount(), command.expectedCorrectionCount()));
        }
        if (command.timeMillis() <= 0 || command.timeMillis() >= time.millis()) {
            return new Refused(
                    Reason.WRONG_STATE,
                    "a correction must lower ledger_time=%s, but has time=%s"
                            .formatted(
                                    Instant.ofEpochMilli(time.millis()), Instant.ofEpochMilli(command.timeMillis())));
        }
        time = new LedgerTime(time.correctionCount() + 1, command.timeMillis());
        campaigns.correctTime(command.timeMillis());
        for (CellLease lease : leases.getLeases()) {
            lease.progress = lease.progress.withTimes(0, 0);
            lease.minReceiptMillis = command.timeMillis();
        }
        return new Applied();
    }

    /** Runs {@code reportRule}, and adopts the times of {@code reported} unless they precede the latest correction. */
    CommandResult applyReport(CellLease lease, CellProgress reported, Supplier<CommandResult> reportRule) {
        long asOfMillis = lease.progress.asOfMillis();
        long receiptsUntilMillis = lease.getReceiptsUntilMillis();
        CommandResult result = reportRule.get();
        if (reported.correctionCount() == time.correctionCount()) {
            asOfMillis = Math.max(asOfMillis, limitToCommittedTime(reported.asOfMillis()));
            receiptsUntilMillis =
                    Math.max(receiptsUntilMillis, limitToCommittedTime(reported.getReceiptsUntilMillis()));
        }
        lease.progress = lease.progress.withTimes(asOfMillis, receiptsUntilMillis);
        return result;
    }
}
