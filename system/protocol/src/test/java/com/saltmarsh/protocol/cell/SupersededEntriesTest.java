package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SupersededEntriesTest extends CellFixture {
    private final Candidate candidate = new Candidate(WINNER, 1, 0, PRICE, "");

    @ParameterizedTest
    @ValueSource(longs = {0, 999_999})
    void fundsNoEarlierRevisionAfterAPauseOrAPastEndTime(long activeUntilMillis) {
        editCampaign(2, Long.MAX_VALUE);
        assertThat(selector.findCurrentAccount(candidate)).isNotNull();

        editCampaign(3, activeUntilMillis);
        assertThat(selector.findCurrentAccount(candidate)).isNull();
    }

    @ParameterizedTest
    @ValueSource(longs = {1_001_000, 1_061_000, 90_000_000})
    void fundsAnEarlierRevisionExactlyUntilAShortenedEndTime(long activeUntilMillis) {
        editCampaign(2, activeUntilMillis);

        supersededEntries.setTime(activeUntilMillis);
        assertThat(selector.findCurrentAccount(candidate)).isNotNull();
        supersededEntries.setTime(activeUntilMillis + 1);
        assertThat(selector.findCurrentAccount(candidate)).isNull();
    }

    @Test
    void fundsNoEarlierRevisionAfterFourSeconds() {
        editCampaign(2, Long.MAX_VALUE);
        for (int tick = 0; tick < 400; tick++) {
            clock.advanceTime(Duration.ofMillis(10));
            assertThat(ticker.tryTick()).isTrue();
        }
        supersededEntries.removeExpiredEntries();

        assertThat(selector.findCurrentAccount(candidate)).isNull();
    }

    private void editCampaign(int revision, long activeUntilMillis) {
        var entry = new CatalogEntry(
                WINNER,
                revision,
                new CampaignDefinition("c0", PRICE, PRICE, activeUntilMillis, new byte[0], new byte[0]));
        supersededEntries.supersedeEntry(wallet.getAccount(WINNER), entry);
        supersededEntries.setTime(clock.getEpochMillis());
        wallet.putCampaign(entry);
    }
}
