package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.StandingCredits;
import com.saltmarsh.wire.WireWriter;
import java.util.BitSet;

/**
 * Sizes standing slices, and moves money into and out of their pools. For safety, a pool is the slice of a cell that never
 * bids: the leader reserves a deposit as it does a refill, so what a pool pays was promised to nobody else.
 */
final class StandingSliceRules {
    /** The accounts of this many campaigns fit the first-level cache. */
    private static final int ADOPTION_BLOCK_SIZE = 256;

    private final CampaignTable campaigns;
    private final Accounts accounts;
    private final StandingSlices standing;
    private final LeaseTable leases;
    private final Escrow escrow;
    private final long[] blockSlices = new long[ADOPTION_BLOCK_SIZE];
    private final long[] blockPools = new long[ADOPTION_BLOCK_SIZE];
    private final long[] blockPayments = new long[ADOPTION_BLOCK_SIZE];

    StandingSliceRules(CampaignTable campaigns, LeaseTable leases, Escrow escrow) {
        this.campaigns = campaigns;
        this.accounts = campaigns.getAccounts();
        this.standing = accounts.getStandingSlices();
        this.leases = leases;
        this.escrow = escrow;
    }

    CommandResult setStandingSlices(LeaderCommand.SetStandingSlices command) {
        CellLease[] holders = leases.getLeases().toArray(CellLease[]::new);
        command.slices().forEach((campaignIndex, micros) -> {
            long deltaMicros = micros - standing.getSliceMicros(campaignIndex);
            for (CellLease lease : holders) {
                lease.holdings.offsetSliceChange(standing, campaignIndex, deltaMicros);
            }
            standing.setSliceMicros(campaignIndex, micros);
        });
        command.withdrawals().forEach(escrow::withdrawFromPool);
        command.deposits().forEach((campaignIndex, micros) -> {
            // A pause or a decrease has emptied the pool, and the leader may have appended this before it knew of them.
            if (!campaigns.getPricing(campaignIndex).isPaused()
                    && accounts.getPendingDecreaseMicros(campaignIndex) == 0) {
                escrow.depositInPool(campaignIndex, micros);
            }
        });
        return new CommandResult.Applied();
    }

    /**
     * Charges slice spend of an open lease to the pool, so that the lease keeps its standing slice. Any other holding pays
     * for its own spend, and so approaches a refill, which makes it the standing slice again.
     */
    boolean tryRenewSlice(CellLease lease, int campaignIndex, long micros) {
        if (standing.getPoolMicros(campaignIndex) < micros || !lease.holdings.isStanding(standing, campaignIndex)) {
            return false;
        }
        accounts.chargePool(campaignIndex, micros);
        return true;
    }

    /** Adopts the next campaigns below {@code adoptableCount}. Returns their slices, together with {@code renewals}. */
    StandingCredits adoptSlices(CellLease lease, int adoptableCount, BitSet renewals) {
        int firstIndex = lease.getAdoptedCount();
        int endIndex = lease.getAdoptionEnd(adoptableCount, campaigns.size());
        var slices = new WireWriter(4 * (endIndex - firstIndex));
        for (int blockIndex = firstIndex; blockIndex < endIndex; blockIndex += ADOPTION_BLOCK_SIZE) {
            adoptBlock(lease, blockIndex, Math.min(ADOPTION_BLOCK_SIZE, endIndex - blockIndex), slices);
        }
        return new StandingCredits(renewals.toByteArray(), firstIndex, slices.toByteArray());
    }

    /** A fleet's start adopts leases times campaigns, so the columns are read and written a block at a time. */
    private void adoptBlock(CellLease lease, int firstIndex, int count, WireWriter slices) {
        standing.readSlicesAndPools(firstIndex, blockSlices, blockPools, count);
        for (int position = 0; position < count; position++) {
            long sliceMicros = blockSlices[position];
            boolean isPaid = blockPools[position] >= sliceMicros;
            blockPayments[position] = isPaid ? sliceMicros : 0;
            lease.holdings.adoptNextSlice(standing, sliceMicros, isPaid);
            StandingCredits.writeSlice(slices, sliceMicros, isPaid);
        }
        accounts.leaseFromPools(firstIndex, blockPayments, count);
    }
}
