package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CascadeDetectorTest extends CellFixture {
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"1.0; 20; []", "0.5; 4; []", "0.5; 20; [7=14000, 8=14000]"})
    void slowCellReturnsPartOfTheDistantRunnersUpOfABurstOnce(
            double demandShare, int offerCount, String expectedReturns) {
        List<Candidate> candidates = new ArrayList<>();
        for (int index = 0; index < 9; index++) {
            var definition =
                    new CampaignDefinition("c" + index, PRICE, PRICE, Long.MAX_VALUE, new byte[0], new byte[0]);
            wallet.putCampaign(new CatalogEntry(index, 1, definition));
            wallet.getAccount(index).limitMicros = 20 * PRICE;
            wallet.creditAccount(wallet.getAccount(index), 20 * PRICE);
            candidates.add(new Candidate(index, 1, 0, PRICE, ""));
        }
        wallet.demandShare = demandShare;
        var detector = new CascadeDetector(wallet, selector, ticker);

        for (int count = 0; count < offerCount; count++) {
            clock.advanceTime(Duration.ofMillis(10));
            var _ = ticker.tryTick();
            detector.detectBurst(candidates, /* isBidderFunded= */ false);
        }
        wallet.takeRefillRequests(new Amounts());

        assertThat(wallet.takeReturns()).hasToString(expectedReturns);
    }

    @ParameterizedTest
    @CsvSource({"4, 1000, 0", "50, 1000, 1", "50, 8192, 0"})
    void burstThatMayEndRequestsRefillsOfItsRunnersUpOnceATick(
            int offerCount, long heldPriceCount, int expectedMatchCount) {
        CellAccount winner = wallet.getAccount(WINNER);
        CellAccount runnerUp = wallet.getAccount(RUNNER_UP);
        winner.limitMicros = heldPriceCount * PRICE;
        wallet.creditAccount(winner, winner.limitMicros);
        runnerUp.limitMicros = 256 * PRICE;
        wallet.creditAccount(runnerUp, runnerUp.limitMicros);
        winner.addDemand(ticker.getRunningNanos(), 300 * PRICE);
        wallet.takeRefillRequests(new Amounts());
        var detector = new CascadeDetector(wallet, selector, ticker);
        List<byte[]> matchedBodies = new ArrayList<>();

        for (int count = 0; count < offerCount; count++) {
            detector.countOffer(WINNER);
            detector.sampleRequest(new byte[0]);
            detector.prefetchRunnersUp(body -> {
                matchedBodies.add(body);
                return List.of(new Candidate(RUNNER_UP, runnerUp.revision, 0, PRICE, ""));
            });
        }

        assertThat(matchedBodies).hasSize(expectedMatchCount);
        assertThat(wallet.takeRefillRequests(new Amounts()))
                .hasToString(expectedMatchCount == 0 ? "[]" : "[%d=%d]".formatted(RUNNER_UP, (900 - 256) * PRICE));
    }
}
