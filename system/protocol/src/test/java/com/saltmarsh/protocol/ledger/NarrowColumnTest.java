package com.saltmarsh.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NarrowColumnTest {
    private static final long[] VALUES = {
        0,
        1,
        -1,
        Integer.MAX_VALUE,
        Integer.MAX_VALUE + 1L,
        Integer.MIN_VALUE,
        Integer.MIN_VALUE - 1L,
        1L << 32,
        -1L << 60
    };

    @Test
    void hasTheValuesAndStoredFormOfALongColumn() {
        var random = new SplittableRandom(1);
        var column = new NarrowColumn();
        var expected = new LongColumn();
        for (int step = 0; step < 2_000; step++) {
            NarrowColumn copy = column.copy();
            byte[] previousBytes = encodeColumn(column);
            int index = random.nextInt(8);
            long delta = VALUES[random.nextInt(VALUES.length)] - expected.get(index);

            assertThat(column.add(index, delta)).isEqualTo(expected.add(index, delta));

            var expectedBytes = new WireWriter();
            expected.write(expectedBytes);
            assertThat(encodeColumn(column)).isEqualTo(expectedBytes.toByteArray());
            assertThat(encodeColumn(copy)).isEqualTo(previousBytes);
            assertThat(encodeColumn(NarrowColumn.read(new WireReader(previousBytes))))
                    .isEqualTo(previousBytes);
        }
    }

    private static byte[] encodeColumn(NarrowColumn column) {
        var output = new WireWriter();
        column.write(output);
        return output.toByteArray();
    }
}
