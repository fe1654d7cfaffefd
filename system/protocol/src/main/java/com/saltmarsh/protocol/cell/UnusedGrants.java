package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.model.Grant;
import java.util.ArrayList;
import java.util.List;

/**
 * On-demand grants that arrived too late for their offers, or whose offers are void. The wallet counts them as spent, so
 * after a stall they can be most of a small budget. Other offers of the cell use them until the next report, which
 * cancels them and lists those offers' grants, so that the ledger moves the money in one step.
 */
final class UnusedGrants {
    private final CellWallet wallet;
    private List<Grant> cancellations = new ArrayList<>();
    private long totalMicros;

    UnusedGrants(CellWallet wallet) {
        this.wallet = wallet;
    }

    /** Ignores the grant of an offer that is in a report already, because that report releases it. */
    void addGrant(PendingOffer pending, int campaignIndex, long priceMicros) {
        if (pending.offerStream.unreported.isReported(pending.offer.sequence())) {
            return;
        }
        cancellations.add(Grant.createCancellation(pending.offerStream.id, pending.offer.sequence(), campaignIndex));
        totalMicros += priceMicros;
        wallet.changeUnusedGrants(campaignIndex, priceMicros);
    }

    /** The ledger keeps one grant for each offer, so the offer to be funded must have no unanswered grant request. */
    boolean tryDebit(CellAccount account, long priceMicros) {
        if (isEmpty() || account.unusedGrantMicros < priceMicros) {
            return false;
        }
        totalMicros -= priceMicros;
        wallet.changeUnusedGrants(account.campaignIndex, -priceMicros);
        return true;
    }

    boolean isEmpty() {
        return totalMicros == 0;
    }

    /** Ends the use of all grants, and returns their cancellations for the report. */
    List<Grant> cancelGrants() {
        List<Grant> taken = cancellations;
        cancellations = new ArrayList<>();
        totalMicros = 0;
        for (Grant grant : taken) {
            wallet.changeUnusedGrants(
                    grant.campaignIndex(), -wallet.getAccount(grant.campaignIndex()).unusedGrantMicros);
        }
        return taken;
    }
}
