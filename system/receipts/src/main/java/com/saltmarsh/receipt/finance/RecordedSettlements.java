package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.ClosedStream;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.PendingRestore;
import com.saltmarsh.protocol.ledger.PrunedReceipts.LogBound;
import com.saltmarsh.protocol.ledger.RetiredExports;
import com.saltmarsh.protocol.model.OfferId;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.receipt.replication.Inventory;
import com.saltmarsh.receipt.storage.ChangeFile;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How the wallet settled the leases of crashed gateways after a backup, as the gateways have recorded it. No log has
 * these charges: they came from bidders, witnesses and write-offs.
 */
public final class RecordedSettlements {
    static final String TABLE_NAME = "settlements";
    /** The command that finishes a restore holds the receipts, and must fit in one Raft entry. */
    private static final int MAX_PART_COUNT = (16 << 20) / ChangeFile.PAGE_BYTES;
    /** Covers the difference between the clocks of the wallet and the gateways. */
    private static final Duration PRUNE_MARGIN = Duration.ofMinutes(1);

    private static final Codec<State> CODEC = Codecs.deriveCodec(State.class).withClusterVersion();

    /**
     * The stored form.
     *
     * @param streams the closed streams that their gateway did not close, or that have one of {@code receipts}
     * @param logEnds for closed leases, a position of the log after which only {@code receipts} has charged bids
     */
    public record State(
            long pruneCount,
            long pruneBeforeMillis,
            List<ClosedStream> streams,
            List<RecoveredReceipt> receipts,
            List<LogBound> logEnds,
            RetiredExports retiredExports,
            long retiredMillis) {
        private static final State EMPTY = new State(0, 0, List.of(), List.of(), List.of(), RetiredExports.EMPTY, 0);
    }

    private final Map<Long, ClosedStream> streamsById = new TreeMap<>();
    private final Map<Long, Long> logEnds;

    private final boolean isUsable;
    private final Set<OfferId> recoveredOffers = new HashSet<>();
    private final List<RecoveredReceipt> newReceipts = new ArrayList<>();
    private final List<RecoveredReceipt> lateReceipts;

    /** The streams that were closed in the backup, and whose bidder has reported since. */
    private final List<ClosedStream> replicatedStreams;

    /** {@code ledger} has a pending restore, and has charged each stream up to its {@code chargedSequences}. */
    RecordedSettlements(LedgerView ledger, Map<Long, Long> chargedSequences, RestoreTable.Copy copy) {
        State state = decodeState(copy);

        PendingRestore restore = ledger.getPendingRestore();
        // A prune removes recovered receipts, so what it leaves would charge too little.
        if (state.pruneCount() != ledger.getPrunedReceipts().pruneCount()
                && state.pruneBeforeMillis() > restore.asOfMillis() - PRUNE_MARGIN.toMillis()) {
            state = State.EMPTY;
        }
        isUsable = !state.streams().isEmpty()
                && state.pruneCount() == ledger.getPrunedReceipts().pruneCount();
        logEnds = LogBound.mapPositions(state.logEnds());
        Set<Long> openLeaseIds = new HashSet<>();
        restore.leases().forEach(lease -> openLeaseIds.add(lease.id()));
        LongPredicate isReplayed = leaseId -> leaseId > restore.lastId() || openLeaseIds.contains(leaseId);
        state.streams().stream()
                .filter(stream -> isReplayed.test(stream.leaseId())
                        && ledger.getLeaseTable().findClosedStream(stream.streamId()) == null)
                .forEach(stream -> streamsById.put(stream.streamId(), stream));
        replicatedStreams = state.streams().stream()
                .filter(stream -> {
                    ClosedStream closed = ledger.getLeaseTable().findClosedStream(stream.streamId());
                    return stream.replicated() && closed != null && !closed.replicated();
                })
                .toList();
        lateReceipts = ledger.getLateReceiptRules().selectNewReceipts(state.receipts());
        Set<RecoveredReceipt> backupReceipts = new HashSet<>(ledger.getRecoveredReceipts());
        List<Receipt> repeatedAdjustments = listLateAdjustments(ledger, backupReceipts);
        for (RecoveredReceipt recovered : state.receipts()) {
            Receipt receipt = recovered.receipt();
            boolean isSettled = streamsById.containsKey(receipt.streamId());
            boolean isCharged = ledger.getLeaseTable().findClosedStream(receipt.streamId()) != null
                    && ledger.getLeaseTable().isReportedBid(recovered);
            boolean isFirst = (isSettled || isCharged) && recoveredOffers.add(new OfferId(receipt));
            boolean isNew = switch (recovered.kind()) {
                // The ledger can get a confirmed receipt twice.
                case CONFIRMED -> isFirst;
                case PRESUMED ->
                    isSettled && receipt.sequence() >= chargedSequences.getOrDefault(receipt.streamId(), 0L);
                case ADJUSTMENT ->
                    isReplayed.test(receipt.streamId())
                            && !backupReceipts.contains(recovered)
                            && !repeatedAdjustments.remove(removeId(receipt));
            };
            if (isNew && !backupReceipts.contains(recovered)) {
                newReceipts.add(recovered);
            }
        }
    }

    /**
     * Returns, without their ids, the adjustments that committing {@link #lateReceipts} creates. The lost ledger has created
     * them too, so its copies must not be charged.
     */
    private List<Receipt> listLateAdjustments(LedgerView ledger, Set<RecoveredReceipt> backupReceipts) {
        var copy = new Ledger(ledger.captureQuerySnapshot());
        var _ = copy.applyCommand(copy.getAppliedIndex(), 0, new AdminCommand.RecordLateReceipts(lateReceipts));
        return copy.getRecoveredReceipts().stream()
                .filter(recovered ->
                        recovered.kind() == RecoveredReceipt.Kind.ADJUSTMENT && !backupReceipts.contains(recovered))
                .map(recovered -> removeId(recovered.receipt()))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private static Receipt removeId(Receipt adjustment) {
        return new Receipt(
                adjustment.streamId(),
                0,
                adjustment.campaignIndex(),
                adjustment.priceMicros(),
                adjustment.timeMillis(),
                "",
                "");
    }

    /** Returns the table of {@code ledger}, a private copy. Its entries are parts of one {@link State}. */
    public static RestoreTable createTable(LedgerView ledger, List<LogBound> logEnds) {
        Set<Long> recoveredStreamIds = ledger.getRecoveredReceipts().stream()
                .map(recovered -> recovered.receipt().streamId())
                .collect(Collectors.toSet());
        var wholeState = new State(
                ledger.getPrunedReceipts().pruneCount(),
                ledger.getPrunedReceipts().beforeMillis(),
                ledger.getLeaseTable().getClosedStreams().stream()
                        .filter(stream -> stream.closer() != ClosedStream.Closer.GATEWAY
                                || recoveredStreamIds.contains(stream.streamId()))
                        .toList(),
                ledger.getRecoveredReceipts(),
                logEnds,
                RetiredExports.EMPTY,
                /* retiredMillis= */ 0);
        byte[] bytes = Stream.of(wholeState, State.EMPTY)
                .map(CODEC::encode)
                .filter(encoded -> encoded.length <= MAX_PART_COUNT * ChangeFile.PAGE_BYTES)
                .findFirst()
                .orElseThrow();
        long firstVersion = ledger.getAppliedIndex() * MAX_PART_COUNT;
        List<ChangeFile.Entry> parts = IntStream.range(0, Math.ceilDiv(bytes.length, ChangeFile.PAGE_BYTES))
                .mapToObj(index -> new ChangeFile.Entry(
                        index,
                        firstVersion + index,
                        Arrays.copyOfRange(
                                bytes,
                                index * ChangeFile.PAGE_BYTES,
                                Math.min(bytes.length, (index + 1) * ChangeFile.PAGE_BYTES))))
                .toList();
        return new RestoreTable(
                RestoreTable.formatFileName(TABLE_NAME, ledger),
                parts.getLast().version(),
                // Two states of one ledger can differ by their inventories, so one never continues the other.
                afterVersion -> (afterVersion < firstVersion ? parts : List.<ChangeFile.Entry>of()).iterator());
    }

    /** Returns the {@link State#logEnds}. One can be too low if its stores are lost, which the membership's confirmed spend reveals. {@code ledger} precedes {@code inventory}. */
    public static List<LogBound> findLogEnds(LedgerView ledger, Inventory inventory) {

        Map<Long, LogBound> logEnds = new TreeMap<>();
        for (Inventory.Part part : inventory.listParts(ledger)) {
            long leaseId = part.extent().leaseId();
            if (leaseId <= ledger.getLeaseTable().getLastId()
                    && ledger.getLeaseTable().findLease(leaseId) == null) {
                logEnds.put(leaseId, new LogBound(leaseId, part.extent().lastPosition()));
            }
        }
        return List.copyOf(logEnds.values());
    }

    private static State decodeState(RestoreTable.Copy copy) {
        var bytes = new ByteArrayOutputStream();
        copy.entries().stream()
                .filter(entry -> entry.version() / MAX_PART_COUNT == copy.version() / MAX_PART_COUNT)
                .forEach(entry -> bytes.writeBytes(entry.bytes()));
        return bytes.size() == 0 ? State.EMPTY : CODEC.decode(bytes.toByteArray());
    }

    /** Returns whether a log that reaches {@code position} has every bid that its closed lease was charged from it. */
    boolean isLogSufficient(long leaseId, long position) {
        return position >= logEnds.getOrDefault(leaseId, Long.MAX_VALUE);
    }

    /** Returns false if no settlement was recorded, or the record was too large or followed a prune. */
    boolean isUsable() {
        return isUsable;
    }

    Collection<ClosedStream> getStreams() {
        return Stream.concat(streamsById.values().stream(), replicatedStreams.stream())
                .toList();
    }

    /** Returns whether the wallet's settlement, and not the log, decides about {@code receipt}. */
    boolean isDecided(Receipt receipt, boolean isSent) {
        ClosedStream stream = streamsById.get(receipt.streamId());
        return stream != null
                && (!isSent
                        || receipt.sequence() >= stream.reportedSequence()
                        || recoveredOffers.contains(new OfferId(receipt)));
    }

    /** Returns the recovered receipts that the backup lacks. */
    List<RecoveredReceipt> listNewReceipts() {
        return newReceipts;
    }

    /** Returns the receipts that were found for the backup's presumed spend. */
    List<RecoveredReceipt> listLateReceipts() {
        return lateReceipts;
    }

    /** An adjustment has the id of its lease as its stream id. */
    long findLeaseId(Receipt receipt) {
        ClosedStream stream = streamsById.get(receipt.streamId());
        return stream == null ? receipt.streamId() : stream.leaseId();
    }
}
