package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.model.LongColumn;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongColumnTest {
    private static final int SIZE = 4_000;

    @Test
    void stridedAccessEqualsArrayAndLeavesCopiesUnchanged() {
        var random = new SplittableRandom(1);
        var column = new LongColumn();
        long[] expected = new long[SIZE];
        for (int step = 0; step < 200; step++) {
            int firstIndex = random.nextInt(1_000);
            int stride = 1 + random.nextInt(9);
            int count = random.nextInt(300);
            int sign = random.nextBoolean() ? 1 : -1;
            long[] amounts = random.longs(count + 1, 0, 1_000).toArray();
            long[] output = new long[count];
            long[] previous = expected.clone();
            LongColumn copy = column.copy();

            column.getStrided(firstIndex, stride, output, count);
            column.addStrided(firstIndex, stride, sign, amounts, count);

            for (int position = 0; position < count; position++) {
                assertThat(output[position]).isEqualTo(previous[firstIndex + position * stride]);
                expected[firstIndex + position * stride] += sign * amounts[position];
            }
            assertThat(listValues(column)).isEqualTo(expected);
            assertThat(listValues(copy)).isEqualTo(previous);
        }
    }

    private static long[] listValues(LongColumn column) {
        return IntStream.range(0, SIZE).mapToLong(column::get).toArray();
    }
}
