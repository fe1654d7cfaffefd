package com.saltmarsh.admin;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.receipt.finance.LateReceiptFinder;
import com.saltmarsh.receipt.finance.ScanContext;
import com.saltmarsh.receipt.replication.StoreClients;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits what the reachable copies of settled leases' logs add to their presumed spend. Thread-safe. */
final class LateReceiptRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(LateReceiptRecorder.class);
    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final int MAX_BATCH_TEXT_LENGTH = 256 << 10;
    private static final int RECEIPT_LENGTH_WITHOUT_IDS = 32;

    private final LateReceiptFinder finder = new LateReceiptFinder();
    private final LedgerClient ledgerClient;

    LateReceiptRecorder(LedgerClient ledgerClient) {
        this.ledgerClient = ledgerClient;
    }

    /** Runs {@link #recordReceipts} while {@code isLeader} holds, until the process exits. */
    void runPeriodically(BooleanSupplier isLeader, StoreClients clients) {
        boolean isFailing = false;
        while (true) {
            LockSupport.parkNanos(INTERVAL.toNanos());
            try {
                if (isLeader.getAsBoolean()) {
                    recordReceipts(new ScanContext(clients, _ -> {}));
                }
                isFailing = false;
            } catch (IOException | RuntimeException exception) {
                if (!isFailing) {
                    LOG.warn("Confirming presumed bids failed, and will be repeated: {}", exception.toString());
                }
                isFailing = true;
            }
        }
    }

    /** Needs no read barrier, because the ledger selects the new receipts again at the commit. */
    void recordReceipts(ScanContext context) throws IOException {
        // A query snapshot makes the ledger's thread copy all accounts.
        if (ledgerClient.readLocalLedger(current ->
                current.getLateReceiptRules().listUnconfirmedStreams().isEmpty())) {
            return;
        }
        var ledger = new Ledger(ledgerClient.readLocalLedger(LedgerView::captureQuerySnapshot));
        // The end of a restore commits the late receipts, together with the settlements that they depend on.
        if (ledger.getPendingRestore().isPending()) {
            return;
        }
        List<RecoveredReceipt> lateReceipts = finder.findReceipts(ledger, context);
        if (!lateReceipts.isEmpty()) {
            commitReceipts(ledgerClient, lateReceipts);
            LOG.info("Recorded receipt_count={} from the logs of settled leases", lateReceipts.size());
        }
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
