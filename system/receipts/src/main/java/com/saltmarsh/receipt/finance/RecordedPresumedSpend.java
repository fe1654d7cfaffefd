package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.PrunedReceipts.StreamBound;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.receipt.storage.ChangeFile;
import com.saltmarsh.receipt.storage.Membership;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Each campaign's presumed spend, which a restore keeps even if {@link RecordedSettlements} lacks the receipts. It is small
 * enough to be copied before a spend report.
 */
public final class RecordedPresumedSpend {
    static final String TABLE_NAME = "presumed";
    private static final Codec<State> CODEC = Codecs.deriveCodec(State.class).withClusterVersion();

    /** The presumed and the total spend of one campaign. */
    public record Balance(int campaignIndex, long presumedMicros, long spentMicros) {}

    /**
     * The stored form.
     *
     * @param lastId the streams with a higher id are not part of {@code balances}
     * @param openStreams the sequences from which the bids of open streams are not part of {@code balances}
     */
    public record State(List<Balance> balances, long lastId, List<StreamBound> openStreams) {}

    private final State state;
    private final Map<Long, Long> openSequences;

    /** By campaign, the receipts that the backup lacks, and that the recorded spend includes as confirmed or as presumed. */
    private final LongColumn foundMicros = new LongColumn();

    RecordedPresumedSpend(RestoreTable.Copy copy) {
        state = copy.entries().isEmpty()
                ? new State(List.of(), 0, List.of())
                : CODEC.decode(copy.entries().getFirst().bytes());
        openSequences = StreamBound.mapSequences(state.openStreams());
    }

    /** Returns the nonzero presumed spend of {@code ledger}, a private copy, by campaign index. */
    public static Map<Integer, Long> mapPresumedMicros(LedgerView ledger) {
        return listBalances(ledger).stream().collect(Collectors.toMap(Balance::campaignIndex, Balance::presumedMicros));
    }

    private static List<Balance> listBalances(LedgerView ledger) {
        Accounts accounts = ledger.getCampaigns().getAccounts();
        return IntStream.range(0, ledger.getCampaigns().size())
                .filter(index -> accounts.get(index, Field.PRESUMED) != 0)
                .mapToObj(index ->
                        new Balance(index, accounts.get(index, Field.PRESUMED), accounts.get(index, Field.SPENT)))
                .toList();
    }

    public static RestoreTable createTable(LedgerView ledger) {
        var state =
                new State(listBalances(ledger), ledger.getLeaseTable().getLastId(), Membership.listOpenStreams(ledger));
        var entry = new ChangeFile.Entry(0, ledger.getAppliedIndex(), CODEC.encode(state));
        return new RestoreTable(
                RestoreTable.formatFileName(TABLE_NAME, ledger),
                entry.version(),
                _ -> List.of(entry).iterator());
    }

    /** Notes a bid that the restore charges, and that the backup lacks. */
    void countFoundBid(Receipt receipt) {
        if (receipt.streamId() <= state.lastId()
                && receipt.sequence() < openSequences.getOrDefault(receipt.streamId(), Long.MAX_VALUE)) {
            foundMicros.add(receipt.campaignIndex(), receipt.priceMicros());
        }
    }

    /**
     * Returns, by campaign, the recorded presumed spend beyond that of the backup's {@code accounts}. A found bid that was
     * presumed replaces its part, so the result never raises the spend above the recorded total.
     */
    Amounts computeMissingAmounts(Accounts accounts, int campaignCount) {
        var amounts = new Amounts();
        for (Balance balance : state.balances()) {
            int index = balance.campaignIndex();
            if (index < campaignCount) {
                amounts.add(
                        index,
                        Math.min(
                                balance.presumedMicros() - accounts.get(index, Field.PRESUMED),
                                balance.spentMicros() - accounts.get(index, Field.SPENT) - foundMicros.get(index)));
            }
        }
        return amounts;
    }
}
