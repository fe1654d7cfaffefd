package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.Ranking;
import java.util.Arrays;
import java.util.List;

/**
 * Loads what a batch of ranked requests will need into the CPU's cache, and changes nothing. A request's ranking was
 * written on another CPU, and its account is one of very many, so the pipeline would wait for about ten cache misses in
 * turn. Each loop here is so short that the processor overlaps those of several requests. See journal/cell-thread.md.
 */
final class RequestPrefetcher {
    private Ranking.Impression[] impressions = {};
    private int[] campaignIndexes = {};
    private int count;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long checksum;

    void prefetchRequests(List<? extends Caller> callers, CellWallet wallet, SharedBalances embeddedSlices) {
        impressions = new Ranking.Impression[callers.size()];
        campaignIndexes = new int[callers.size()];
        checksum = loadRankings(callers) + loadWinners() + loadSlices(embeddedSlices) + loadAccounts(wallet);
    }

    void prefetchBatches(List<RankedBatch> batches, CellWallet wallet) {
        count = 0;
        for (RankedBatch batch : batches) {
            count += batch.size();
        }
        campaignIndexes = new int[count];
        long sum = 0;
        int position = 0;
        for (RankedBatch batch : batches) {
            for (int index = 0; index < batch.size(); index++) {
                campaignIndexes[position++] = batch.getCampaignIndex(index);
                ByteRange offer = batch.getEncodedOffer(index);
                sum += offer.array()[offer.offset()] + offer.array()[offer.offset() + offer.length()];
            }
        }
        checksum = sum + loadAccounts(wallet);
    }

    /** Precedes the renewals of a report's {@code sliceSpend}, during which requests wait. */
    void prefetchAccounts(List<Amounts> sliceSpend, CellWallet wallet) {
        for (Amounts spend : sliceSpend) {
            count = spend.size();
            campaignIndexes = new int[count];
            Arrays.setAll(campaignIndexes, spend::getCampaignIndex);
            checksum += loadAccounts(wallet);
        }
    }

    private long loadRankings(List<? extends Caller> callers) {
        long sum = 0;
        int impressionCount = 0;
        for (int index = 0; index < callers.size(); index++) {
            Ranking ranking = callers.get(index).getRanking();
            if (ranking != null && !ranking.impressions().isEmpty()) {
                sum += ranking.requestId().length();
                impressions[impressionCount++] = ranking.impressions().getFirst();
            }
        }
        count = impressionCount;
        return sum;
    }

    private long loadWinners() {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += impressions[index].id().length();
            campaignIndexes[index] = impressions[index].candidates().getFirst().campaignIndex();
        }
        return sum;
    }

    private long loadSlices(SharedBalances slices) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += slices.get(campaignIndexes[index]);
        }
        return sum;
    }

    private long loadAccounts(CellWallet wallet) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            CellAccount account = wallet.findAccount(campaignIndexes[index]);
            if (account != null) {
                // An account spans three cache lines.
                sum += account.revision + account.limitMicros + (account.refillQueued ? 1 : 0);
            }
        }
        return sum;
    }
}
