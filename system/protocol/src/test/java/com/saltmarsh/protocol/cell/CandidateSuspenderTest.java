package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.RefusedPrice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CandidateSuspenderTest extends CellFixture {
    private final List<Candidate> candidates = new ArrayList<>();
    private final CandidateSuspender suspender = new CandidateSuspender(wallet, selector);

    @BeforeEach
    void createCandidates() {
        for (int index = 0; index < 32; index++) {
            var definition =
                    new CampaignDefinition("c" + index, PRICE - index, PRICE, Long.MAX_VALUE, new byte[0], new byte[0]);
            wallet.putCampaign(new CatalogEntry(index, 1, definition));
            candidates.add(new Candidate(index, 1, 0, PRICE - index, ""));
        }
    }

    @Test
    void hidesTheWorseUnpayableCandidatesUntilListsHaveRoomOrARefillArrives() {
        suspender.reviewOffer(candidates, 19);
        assertThat(listHiddenCampaigns()).isEmpty();

        suspender.reviewOffer(candidates, 22);
        suspender.resumeCandidates();
        assertThat(listHiddenCampaigns()).hasSize(12).startsWith(10).endsWith(21);

        wallet.creditAccount(wallet.getAccount(21), PRICE);
        suspender.reviewOffer(candidates, 2);
        suspender.resumeCandidates();
        assertThat(listHiddenCampaigns()).containsExactly(18, 19, 20);

        suspender.resumeCandidates();
        assertThat(listHiddenCampaigns()).isEmpty();
    }

    private List<Integer> listHiddenCampaigns() {
        return IntStream.range(0, candidates.size())
                .filter(index -> wallet.getAccount(index).getRefusedPriceMicros() != RefusedPrice.NONE)
                .boxed()
                .toList();
    }
}
