package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LongColumn;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Maintains each lease's {@link CellLease#lostGrantLimits}. Its own fields are caches, which no snapshot needs. */
final class LostGrantLimiter {
    private static final long NO_TERM = -1;

    private record Limits(long grantTerm, LongColumn column) {}

    private final Accounts accounts;
    private final List<CellLease> limitedLeases = new ArrayList<>();

    /** Leases of one grant term that get their limits together share a column, which this list has once. */
    private final List<Limits> distinctLimits = new ArrayList<>();
    /** Every lease with grants of another term is in {@link #limitedLeases}. */
    private long checkedTerm = NO_TERM;

    LostGrantLimiter(Accounts accounts) {
        this.accounts = accounts;
    }

    /** Precedes each entry of {@code term}. Gives limits to the leases whose grant term has ended. */
    void startEntry(long term, Collection<CellLease> leases, int campaignCount) {
        if (term == checkedTerm && !limitedLeases.removeIf(lease -> lease.state == LeaseState.CLOSED)) {
            return;
        }
        checkedTerm = term;
        limitedLeases.clear();
        distinctLimits.clear();
        Map<Long, LongColumn> newColumnsByTerm = new HashMap<>();
        for (CellLease lease : leases) {
            if (lease.lostGrantLimits == null && lease.grantTerm != 0 && lease.grantTerm != term) {
                lease.lostGrantLimits =
                        newColumnsByTerm.computeIfAbsent(getSharedTerm(lease), _ -> copyAvailableMicros(campaignCount));
            }
            if (lease.lostGrantLimits != null) {
                limitedLeases.add(lease);
                var limits = new Limits(getSharedTerm(lease), lease.lostGrantLimits);
                if (!distinctLimits.contains(limits)) {
                    distinctLimits.add(limits);
                }
            }
        }
    }

    /** Another lease's overdraft must not lower the limits of a delegated lease, which can be from an earlier time. */
    private static long getSharedTerm(CellLease lease) {
        return lease.isDelegated ? NO_TERM : lease.grantTerm;
    }

    /** Follows the fence of a delegated lease, after which the leader adds nothing to its follower's share. */
    void startLimits(CellLease lease, int campaignCount) {
        if (lease.lostGrantLimits == null) {
            lease.lostGrantLimits = copyAvailableMicros(campaignCount);
            limitedLeases.add(lease);
            distinctLimits.add(new Limits(NO_TERM, lease.lostGrantLimits));
        }
    }

    private LongColumn copyAvailableMicros(int campaignCount) {
        var column = new LongColumn();
        for (int campaignIndex = 0; campaignIndex < campaignCount; campaignIndex++) {
            column.set(campaignIndex, accounts.getAvailableMicros(campaignIndex));
        }
        return column;
    }

    /** If {@code grantTerm} is new, the ledger must have every grant of the lease's previous term. */
    void setGrantTerm(CellLease lease, long grantTerm) {
        if (lease.grantTerm != grantTerm) {
            lease.grantTerm = grantTerm;
            lease.isDelegated = false;
            lease.lostGrantLimits = null;
            limitedLeases.remove(lease);
            checkedTerm = NO_TERM; // A resent report can name a term that has ended.
        }
    }

    /** Follows each payment from the campaign's available money to a lease, a pool or a budget decrease. */
    void lowerLimits(int campaignIndex) {
        for (int index = 0; index < distinctLimits.size(); index++) {
            LongColumn limits = distinctLimits.get(index).column();
            long availableMicros = accounts.getAvailableMicros(campaignIndex);
            if (availableMicros < limits.get(campaignIndex)) {
                limits.set(campaignIndex, availableMicros);
            }
        }
    }

    /** Precedes the payment of {@code micros} for lost grants of {@code grantTerm}, whose leases share one limit. */
    void deductOverdraft(long grantTerm, int campaignIndex, long micros) {
        for (Limits termLimits : distinctLimits) {
            if (termLimits.grantTerm() == grantTerm) {
                LongColumn limits = termLimits.column();
                limits.set(campaignIndex, Math.max(0, limits.get(campaignIndex) - micros));
            }
        }
    }
}
