package com.saltmarsh.admin;

import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.receipt.finance.LateReceiptFinder;
import com.saltmarsh.receipt.finance.ScanContext;
import java.io.IOException;
import java.util.List;

/** Copies the ledger for a scan of receipts, after committing the receipts of written-off leases that it lacks. */
final class CompleteLedgerReader {
    private static final int MAX_BATCH_TEXT_LENGTH = 256 << 10;
    private static final int RECEIPT_LENGTH_WITHOUT_IDS = 32;

    private final LateReceiptFinder lateReceiptFinder = new LateReceiptFinder();
    private final LedgerClient ledgerClient;

    CompleteLedgerReader(LedgerClient ledgerClient) {
        this.ledgerClient = ledgerClient;
    }

    Ledger copyLedger(ScanContext context) throws IOException {
        return ledgerClient.getHistory().addArchivedStreams(commitLateReceipts(context));
    }

    private Ledger commitLateReceipts(ScanContext context) throws IOException {
        Ledger ledger = ledgerClient.copyLedger();
        if (ledger.getPendingRestore().isPending()) {
            throw new HttpProblem(
                    409, "the ledger lacks the bids since its backup; run `saltmarsh wallet finish-restore`");
        }
        List<RecoveredReceipt> lateReceipts = lateReceiptFinder.findReceipts(ledger, context);
        if (lateReceipts.isEmpty()) {
            return ledger;
        }
        commitReceipts(ledgerClient, lateReceipts);
        return ledgerClient.copyLedger();
    }

    static void commitReceipts(LedgerClient ledgerClient, List<RecoveredReceipt> lateReceipts) {
        int fromIndex = 0;
        int length = 0;
        for (int toIndex = 1; toIndex <= lateReceipts.size(); toIndex++) {
            Receipt receipt = lateReceipts.get(toIndex - 1).receipt();
            length += RECEIPT_LENGTH_WITHOUT_IDS
                    + receipt.requestId().length()
                    + receipt.impressionId().length();
            if (length >= MAX_BATCH_TEXT_LENGTH || toIndex == lateReceipts.size()) {
                LedgerClient.awaitProposal(ledgerClient.startProposal(
                        new AdminCommand.RecordLateReceipts(lateReceipts.subList(fromIndex, toIndex))));
                fromIndex = toIndex;
                length = 0;
            }
        }
    }
}
