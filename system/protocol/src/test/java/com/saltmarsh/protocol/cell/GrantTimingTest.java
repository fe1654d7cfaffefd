package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a cell sends a batch of grant requests, and when it stops waiting for the answer. */
class GrantTimingTest extends CellFixture {
    private static final long STORE_NANOS = 700_000;

    @ParameterizedTest
    @CsvSource({"2000, 0, 1", "2000, 5500, 2", "2000, 7000, 1", "4000, 3500, 1"})
    void sendsBatchBeforeThePreviousAnswerOnlyIfThatSavesAGrant(long roundTripMicros, long ageMicros, int batchCount) {
        requestGrant(0);
        advanceMicros(roundTripMicros);
        grants.onGrantReply(createGrantReply(0, WINNER), _ -> {});
        leader.takeMessages(GrantBatch.class);
        requestGrant(0);
        advanceMicros(1000);

        requestGrant(ageMicros);

        assertThat(leader.takeMessages(GrantBatch.class)).hasSize(batchCount);
    }

    @ParameterizedTest
    @CsvSource({"2000, false", "4000, true"})
    void burstTakesItsFallbacksEarlyOnlyIfItsGrantsAreOverdue(long waitMicros, boolean isFunded) {
        wallet.creditAccount(wallet.getAccount(RUNNER_UP), 100 * PRICE);
        List<PendingOffer> offers = new ArrayList<>();
        for (int count = 0; count < 8; count++) {
            offers.add(requestGrant(7200 - waitMicros));
        }
        advanceMicros(waitMicros);

        grants.fundOverdueOffers(clock.getNanos(), STORE_NANOS, _ -> {});

        assertThat(offers).allMatch(pending -> pending.needsFunding() != isFunded);
    }

    @ParameterizedTest
    @CsvSource({"8, 3900, false", "8, 4100, true", "7, 6400, false", "7, 6600, true"})
    void slowDiskGetsHalfOfTheTimeoutOnlyInALateBurst(int offerCount, long waitMicros, boolean isFunded) {
        wallet.creditAccount(wallet.getAccount(RUNNER_UP), 100 * PRICE);
        List<PendingOffer> offers = new ArrayList<>();
        for (int count = 0; count < offerCount; count++) {
            offers.add(requestGrant(0));
        }
        advanceMicros(waitMicros);

        grants.fundOverdueOffers(clock.getNanos(), /* averageStoreNanos= */ 2_000_000, _ -> {});

        assertThat(offers).allMatch(pending -> pending.needsFunding() != isFunded);
    }

    @Test
    void sendsNoEarlyBatchWhileRoundTripsVary() {
        for (int count = 0; count < 64; count++) {
            requestGrant(0);
            advanceMicros(count % 2 == 0 ? 3000 : 1000);
            grants.onGrantReply(createGrantReply(count, WINNER), _ -> {});
        }
        leader.takeMessages(GrantBatch.class);
        requestGrant(0);
        advanceMicros(1000);

        requestGrant(5500);

        assertThat(leader.takeMessages(GrantBatch.class)).hasSize(1);
    }

    private void advanceMicros(long micros) {
        clock.advanceTime(Duration.ofNanos(micros * 1000));
    }

    private PendingOffer requestGrant(long ageMicros) {
        PendingOffer pending = stream.addOffer(createOffer());
        var request = new PendingRequest(new byte[0], clock.getNanos() - ageMicros * 1000, DEADLINE_NANOS, null);
        request.offers = List.of(pending);
        funder.fundOffer(pending);
        grants.requestGrants(request);
        grants.fundOverdueOffers(clock.getNanos(), STORE_NANOS, _ -> {});
        grants.sendBatchIfDue(clock.getNanos());
        return pending;
    }
}
