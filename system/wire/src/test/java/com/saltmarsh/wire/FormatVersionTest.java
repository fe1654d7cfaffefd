package com.saltmarsh.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

public class FormatVersionTest {
    public record OldRow(long id, String name) {}

    public record Limit(long micros, List<String> names) {}

    public record NewRow(long id, @Since(2) Limit limit, String name) {}

    private static final Codec<OldRow> OLD_CODEC =
            Codecs.deriveCodec(OldRow.class).withVersion(1);
    private static final Codec<NewRow> NEW_CODEC =
            Codecs.deriveCodec(NewRow.class).withVersion(2);
    private static final NewRow NEW_ROW = new NewRow(7, new Limit(5, List.of("b")), "a");

    @Test
    void readsZeroValueForComponentThatOlderDataLacks() {
        assertThat(NEW_CODEC.decode(OLD_CODEC.encode(new OldRow(7, "a"))))
                .isEqualTo(new NewRow(7, new Limit(0, List.of()), "a"));
    }

    @Test
    void readsComponentFromCurrentData() {
        assertThat(NEW_CODEC.decode(NEW_CODEC.encode(NEW_ROW))).isEqualTo(NEW_ROW);
    }

    @Test
    void refusesNewerData() {
        assertThatThrownBy(() -> OLD_CODEC.decode(NEW_CODEC.encode(NEW_ROW)))
                .isInstanceOf(WireFormatException.class)
                .hasMessageContaining("formatVersion=2");
    }
}
