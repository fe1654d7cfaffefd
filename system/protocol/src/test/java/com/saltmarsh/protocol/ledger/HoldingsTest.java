package com.saltmarsh.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.math.BigInteger;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HoldingsTest {
    private final StandingSlices standing = new StandingSlices();
    private final Holdings holdings = new Holdings();

    @Test
    void totalEqualsSaturatedSumAfterEveryChange() {
        var random = new SplittableRandom(1);
        BigInteger sum = BigInteger.ZERO;
        int saturatedCount = 0;
        for (int step = 0; step < 10_000; step++) {
            int campaignIndex = 1000 * random.nextInt(8);
            long deltaMicros = (random.nextLong(Long.MAX_VALUE) >> (random.nextInt(4) * 10))
                    - holdings.getMicros(standing, campaignIndex);
            holdings.addMicros(standing, campaignIndex, deltaMicros);
            sum = sum.add(BigInteger.valueOf(deltaMicros));

            long expectedMicros = sum.min(BigInteger.valueOf(Long.MAX_VALUE)).longValueExact();
            assertThat(holdings.getTotalMicros()).isEqualTo(expectedMicros);
            saturatedCount += expectedMicros == Long.MAX_VALUE ? 1 : 0;
        }
        assertThat(saturatedCount).isBetween(1, 9_999);
    }

    @Test
    void equalsDenseTableAndHasRowsOnlyForDifferences() {
        int campaignCount = 6;
        var random = new SplittableRandom(2);
        StandingSlices slices = standing;
        Holdings[] leases = {new Holdings(), new Holdings(), new Holdings()};
        long[][] expectedMicros = new long[leases.length][campaignCount];
        for (int step = 0; step < 20_000; step++) {
            int leaseIndex = random.nextInt(leases.length);
            int campaignIndex = random.nextInt(campaignCount);
            Holdings lease = leases[leaseIndex];
            long micros = random.nextInt(3);
            int action = random.nextInt(20);
            if (action == 0) {
                lease.clear(slices, campaignCount);
                expectedMicros[leaseIndex] = new long[campaignCount];
            } else if (action == 1) {
                slices = slices.copy();
                leases[leaseIndex] = lease.copyForLedger(slices);
            } else if (action < 6) {
                for (Holdings holder : leases) {
                    holder.offsetSliceChange(slices, campaignIndex, micros - slices.getSliceMicros(campaignIndex));
                }
                slices.setSliceMicros(campaignIndex, micros);
            } else if (action < 12 && lease.getAdoptedCount() < campaignCount) {
                boolean isPaid = random.nextBoolean();
                int adoptedIndex = lease.getAdoptedCount();
                expectedMicros[leaseIndex][adoptedIndex] += isPaid ? slices.getSliceMicros(adoptedIndex) : 0;
                lease.adoptNextSlice(slices, slices.getSliceMicros(lease.getAdoptedCount()), isPaid);
            } else {
                lease.addMicros(slices, campaignIndex, micros - expectedMicros[leaseIndex][campaignIndex]);
                expectedMicros[leaseIndex][campaignIndex] = micros;
            }
            assertHoldings(slices, leases, expectedMicros);
        }
    }

    private static void assertHoldings(StandingSlices slices, Holdings[] leases, long[][] expectedMicros) {
        int campaignCount = expectedMicros[0].length;
        boolean[] hasDifference = new boolean[campaignCount];
        for (int leaseIndex = 0; leaseIndex < leases.length; leaseIndex++) {
            Holdings lease = leases[leaseIndex];
            long[] heldMicros = IntStream.range(0, campaignCount)
                    .mapToLong(index -> lease.getMicros(slices, index))
                    .toArray();
            assertThat(heldMicros).isEqualTo(expectedMicros[leaseIndex]);
            assertThat(lease.getTotalMicros())
                    .isEqualTo(LongStream.of(heldMicros).sum());
            for (int index = 0; index < campaignCount; index++) {
                hasDifference[index] |=
                        heldMicros[index] != (index < lease.getAdoptedCount() ? slices.getSliceMicros(index) : 0);
            }
        }
        for (int index = 0; index < campaignCount; index++) {
            assertThat(slices.getRow(index) != StandingSlices.NO_ROW).isEqualTo(hasDifference[index]);
            assertThat(slices.getRow(index)).isLessThanOrEqualTo(campaignCount);
        }
    }

    @Test
    void migratesColumnOfEarlierFormat() {
        var column = new LongColumn();
        column.set(0, 7);
        column.set(5000, 9);
        var output = new WireWriter();
        output.writeInt(3);
        column.write(output);
        var input = new WireReader(output.toByteArray());
        input.readFormatVersion(LedgerSnapshot.FORMAT_VERSION);

        Holdings migrated = Holdings.read(input).copyForLedger(standing);

        assertThat(migrated.getMicros(standing, 0)).isEqualTo(7);
        assertThat(migrated.getMicros(standing, 5000)).isEqualTo(9);
        assertThat(migrated.getTotalMicros()).isEqualTo(16);
        assertThat(standing.countRows()).isEqualTo(2);
    }

    @Test
    void copyOfTotalRefusesToReadOneCampaign() {
        holdings.addMicros(standing, 3, 5);
        Holdings copy = holdings.copyTotal();
        holdings.addMicros(standing, 3, 1);

        assertThat(copy.getTotalMicros()).isEqualTo(5);
        assertThatThrownBy(() -> copy.getMicros(standing, 3)).hasMessageContaining("only the total");
    }
}
