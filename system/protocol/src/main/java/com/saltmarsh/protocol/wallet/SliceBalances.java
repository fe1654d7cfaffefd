package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.LeaseTable;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.SparseTotals;
import com.saltmarsh.protocol.model.StandingCredits;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Upper bounds on the unspent slices of open leases, for sizing only. They are the ledger's holdings without on-demand
 * grants, corrected by the balances that cells state: unreported spend can exceed a small campaign's whole cap, and a request
 * must not wait for its recall. See journal/standing-slices.md.
 */
final class SliceBalances {
    /** The balances of one lease. */
    final class CellBalances {
        private final CellLease lease;

        /** The stated balances plus their refills, until the ledger's slices have fallen to them. */
        private final Int2LongOpenHashMap statedBalances = new Int2LongOpenHashMap();

        /** What the stated balances add to the ledger's slices. */
        private final SparseTotals corrections = new SparseTotals();

        private CellBalances(CellLease lease) {
            this.lease = lease;
        }

        long getMicros(int campaignIndex) {
            return lease.getSliceMicros(campaignIndex) + corrections.get(campaignIndex);
        }

        void setMicros(int campaignIndex, long micros) {
            statedBalances.put(campaignIndex, micros);
            setCorrection(campaignIndex, micros - lease.getSliceMicros(campaignIndex));
        }

        /** The ledger's slices now include the spend, returns, refills and {@code credits} of {@code report}. */
        void onReportCommitted(CellReport report, StandingCredits credits) {
            if (statedBalances.isEmpty()) {
                return;
            }
            // A credit raises the cell's balance, so what the cell stated before it is no upper bound.
            credits.forEachRenewal(
                    report.listSliceSpend(),
                    (campaignIndex, _) -> statedBalances.replace(campaignIndex, Long.MAX_VALUE));
            statedBalances.int2LongEntrySet().removeIf(stated -> {
                int campaignIndex = stated.getIntKey();
                boolean isAdopted =
                        campaignIndex >= credits.firstAdoptedIndex() && campaignIndex < lease.getAdoptedCount();
                long micros = isAdopted ? 0 : Math.min(0, stated.getLongValue() - lease.getSliceMicros(campaignIndex));
                setCorrection(campaignIndex, micros);
                return micros == 0;
            });
        }

        private void setCorrection(int campaignIndex, long micros) {
            long deltaMicros = micros - corrections.get(campaignIndex);
            corrections.add(campaignIndex, deltaMicros);
            correctionTotals.add(campaignIndex, deltaMicros);
        }
    }

    private final Accounts accounts;
    private final LeaseTable leases;
    private final IdentityHashMap<CellLease, CellBalances> byLease = new IdentityHashMap<>();
    private final SparseTotals correctionTotals = new SparseTotals();
    private List<CellLease> fencedLeases = List.of();

    SliceBalances(Ledger ledger) {
        accounts = ledger.getCampaigns().getAccounts();
        leases = ledger.getLeaseTable();
        removeEndedLeases();
    }

    long getTotalMicros(int campaignIndex) {
        long micros = accounts.get(campaignIndex, Field.LEASED)
                - leases.getGrantedMicros(campaignIndex)
                + correctionTotals.get(campaignIndex);
        for (int index = 0; index < fencedLeases.size(); index++) {
            CellLease lease = fencedLeases.get(index);
            micros -= lease.getState() == LeaseState.FENCED ? lease.getHeldMicros(campaignIndex) : 0;
        }
        return Math.max(0, micros);
    }

    /** Frees the share of the cap that fenced and closed leases had. */
    void removeEndedLeases() {
        fencedLeases = leases.getLeases().stream()
                .filter(lease -> lease.getState() == LeaseState.FENCED)
                .toList();
        byLease.forEach((lease, balances) -> {
            if (!lease.isOpen()) {
                correctionTotals.subtractAll(balances.corrections);
            }
        });
        byLease.keySet().removeIf(lease -> !lease.isOpen());
    }

    CellBalances getBalances(CellLease lease) {
        return byLease.computeIfAbsent(lease, CellBalances::new);
    }
}
