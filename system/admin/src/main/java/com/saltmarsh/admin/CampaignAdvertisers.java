package com.saltmarsh.admin;

import com.saltmarsh.campaign.CampaignCodec;
import com.saltmarsh.protocol.ledger.DailySpend;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.model.DailyRow;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The advertiser of each campaign's daily rows, who is the one that had the campaign at the end of the day. */
final class CampaignAdvertisers {
    private final List<String> currentIds;
    private final Map<Integer, List<DailySpend.FormerAdvertiser>> formerByCampaign;

    CampaignAdvertisers(Ledger ledger) {
        currentIds = IntStream.range(0, ledger.getCampaigns().size())
                .mapToObj(index -> CampaignCodec.decodeAdvertiserId(
                        ledger.getCampaigns().getDefinition(index).matchingBytes()))
                .toList();
        formerByCampaign = ledger.getDailySpend().formerAdvertisers().stream()
                .collect(Collectors.groupingBy(DailySpend.FormerAdvertiser::campaignIndex));
    }

    boolean hasAdvertiser(String advertiserId) {
        return currentIds.contains(advertiserId)
                || formerByCampaign.values().stream()
                        .flatMap(List::stream)
                        .anyMatch(former -> former.advertiserId().equals(advertiserId));
    }

    String getAdvertiserId(DailyRow row) {
        for (DailySpend.FormerAdvertiser former : formerByCampaign.getOrDefault(row.campaignIndex(), List.of())) {
            if (row.epochDay() < former.endEpochDay()) {
                return former.advertiserId();
            }
        }
        return currentIds.get(row.campaignIndex());
    }
}
