package com.saltmarsh.admin;

import static com.saltmarsh.security.Scope.ADMIN;
import static com.saltmarsh.security.Scope.READ_ONLY;

import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.receipt.replication.StoreClients;
import java.util.function.Supplier;

/** The HTTP API of receipts and ledger backups, which every wallet replica serves. */
public final class ReceiptApi {
    private final ReceiptEndpoints receipts;
    private final BackupEndpoints backups;

    public ReceiptApi(WalletAccess wallet, Clock clock, Supplier<StoreClients> clientFactory) {
        var ledgerClient = new LedgerClient(wallet);
        var scans = new ReceiptScans(clientFactory);
        receipts = new ReceiptEndpoints(ledgerClient, scans, clock);
        backups = new BackupEndpoints(ledgerClient, scans, clock);
    }

    public void addRoutes(Router router) {
        router.addRoute(
                        "GET",
                        "/v1/receipts{?from,to,campaign_id,format,allow_incomplete}",
                        READ_ONLY,
                        receipts::exportReceipts)
                .addRoute("GET", "/v1/receipts:status", READ_ONLY, receipts::getReplicationStatus)
                .addRoute("GET", "/v1/receipts:reconcile{?progress}", READ_ONLY, receipts::reconcileReceipts)
                .addRoute(
                        "POST",
                        "/v1/receipts:prune{?before,dry_run,allow_incomplete,progress}",
                        ADMIN,
                        receipts::pruneReceipts)
                .addRoute("GET", "/v1/wallet:backup", ADMIN, backups::getBackup)
                .addRoute(
                        "POST",
                        "/v1/wallet:finish-restore{?dry_run,allow_incomplete,progress}",
                        ADMIN,
                        backups::finishRestore);
    }
}
