package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.receipt.storage.ChangeFile;
import com.saltmarsh.wire.Codec;
import java.util.List;

/**
 * Each campaign's presumed spend, which a restore keeps even if {@link RecordedSettlements} lacks the receipts. It is small
 * enough to be copied before a spend report.
 */
public final class RecordedPresumedSpend {
    static final String TABLE_NAME = "presumed";
    private static final Codec<Amounts> CODEC =
            new Codec<>(Amounts::write, Amounts::read).withVersion(LedgerSnapshot.FORMAT_VERSION);

    private RecordedPresumedSpend() {}

    /** Returns the only entry of the table of {@code ledger}, a private copy. */
    public static byte[] encodeAmounts(Ledger ledger) {
        var amounts = new Amounts();
        for (int index = 0; index < ledger.getCampaigns().size(); index++) {
            long micros = ledger.getCampaigns().getAccounts().get(index, Accounts.Field.PRESUMED);
            if (micros != 0) {
                amounts.add(index, micros);
            }
        }
        return CODEC.encode(amounts);
    }

    public static RestoreTable createTable(Ledger ledger) {
        var entry = new ChangeFile.Entry(0, ledger.getAppliedIndex(), encodeAmounts(ledger));
        return new RestoreTable(
                RestoreTable.formatFileName(TABLE_NAME, ledger),
                entry.version(),
                _ -> List.of(entry).iterator());
    }

    static Amounts decodeAmounts(RestoreTable.Copy copy) {
        return copy.entries().isEmpty()
                ? new Amounts()
                : CODEC.decode(copy.entries().getFirst().bytes());
    }
}
