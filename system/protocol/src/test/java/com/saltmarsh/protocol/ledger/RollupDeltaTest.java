package com.saltmarsh.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.DailySpend.DaySegment;
import com.saltmarsh.protocol.model.DailyRow;
import java.util.List;
import org.junit.jupiter.api.Test;

class RollupDeltaTest {
    private final Ledger ledger = new Ledger(LedgerSnapshot.createEmpty());

    @Test
    void addsRowsAndDropsTheDaysOfNewSegments() {
        commitRollup(4, List.of(), createRow(10, 1, 1), createRow(11, 1, 2), createRow(11, 3, 4));

        commitRollup(4, List.of(new DaySegment(10, 1)), createRow(11, 2, 8), createRow(11, 3, 16));

        assertThat(ledger.getDailySpend().recentRows())
                .containsExactly(createRow(11, 1, 2), createRow(11, 2, 8), createRow(11, 3, 20));
    }

    @Test
    void entryOfFormatVersion3ReplacesTheRows() {
        commitRollup(3, List.of(), createRow(11, 1, 2), createRow(11, 3, 4));

        commitRollup(3, List.of(), createRow(11, 3, 16));

        assertThat(ledger.getDailySpend().recentRows()).containsExactly(createRow(11, 3, 16));
    }

    private void commitRollup(int formatVersion, List<DaySegment> segments, DailyRow... rows) {
        var command = new AdminCommand.CommitRollup(
                ledger.getDailySpend().revision(),
                0,
                List.of(),
                List.of(),
                List.of(rows),
                segments,
                ReceiptLoss.NONE,
                List.of(),
                List.of());
        assertThat(ledger.applyCommand(ledger.getAppliedIndex() + 1, 1, formatVersion, command))
                .isInstanceOf(CommandResult.Applied.class);
    }

    private static DailyRow createRow(int epochDay, int campaignIndex, int bidCount) {
        return new DailyRow(epochDay, campaignIndex, 0, bidCount, 1000L * bidCount, 0);
    }
}
