package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.PrunedReceipts;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.receipt.storage.ReceiptFilter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The comparison of one state of the ledger with its receipts, campaign by campaign.
 *
 * @param receiptMicros the sum of the {@code receiptCount} receipts that are not pruned
 */
public record Reconciliation(
        int campaignCount,
        long receiptCount,
        long spentMicros,
        long receiptMicros,
        long prunedMicros,
        List<Mismatch> mismatches,
        List<Extent> missingExtents,
        List<WriteOff> writeOffs) {
    /** A written-off lease. No receipt shows whether it spent {@code unattributedMicros}. */
    public record WriteOff(long leaseId, long unattributedMicros) {}

    /** A campaign whose receipts, pruned ones included, differ from the ledger. */
    public record Mismatch(
            String campaignId,
            long ledgerConfirmedMicros,
            long receiptConfirmedMicros,
            long ledgerPresumedMicros,
            long receiptPresumedMicros) {}

    /** Reads every receipt. {@code ledger} must be a private copy. */
    public static Reconciliation reconcileReceipts(LedgerView ledger, ScanContext context) throws IOException {
        return reconcileReceipts(ledger, new ChargedReceipts(ledger, context));
    }

    static Reconciliation reconcileReceipts(LedgerView ledger, ChargedReceipts receipts) throws IOException {
        var totals = new ReceiptTotals();
        receipts.sumReceipts(
                ReceiptFilter.ALL, _ -> Long.MAX_VALUE, totals::addReceipt, (summary, _) -> totals.addSummary(summary));
        return compareTotals(ledger, totals, receipts.listMissingExtents());
    }

    static Reconciliation compareTotals(LedgerView ledger, ReceiptTotals totals, List<Extent> missingExtents) {
        CampaignTable campaigns = ledger.getCampaigns();
        PrunedReceipts pruned = ledger.getPrunedReceipts();
        List<Mismatch> mismatches = new ArrayList<>();
        long spentMicros = 0;
        long receiptMicros = 0;
        long prunedMicros = 0;
        for (int index = 0; index < campaigns.size(); index++) {
            long ledgerPresumedMicros = campaigns.getAccounts().get(index, Field.PRESUMED);
            long ledgerConfirmedMicros = campaigns.getAccounts().get(index, Field.SPENT) - ledgerPresumedMicros;
            long confirmedMicros =
                    totals.confirmedMicros.get(index) + pruned.confirmedMicros().get(index);
            long presumedMicros =
                    totals.presumedMicros.get(index) + pruned.presumedMicros().get(index);
            if (confirmedMicros != ledgerConfirmedMicros || presumedMicros != ledgerPresumedMicros) {
                mismatches.add(new Mismatch(
                        campaigns.getDefinition(index).id(),
                        ledgerConfirmedMicros,
                        confirmedMicros,
                        ledgerPresumedMicros,
                        presumedMicros));
            }
            spentMicros = Math.addExact(spentMicros, ledgerConfirmedMicros + ledgerPresumedMicros);
            receiptMicros =
                    Math.addExact(receiptMicros, totals.confirmedMicros.get(index) + totals.presumedMicros.get(index));
            prunedMicros = Math.addExact(
                    prunedMicros,
                    pruned.confirmedMicros().get(index)
                            + pruned.presumedMicros().get(index));
        }
        return new Reconciliation(
                campaigns.getCatalog().getCampaignCount(),
                totals.receiptCount,
                spentMicros,
                receiptMicros,
                prunedMicros,
                mismatches,
                missingExtents,
                listWriteOffs(ledger));
    }

    private static List<WriteOff> listWriteOffs(LedgerView ledger) {
        return sumWriteOffs(ledger, Long.MAX_VALUE).stream()
                .filter(total -> total.micros() > 0)
                .map(total -> new WriteOff(total.leaseId(), total.micros()))
                .toList();
    }

    /** Sums each written-off lease's adjustments that are pruned, or older than {@code beforeMillis}. */
    static List<PrunedReceipts.WriteOffTotal> sumWriteOffs(LedgerView ledger, long beforeMillis) {
        Map<Long, Long> microsByLease = new TreeMap<>();
        ledger.getPrunedReceipts().writeOffs().forEach(total -> microsByLease.put(total.leaseId(), total.micros()));
        ledger.getLateReceiptRules().listAdjustments().stream()
                .filter(adjustment -> adjustment.timeMillis() < beforeMillis)
                .forEach(adjustment ->
                        microsByLease.merge(adjustment.streamId(), adjustment.priceMicros(), Math::addExact));
        return microsByLease.entrySet().stream()
                .map(entry -> new PrunedReceipts.WriteOffTotal(entry.getKey(), entry.getValue()))
                .toList();
    }

    public boolean isReconciled() {
        return mismatches.isEmpty() && missingExtents.isEmpty();
    }
}
