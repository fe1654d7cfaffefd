package com.saltmarsh.admin;

import com.saltmarsh.campaign.CampaignCodec;
import com.saltmarsh.protocol.ledger.AdvertiserHistory;
import com.saltmarsh.protocol.ledger.DailySpend;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.Receipt;
import java.util.List;
import java.util.stream.IntStream;

/** The advertiser of each daily row and receipt, who is the one that had the campaign at the time of the spend. */
final class CampaignAdvertisers {
    private final List<String> currentIds;
    private final List<DailySpend.FormerAdvertiser> formerAdvertisers;
    private final AdvertiserHistory history;

    CampaignAdvertisers(LedgerView ledger) {
        currentIds = IntStream.range(0, ledger.getCampaigns().size())
                .mapToObj(index -> CampaignCodec.decodeAdvertiserId(
                        ledger.getCampaigns().getDefinition(index).matchingBytes()))
                .toList();
        formerAdvertisers = ledger.getDailySpend().formerAdvertisers();
        history = new AdvertiserHistory(formerAdvertisers);
    }

    boolean hasAdvertiser(String advertiserId) {
        return currentIds.contains(advertiserId)
                || formerAdvertisers.stream()
                        .anyMatch(former -> former.advertiserId().equals(advertiserId));
    }

    String getAdvertiserId(DailyRow row) {
        return getAdvertiserId(row.campaignIndex(), row.epochDay(), row.changeCount());
    }

    String getAdvertiserId(Receipt receipt, int invoiceDay) {
        return getAdvertiserId(receipt.campaignIndex(), invoiceDay, history.countChanges(receipt));
    }

    private String getAdvertiserId(int campaignIndex, int epochDay, int changeCount) {
        String formerId = history.findFormerAdvertiserId(campaignIndex, epochDay, changeCount);
        return formerId != null ? formerId : currentIds.get(campaignIndex);
    }
}
