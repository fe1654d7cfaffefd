package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.message.CellMessage.CellPhase;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The cells to which a {@link ReleaseDistributor} sends refills, in descending order of traffic. */
final class RefillRecipients {
    /** One cell, and the refills that wait for its next report, by campaign. */
    static final class Recipient {
        final CellLease lease;
        final SliceBalances.CellBalances balances;
        final Int2LongLinkedOpenHashMap queuedRefills = new Int2LongLinkedOpenHashMap();
        /** The throttled campaigns below this index have been queued for a probe since the cell became a recipient. */
        int probedCount;

        boolean isRemoved;
        private double recentOfferCount;

        private Recipient(CellLease lease, SliceBalances.CellBalances balances) {
            this.lease = lease;
            this.balances = balances;
        }

        long getExpectedMicros(int campaignIndex) {
            return balances.getMicros(campaignIndex) + queuedRefills.get(campaignIndex);
        }
    }

    private final CellSessions sessions;
    private final SliceBalances slices;
    private final Map<CellSession, Recipient> bySession = new HashMap<>();
    private List<Recipient> cells = List.of();
    /** This many have at least half of the first one's traffic. */
    private int busyCellCount;

    RefillRecipients(CellSessions sessions, SliceBalances slices) {
        this.sessions = sessions;
        this.slices = slices;
    }

    List<Recipient> getCells() {
        return cells;
    }

    int size() {
        return cells.size();
    }

    @Nullable
    Recipient findCell(CellSession session) {
        return bySession.get(session);
    }

    /** Returns the cell at {@code index} of a campaign's probe order. The campaigns start at different busy cells. */
    Recipient getProbedCell(int campaignIndex, int index) {
        return cells.get(index < busyCellCount ? (campaignIndex + index) % busyCellCount : index);
    }

    /** Call on every tick. Returns the cells that it has removed. */
    List<Recipient> updateCells() {
        List<Recipient> previous = cells;
        previous.forEach(cell -> cell.isRemoved = true);
        cells = new ArrayList<>();
        for (CellSession session : sessions.getAll()) {
            CellLease lease = sessions.findGrantableLease(session);
            if (lease != null
                    && (session.phase == CellPhase.SERVING || session.phase == CellPhase.WARMING_UP)
                    && sessions.isResponsive(session)) {
                Recipient cell =
                        bySession.computeIfAbsent(session, _ -> new Recipient(lease, slices.getBalances(lease)));
                cell.isRemoved = false;
                cell.recentOfferCount = session.recentOfferCount;
                cells.add(cell);
            }
        }
        cells.sort(Comparator.comparingDouble(cell -> -cell.recentOfferCount));
        busyCellCount = (int) cells.stream()
                .filter(cell -> 2 * cell.recentOfferCount >= cells.getFirst().recentOfferCount)
                .count();
        bySession.values().removeIf(cell -> cell.isRemoved);
        return previous.stream().filter(cell -> cell.isRemoved).toList();
    }
}
