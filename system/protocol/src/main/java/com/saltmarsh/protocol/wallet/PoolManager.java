package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.SlicePolicy;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.LeaderCommand.SetStandingSlices;
import com.saltmarsh.protocol.ledger.LeaseTable;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.StandingSlices;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.Pricing;
import com.saltmarsh.protocol.model.SparseTotals;
import java.util.BitSet;
import java.util.function.IntToLongFunction;

/**
 * Sizes each campaign's standing slice and pool. A pool counts against the campaign's cap. It holds the slices of the open
 * leases that have yet to adopt the campaign and, while the budget is far from exhaustion, the money for renewals.
 */
final class PoolManager {
    private static final int BLOCK_SIZE = 1024;

    private final CampaignTable campaigns;
    private final StandingSlices standing;
    private final LeaseTable leases;
    private final Allocator allocator;
    private final SliceBalances slices;
    private final IntToLongFunction capFunction;

    /** The standing slices once every appended command is applied. */
    private final LongColumn appendedSlices;

    private final SparseTotals uncommittedDeposits = new SparseTotals();
    private final SparseTotals uncommittedWithdrawals = new SparseTotals();

    /** For each block of campaigns, the newest lease whose slices its pools have, up to the index in {@link #fundedEnds}. */
    private final LongColumn fundedLeaseIds = new LongColumn();

    private final LongColumn fundedEnds = new LongColumn();

    PoolManager(Ledger ledger, Allocator allocator, SliceBalances slices, IntToLongFunction capFunction) {
        this.campaigns = ledger.getCampaigns();
        this.standing = campaigns.getAccounts().getStandingSlices();
        this.leases = ledger.getLeaseTable();
        this.allocator = allocator;
        this.slices = slices;
        this.capFunction = capFunction;
        this.appendedSlices = standing.copySlices(campaigns.size());
    }

    /** Includes the uncommitted deposits, which are no longer grantable, and withdrawals, which are not grantable yet. */
    long getPoolMicros(int campaignIndex) {
        return standing.getPoolMicros(campaignIndex) + uncommittedDeposits.get(campaignIndex);
    }

    /**
     * Precedes the append of a report of {@code lease}, and funds the campaigns that it will adopt. It funds them for all open
     * leases at once, so the work follows the changes of the fleet, not the number of its cells.
     */
    void fundAdoptions(CellLease lease, int adoptableCount) {
        int endIndex = lease.getAdoptionEnd(adoptableCount, campaigns.size());
        if (endIndex == lease.getAdoptedCount()) {
            return;
        }
        var unfunded = new BitSet();
        for (int block = lease.getAdoptedCount() / BLOCK_SIZE; block * BLOCK_SIZE < endIndex; block++) {
            int blockEnd = Math.min(campaigns.size(), (block + 1) * BLOCK_SIZE);
            if (fundedLeaseIds.get(block) < lease.getId()) {
                unfunded.set(block * BLOCK_SIZE, blockEnd);
                fundedLeaseIds.set(block, leases.getLastId());
            } else {
                unfunded.set((int) fundedEnds.get(block), blockEnd);
            }
            fundedEnds.set(block, blockEnd);
        }
        sizeCampaigns(unfunded, new BitSet(), /* fundsAdoptions= */ true);
    }

    /** Empties the pools of {@code contended} campaigns, whose cells with demand got less than their limit. */
    void reviewCampaigns(BitSet campaignIndexes, BitSet contended) {
        sizeCampaigns(campaignIndexes, contended, /* fundsAdoptions= */ false);
    }

    private void sizeCampaigns(BitSet campaignIndexes, BitSet contended, boolean fundsAdoptions) {
        if (campaignIndexes.isEmpty()) {
            return;
        }
        int[] adoptedCounts = leases.getLeases().stream()
                .filter(CellLease::isOpen)
                .mapToInt(CellLease::getAdoptedCount)
                .sorted()
                .toArray();
        var command = new SetStandingSlices(new Amounts(), new Amounts(), new Amounts());
        int unadoptedCount = 0;
        for (int index = campaignIndexes.nextSetBit(0); index >= 0; index = campaignIndexes.nextSetBit(index + 1)) {
            while (unadoptedCount < adoptedCounts.length && adoptedCounts[unadoptedCount] <= index) {
                unadoptedCount++;
            }
            sizeCampaign(
                    index,
                    new Fleet(adoptedCounts.length, unadoptedCount),
                    contended.get(index),
                    fundsAdoptions,
                    command);
        }
        if (!command.slices().isEmpty()
                || !command.deposits().isEmpty()
                || !command.withdrawals().isEmpty()) {
            appendCommand(command);
        }
    }

    /** The open leases, and those of them that have not adopted one campaign. */
    private record Fleet(int cellCount, int unadoptedCount) {
        boolean hasAdopter() {
            return unadoptedCount < cellCount;
        }
    }

    private void sizeCampaign(
            int campaignIndex, Fleet fleet, boolean isContended, boolean fundsAdoptions, SetStandingSlices command) {
        Pricing pricing = campaigns.getPricing(campaignIndex);
        long capMicros = capFunction.applyAsLong(campaignIndex);
        long cellMicros = slices.getTotalMicros(campaignIndex);
        long renewalMicros = fundsAdoptions || fleet.hasAdopter()
                ? SlicePolicy.computeRenewalPool(capMicros, cellMicros, fleet.cellCount(), pricing.maxPriceMicros())
                : 0;

        long sliceMicros = appendedSlices.get(campaignIndex);
        long targetMicros = SlicePolicy.computeStandingSlice(
                capMicros, fleet.cellCount(), pricing.bidPriceMicros(), pricing.maxPriceMicros());
        // A change gives each adopter a difference, so it is made only for a new lease, for renewals, or to free the
        // row.
        boolean isSliceInUse = fundsAdoptions || renewalMicros > 0 || targetMicros == 0;
        if (isSliceInUse
                && targetMicros != sliceMicros
                && (!fleet.hasAdopter()
                        || SlicePolicy.isStandingSliceOutdated(sliceMicros, targetMicros, renewalMicros > 0))) {
            sliceMicros = targetMicros;
            appendedSlices.set(campaignIndex, sliceMicros);
            command.slices().add(campaignIndex, sliceMicros);
        }

        long maxMicros = isContended ? 0 : Math.max(0, capMicros - cellMicros);
        long adoptionMicros = Math.min(maxMicros / Math.max(1, sliceMicros), fleet.unadoptedCount()) * sliceMicros;
        long poolTargetMicros = Math.min(maxMicros, adoptionMicros + renewalMicros);
        long poolMicros = Math.max(0, getPoolMicros(campaignIndex) - uncommittedWithdrawals.get(campaignIndex));
        if (poolMicros > maxMicros || poolMicros - poolTargetMicros > renewalMicros) {
            command.withdrawals().add(campaignIndex, poolMicros - poolTargetMicros);
        } else if (poolMicros < (fundsAdoptions ? adoptionMicros : 0) + renewalMicros / 2) {
            long depositMicros = Math.min(poolTargetMicros - poolMicros, allocator.getGrantableMicros(campaignIndex));
            if (depositMicros > 0) {
                allocator.reserveMoney(command.deposits(), campaignIndex, depositMicros);
            }
        }
    }

    private void appendCommand(SetStandingSlices command) {
        command.deposits().forEach(uncommittedDeposits::add);
        command.withdrawals().forEach(uncommittedWithdrawals::add);
        allocator.appendReserved(command, command.deposits(), _ -> {
            command.deposits().forEach((campaignIndex, micros) -> uncommittedDeposits.add(campaignIndex, -micros));
            command.withdrawals()
                    .forEach((campaignIndex, micros) -> uncommittedWithdrawals.add(campaignIndex, -micros));
        });
    }
}
