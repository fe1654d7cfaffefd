package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.message.CellMessage;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.LongColumn;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** A cell lease as the ledger knows it. Its id is its epoch: ids only increase. */
public final class CellLease {
    final long id;
    final LeaseTerms terms;
    /** Slices and on-demand grants, less reported spend and returns, by campaign. */
    final LongColumn holdings;
    /** What recovery charged beyond the holdings, for grants that an election may have lost, by campaign. */
    final LongColumn overdrafts;

    final Map<Long, LedgerStream> streams = new LinkedHashMap<>();
    LeaseState state;
    CellMessage.CellProgress progress;
    /** The result of the latest report, which a retry gets again. */
    Amounts lastRefills;
    /** The term whose leader may have answered grants that are not in the ledger; 0 if there is none. */
    long grantTerm;

    boolean logConfirmed;

    CellLease(LedgerSnapshot.Lease snapshot) {
        id = snapshot.id();
        terms = snapshot.terms();
        holdings = snapshot.holdings().copy();
        overdrafts = snapshot.overdrafts().copy();
        state = snapshot.state();
        progress = snapshot.progress();
        lastRefills = snapshot.lastRefills();
        grantTerm = snapshot.grantTerm();
        logConfirmed = snapshot.logConfirmed();
        snapshot.streams().forEach(stream -> streams.put(stream.id(), new LedgerStream(this, stream)));
    }

    public long getId() {
        return id;
    }

    public LeaseTerms getTerms() {
        return terms;
    }

    public LeaseState getState() {
        return state;
    }

    public boolean isOpen() {
        return state == LeaseState.OPEN;
    }

    public CellMessage.CellProgress getProgress() {
        return progress;
    }

    public long getGrantTerm() {
        return grantTerm;
    }

    public long getHeldMicros(int campaignIndex) {
        return holdings.get(campaignIndex);
    }

    public LongColumn copyHoldings() {
        return holdings.copy();
    }

    public Collection<LedgerStream> getStreams() {
        return Collections.unmodifiableCollection(streams.values());
    }

    /** Returns whether the cell can have sent, or can still send, an unreported bid for the campaign. */
    boolean couldHoldMoney(int campaignIndex, Accounts accounts) {
        // The presumed spend of one recovered stream can take the money that funded the bids of another.
        return grantTerm != 0
                || holdings.get(campaignIndex) > 0
                || (!isOpen() && accounts.get(campaignIndex, Accounts.Field.PRESUMED) > 0);
    }

    /** Adopts {@code latest}, but keeps the highest log position that any node has reported. */
    void updateProgress(CellMessage.CellProgress latest, long logPosition) {
        progress = new CellMessage.CellProgress(
                latest.reportSequence(),
                latest.asOfMillis() == 0 ? progress.asOfMillis() : latest.asOfMillis(),
                latest.catalogVersion(),
                Math.max(progress.logPosition(), logPosition),
                latest.replayPosition(),
                latest.backupPosition());
    }

    LedgerSnapshot.Lease captureSnapshot() {
        return new LedgerSnapshot.Lease(
                id,
                terms,
                state,
                progress,
                lastRefills,
                grantTerm,
                logConfirmed,
                holdings.copy(),
                overdrafts.copy(),
                streams.values().stream().map(LedgerStream::captureSnapshot).toList());
    }
}
