package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LongColumn;
import java.util.IdentityHashMap;

/**
 * Upper bounds on the unspent slices of open leases, for sizing only. The ledger's holdings are too high for that: they
 * include on-demand grants and unreported spend, which can exceed a small campaign's whole cap.
 */
final class SliceBalances {
    private final IdentityHashMap<CellLease, LongColumn> byLease = new IdentityHashMap<>();
    private final LongColumn totals = new LongColumn();

    /** Starts from the ledger's holdings, until the cells state their balances. */
    SliceBalances(Ledger ledger) {
        CampaignTable campaigns = ledger.getCampaigns();
        for (int campaignIndex = 0; campaignIndex < campaigns.size(); campaignIndex++) {
            totals.set(campaignIndex, campaigns.getAccounts().get(campaignIndex, Field.LEASED));
        }
        for (CellLease lease : ledger.getLeaseTable().getLeases()) {
            if (lease.getState() != LeaseState.IN_DOUBT) {
                byLease.put(lease, lease.copyHoldings());
            }
        }
    }

    long getTotalMicros(int campaignIndex) {
        return totals.get(campaignIndex);
    }

    void setBalance(LongColumn balances, int campaignIndex, long micros) {
        totals.add(campaignIndex, micros - balances.get(campaignIndex));
        balances.set(campaignIndex, micros);
    }

    /** Frees the share of the cap that fenced and closed leases had. */
    void removeEndedLeases() {
        byLease.forEach((lease, balances) -> {
            if (!lease.isOpen()) {
                balances.forEachNonZero((campaignIndex, micros) -> totals.add(campaignIndex, -micros));
            }
        });
        byLease.keySet().removeIf(lease -> !lease.isOpen());
    }

    /** Only {@link #setBalance} may change the result. */
    LongColumn getBalances(CellLease lease) {
        return byLease.computeIfAbsent(lease, _ -> new LongColumn());
    }
}
