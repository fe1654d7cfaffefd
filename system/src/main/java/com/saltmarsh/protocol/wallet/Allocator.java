package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.SlicePolicy;
import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LeaseTable;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LongColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Computes how much of a campaign the leader may promise, counting the promises that are not committed yet. */
final class Allocator {
    private final CampaignTable campaigns;
    private final Accounts accounts;
    private final LeaseTable leases;
    private final CommandPipeline pipeline;
    private final Clock clock;
    private final LongColumn reservations = new LongColumn();
    /** Leases that may hold grants of an earlier leader which are not in the ledger. */
    private final List<CellLease> unswitchedLeases;

    Allocator(Ledger ledger, CommandPipeline pipeline, Clock clock) {
        this.campaigns = ledger.getCampaigns();
        this.accounts = campaigns.getAccounts();
        this.leases = ledger.getLeaseTable();
        this.pipeline = pipeline;
        this.clock = clock;
        this.unswitchedLeases = new ArrayList<>(leases.getLeases());
    }

    /** Returns the committed money that is neither promised nor held back for lost grants. */
    long getUnreservedMicros(int campaignIndex) {
        unswitchedLeases.removeIf(lease -> lease.getState() == LeaseState.CLOSED
                || lease.getGrantTerm() == 0
                || lease.getGrantTerm() == pipeline.getTerm());
        long holdbackMicros =
                Math.multiplyExact(accounts.getUncommittedLimitMicros(campaignIndex), unswitchedLeases.size());
        return Math.max(
                0, accounts.getAvailableMicros(campaignIndex) - reservations.get(campaignIndex) - holdbackMicros);
    }

    long getGrantableMicros(int campaignIndex) {
        return Math.max(0, getUnreservedMicros(campaignIndex) - accounts.getPendingDecreaseMicros(campaignIndex));
    }

    boolean isExhausted(int campaignIndex) {
        return getUnpromisedMicros(campaignIndex)
                < campaigns.getDefinition(campaignIndex).bidPriceMicros();
    }

    /** Returns the most that all cells, which hold {@code sliceMicros}, may hold; 0 for a paused or ended campaign. */
    long getCapMicros(int campaignIndex, long sliceMicros) {
        CampaignDefinition definition = campaigns.getDefinition(campaignIndex);
        if (definition.isPaused() || clock.getEpochMillis() > definition.activeUntilMillis()) {
            return 0;
        }
        return SlicePolicy.computeCap(
                accounts.get(campaignIndex, Field.REQUESTED_BUDGET),
                getUnpromisedMicros(campaignIndex) + sliceMicros,
                definition.maxPriceMicros());
    }

    /** The holdback does not count, so that an election recalls no slice. */
    private long getUnpromisedMicros(int campaignIndex) {
        return accounts.getAvailableMicros(campaignIndex)
                - reservations.get(campaignIndex)
                - accounts.getPendingDecreaseMicros(campaignIndex);
    }

    /** Promises {@code micros}, and adds it to the amounts that {@link #appendReserved} later takes. */
    void reserveMoney(Amounts reserved, int campaignIndex, long micros) {
        reserved.add(campaignIndex, micros);
        reservations.add(campaignIndex, micros);
    }

    /** Appends the command that takes the {@code reserved} money, and ends the reservation when it is applied. */
    void appendReserved(LeaderCommand command, Amounts reserved, Consumer<CommandResult> continuation) {
        pipeline.appendCommand(command, result -> {
            reserved.forEach((campaignIndex, micros) -> reservations.add(campaignIndex, -micros));
            continuation.accept(result);
        });
    }
}
