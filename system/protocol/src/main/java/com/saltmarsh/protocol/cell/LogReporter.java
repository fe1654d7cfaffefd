package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.protocol.message.CellMessage.LogRequest;
import java.util.HashMap;
import java.util.Map;

/** Sends the logs of a gateway's earlier leases to the wallet, one requested part at a time. */
final class LogReporter {
    private final ReceiptLog receiptLog;
    private final WalletLink link;
    /** The whole reports whose last part is not sent yet, by lease id. */
    private final Map<Long, LogReport> reports = new HashMap<>();

    LogReporter(ReceiptLog receiptLog, WalletLink link) {
        this.receiptLog = receiptLog;
        this.link = link;
    }

    void onRequest(LogRequest request) {
        LogReport report = reports.get(request.leaseId());
        if (report == null || request.firstIndex() == 0) {
            receiptLog.readLog(request);
        } else {
            sendPart(report, request.firstIndex());
        }
    }

    void sendPart(LogReport report, int firstIndex) {
        LogReport message = report.createPart(firstIndex);
        if (message.part().isLast()) {
            reports.remove(report.leaseId());
        } else {
            reports.put(report.leaseId(), report);
        }
        link.send(message);
    }
}
