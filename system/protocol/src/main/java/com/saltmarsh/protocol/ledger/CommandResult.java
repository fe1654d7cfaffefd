package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.StandingCredits;
import java.util.List;

/** What applying a {@link Command} did. Every replica computes the same result. */
public sealed interface CommandResult {
    /** Why a command had no effect. */
    enum Reason {
        NOT_FOUND,
        WRONG_STATE,
        VERSION_MISMATCH,
        SUPERSEDED,
        DEFINITION_CHANGED,
        BUDGET_BELOW_SPEND,
        IMPORT_INCOMPLETE,
        LOG_NOT_TRUSTED,
        INVALID_REPORT
    }

    /** The command took effect. */
    record Applied() implements CommandResult {}

    /** The command had no effect, except that a pause of an absent campaign is a {@linkplain TouchTable touch}. */
    record Refused(Reason reason, String detail) implements CommandResult {}

    /** A lease or stream was created. */
    record Opened(long id) implements CommandResult {}

    /** A lease was written off, which added {@code chargedMicros} to the spend of all campaigns. */
    record WrittenOff(long chargedMicros) implements CommandResult {}

    /** The refills that a report obtained. */
    record Refilled(Amounts refills, StandingCredits credits) implements CommandResult {}

    /** The on-demand grants that were accepted. */
    record Granted(List<Grant> grants) implements CommandResult {}

    /**
     * One audit entry for each campaign that changed, and the state that each change of the command left.
     *
     * @param lastTouchNumber the latest {@link WriteVersion#touchNumber} of any campaign after the command
     */
    record CampaignsPut(List<AuditEntry> changes, List<CampaignState> states, long lastTouchNumber)
            implements CommandResult {}
}
