package com.saltmarsh.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class WireReaderTest {
    @Property(seed = "1", tries = 200)
    void readsWhatWasWritten(@ForAll long number, @ForAll byte[] bytes, @ForAll List<Integer> integers) {
        var writer = new WireWriter(1);
        writer.writeLong(number);
        writer.writeFixedLong(number);
        writer.writeBytes(bytes);
        writer.writeList(integers, (integer, output) -> output.writeInt(integer));

        var reader = new WireReader(writer.toByteArray());
        assertThat(reader.readLong()).isEqualTo(number);
        assertThat(reader.readFixedLong()).isEqualTo(number);
        assertThat(reader.readBytes()).isEqualTo(bytes);
        assertThat(reader.readList(WireReader::readInt)).isEqualTo(integers);
        assertThat(reader.hasRemaining()).isFalse();
    }

    @Test
    void readsIntegersOfEveryLengthBeforeAnyBytes() {
        for (int bitCount = 0; bitCount < Long.SIZE; bitCount++) {
            for (long number : new long[] {1L << bitCount, (1L << bitCount) - 1, 0xA5C3_96F0_1E78_B42DL >>> bitCount}) {
                for (long padding : new long[] {0, -1}) {
                    var writer = new WireWriter();
                    writer.writeLong(number);
                    writer.writeFixedLong(padding);

                    var reader = new WireReader(writer.toByteArray());
                    assertThat(reader.readLong()).isEqualTo(number);
                    assertThat(reader.readFixedLong()).isEqualTo(padding);
                }
            }
        }
    }

    @Test
    void rejectsLengthBeyondInput() {
        var writer = new WireWriter();
        writer.writeInt(Integer.MAX_VALUE);
        assertThatThrownBy(new WireReader(writer.toByteArray())::readBytes)
                .isInstanceOf(WireFormatException.class)
                .hasMessageContaining("byteCount=2147483647");
    }
}
