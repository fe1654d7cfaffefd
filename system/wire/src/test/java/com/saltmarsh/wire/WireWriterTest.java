package com.saltmarsh.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WireWriterTest {
    @Test
    void writesEveryStringAsItsUtf8Bytes() {
        var random = new SplittableRandom(1);
        var actual = new WireWriter(1);
        var expected = new WireWriter(1);
        for (int count = 0; count < 5000; count++) {
            var text = new StringBuilder();
            for (int length = random.nextInt(140); length > 0; length--) {
                text.append((char) random.nextInt(random.nextInt(50) > 0 ? 0x80 : 0x80 << random.nextInt(10)));
            }
            actual.writeString(text.toString());
            expected.writeBytes(text.toString().getBytes(StandardCharsets.UTF_8));
        }

        assertThat(actual.toByteArray()).isEqualTo(expected.toByteArray());
    }
}
