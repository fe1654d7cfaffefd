package com.saltmarsh.admin;

import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerView;

/** Copies the ledger for a scan of receipts, together with the closed streams that have left it. */
final class CompleteLedgerReader {
    private final LedgerClient ledgerClient;

    CompleteLedgerReader(LedgerClient ledgerClient) {
        this.ledgerClient = ledgerClient;
    }

    LedgerView copyLedger() {
        Ledger ledger = ledgerClient.copyLedger();
        if (ledger.getPendingRestore().isPending()) {
            throw new HttpProblem(
                    409, "the ledger lacks the bids since its backup; run `saltmarsh wallet finish-restore`");
        }
        return ledgerClient.getHistory().addArchivedStreams(ledger);
    }
}
