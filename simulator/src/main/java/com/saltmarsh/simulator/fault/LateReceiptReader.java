package com.saltmarsh.simulator.fault;

import com.saltmarsh.protocol.ledger.AdminCommand.RecordLateReceipts;
import com.saltmarsh.protocol.ledger.ClosedStream;
import com.saltmarsh.protocol.ledger.LateReceiptRules;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.simulator.cluster.LogFile;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Models the leader's task that confirms presumed bids from the copies of a log. The production task reads real files, so
 * only the ledger's rules run here. Each copy is proposed separately, and proposals are delayed and duplicated.
 */
final class LateReceiptReader {
    static final Duration INTERVAL = Duration.ofSeconds(2);

    private final SimulatedCluster cluster;
    private final AdminCaller caller;

    LateReceiptReader(SimulatedCluster cluster, AdminCaller caller) {
        this.cluster = cluster;
        this.caller = caller;
    }

    void proposeReceipts() {
        LateReceiptRules rules = cluster.getLedger().getLateReceiptRules();
        for (ClosedStream stream : rules.listUnconfirmedStreams()) {
            streamRunningNodes()
                    .map(node -> node.getDisk().getLog(stream.leaseId()).listRecordsAfter(stream.replayPosition()))
                    .map(entries -> rules.selectNewReceipts(entries.stream()
                            .filter(entry -> entry.receipt().streamId() == stream.streamId())
                            .flatMap(LateReceiptReader::toReceipt)
                            .toList()))
                    .filter(receipts -> !receipts.isEmpty())
                    .forEach(receipts -> caller.proposeCommand(new RecordLateReceipts(receipts)));
        }
    }

    /** Returns each bid that the log on a running node shows as sent, whatever the ledger knows of it. */
    List<Receipt> listSentBids() {
        return streamRunningNodes()
                .flatMap(node -> node.getDisk().captureImage().logs().values().stream())
                .flatMap(log -> log.listRecordsAfter(0).stream())
                .filter(entry -> entry.type() == LogFile.EntryType.SENT)
                .map(LogFile.Entry::receipt)
                .toList();
    }

    private Stream<SimulatedNode> streamRunningNodes() {
        return cluster.listNodes().stream().filter(SimulatedNode::isUp);
    }

    private static Stream<RecoveredReceipt> toReceipt(LogFile.Entry entry) {
        return entry.type() == LogFile.EntryType.SENT
                ? Stream.of(new RecoveredReceipt(RecoveredReceipt.Kind.CONFIRMED, entry.receipt()))
                : Stream.empty();
    }
}
