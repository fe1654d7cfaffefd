package com.saltmarsh.protocol.bidder;

import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantRequest;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.Candidate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Asks the wallet to fund offers that the cell cannot fund, while they travel to the gateway. The wallet answers the
 * gateway, which saves one hop against the gateway's own request.
 */
final class EarlyGrantRequester {
    private final long leaseId;
    private final WalletLink wallet;
    /** The campaigns whose bid price the cell could not pay at its latest update. */
    private final BitSet emptySlices = new BitSet();

    private List<GrantRequest> requests = new ArrayList<>();
    private long timeoutNanos;

    EarlyGrantRequester(long leaseId, WalletLink wallet) {
        this.leaseId = leaseId;
        this.wallet = wallet;
    }

    void applyChanges(Amounts emptySliceChanges) {
        emptySliceChanges.forEach((campaignIndex, flag) -> emptySlices.set(campaignIndex, flag != 0));
    }

    /** A {@code grantTimeoutNanos} of 0 forbids requests. */
    void startBatch(long grantTimeoutNanos) {
        timeoutNanos = wallet.isConnected() ? grantTimeoutNanos : 0;
    }

    /** Asks for the candidates above the first one that the cell can pay for, and returns their number. */
    int requestGrant(long streamId, long sequence, List<Candidate> candidates, int tmaxMillis) {
        if (timeoutNanos == 0 || !emptySlices.get(candidates.getFirst().campaignIndex())) {
            return 0;
        }
        var prices = new Amounts();
        for (Candidate candidate : candidates) {
            if (!emptySlices.get(candidate.campaignIndex())) {
                break;
            }
            prices.add(candidate.campaignIndex(), candidate.priceMicros());
        }
        long requestNanos = tmaxMillis > 0 ? Math.min(timeoutNanos, tmaxMillis * 1_000_000L) : timeoutNanos;
        requests.add(new GrantRequest(
                streamId, sequence, prices, requestNanos - GrantRequest.computeStoreNanos(requestNanos)));
        return prices.size();
    }

    void sendBatch() {
        if (!requests.isEmpty()) {
            wallet.send(new GrantBatch(leaseId, timeoutNanos, requests));
            wallet.flush();
            requests = new ArrayList<>();
        }
    }
}
