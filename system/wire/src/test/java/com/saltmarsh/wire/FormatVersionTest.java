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
    void writesOlderVersionThatOlderReaderReads() {
        Codec<NewRow> codec = Codecs.deriveCodec(NewRow.class).withVersion(1);

        assertThat(OLD_CODEC.decode(codec.encode(new NewRow(7, new Limit(0, List.of()), "a"))))
                .isEqualTo(new OldRow(7, "a"));
        assertThatThrownBy(() -> codec.encode(NEW_ROW))
                .isInstanceOf(VersionTooOldException.class)
                .hasMessage("NewRow.limit needs cluster version 2, but version 1 is in use");
    }

    @Since(3)
    public record NewVariant() {}

    @Test
    void findsOldestVersionThatHoldsAValue() {
        Codec<Record> codec = Codecs.deriveUnionCodec(List.of(OldRow.class, NewRow.class, NewVariant.class));
        var versions = new VersionRange(1, 4);

        assertThat(codec.findOldestVersion(new OldRow(7, "a"), versions)).isEqualTo(1);
        assertThat(codec.findOldestVersion(NEW_ROW, versions)).isEqualTo(2);
        assertThat(codec.findOldestVersion(new NewVariant(), versions)).isEqualTo(3);
    }

    @Test
    void refusesNewerData() {
        assertThatThrownBy(() -> OLD_CODEC.decode(NEW_CODEC.encode(NEW_ROW)))
                .isInstanceOf(WireFormatException.class)
                .hasMessageContaining("formatVersion=2");
    }
}
