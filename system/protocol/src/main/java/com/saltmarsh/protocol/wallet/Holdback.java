package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.CellLease;
import java.util.ArrayList;
import java.util.List;

/**
 * The money that leases may have got as grants that the ledger lacks. After an election every lease has a holdback, and most
 * have the same, so a refill reads one lease of each group. It is valid until the next entry is applied.
 */
final class Holdback {
    static final Holdback NONE = new Holdback(List.of());

    private static final class Group {
        final CellLease lease;
        int leaseCount = 1;

        Group(CellLease lease) {
            this.lease = lease;
        }
    }

    private final List<Group> groups = new ArrayList<>();

    Holdback(List<CellLease> leases) {
        leases.forEach(this::addLease);
    }

    private void addLease(CellLease lease) {
        if (lease.isOpen()) {
            for (Group group : groups) {
                if (group.lease.hasSameOverdraftLimits(lease)) {
                    group.leaseCount++;
                    return;
                }
            }
        }
        groups.add(new Group(lease));
    }

    long sumMicros(int campaignIndex, Accounts accounts) {
        long totalMicros = 0;
        long limitMicros = 0;
        for (int index = 0; index < groups.size(); index++) {
            Group group = groups.get(index);
            long micros = group.lease.getOverdraftLimitMicros(campaignIndex, accounts);
            totalMicros = Math.addExact(totalMicros, Math.multiplyExact(micros, group.leaseCount));
            limitMicros = Math.max(limitMicros, group.lease.getLostGrantLimitMicros(campaignIndex, accounts));
        }
        return Math.min(totalMicros, limitMicros);
    }
}
