package com.saltmarsh.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The tests of every binary format. Each subclass has a golden file of checksums. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
public abstract class CodecContract {
    private static final int SAMPLE_COUNT = 25;

    /** One record type, and the codec that it is written with. */
    protected record Format<T>(Class<T> baseType, Class<?> variant, Codec<T> codec) {
        T createSample(long seed) {
            return baseType.cast(ValueGenerator.createValue(variant, seed));
        }

        byte[] encodeSample(long seed) {
            return codec.encode(createSample(seed));
        }

        @Override
        public String toString() {
            return baseType.getSimpleName() + " " + variant.getSimpleName();
        }
    }

    protected abstract Path getGoldenFile();

    protected abstract Stream<Format<?>> listFormats();

    @ParameterizedTest
    @MethodSource("listFormats")
    void decodesWhatItEncoded(Format<?> format) {
        for (int seed = 0; seed < SAMPLE_COUNT; seed++) {
            var input = new WireReader(format.encodeSample(seed));
            Object decoded = format.codec().read(input);

            assertThat(decoded)
                    .as("seed=%d", seed)
                    .usingRecursiveComparison()
                    // It travels only on the in-memory connection of an embedded bidder.
                    .ignoringFieldsMatchingRegexes(".*\\.ranking")
                    .withComparatorForType(Comparator.comparing(Amounts::toString), Amounts.class)
                    .withEqualsForType(
                            (first, second) -> listValues(first).equals(listValues(second)), LongColumn.class)
                    .withEqualsForType(ByteRange::equals, ByteRange.class)
                    .withEqualsForType(Arrays::equals, byte[].class)
                    .withEqualsForType(Arrays::equals, long[].class)
                    .isEqualTo(format.createSample(seed));
            assertThat(decoded).isInstanceOf(format.variant());
            assertThat(input.hasRemaining()).isFalse();
        }
    }

    @ParameterizedTest
    @MethodSource("listFormats")
    void refusesTruncatedInput(Format<?> format) {
        var random = new SplittableRandom(1);
        for (int seed = 0; seed < SAMPLE_COUNT; seed++) {
            byte[] bytes = format.encodeSample(seed);
            byte[] prefix = Arrays.copyOf(bytes, random.nextInt(bytes.length));

            assertThatThrownBy(() -> format.codec().decode(prefix)).isInstanceOf(WireFormatException.class);
        }
    }

    /** Codecs are derived from record declarations, so an ordinary edit can make existing data unreadable. */
    @Test
    void formatsMatchTheGoldenFile() throws IOException {
        List<String> checksums = listFormats()
                .map(format -> format + " " + computeChecksum(format))
                .sorted()
                .toList();
        if (Boolean.getBoolean("updateGolden")) {
            Files.write(getGoldenFile(), checksums);
        }

        assertThat(checksums)
                .as("""
                A binary format changed. If a release has the old form, raise the version of its file or protocol. Then run:
                bin/maven -q test -Dtest=%s -DupdateGolden""", getClass().getSimpleName())
                .containsExactlyInAnyOrderElementsOf(Files.readAllLines(getGoldenFile()));
    }

    private static String computeChecksum(Format<?> format) {
        var checksum = new CRC32C();
        for (int seed = 0; seed < SAMPLE_COUNT; seed++) {
            checksum.update(format.encodeSample(seed));
        }
        listEnumConstants(format.variant()).forEach(name -> checksum.update(name.getBytes(UTF_8)));
        return "%08x".formatted(checksum.getValue());
    }

    /** An enum is written as its ordinal, so the order of its constants is part of the format. */
    private static Stream<String> listEnumConstants(Type type) {
        return switch (type) {
            case ParameterizedType list -> listEnumConstants(list.getActualTypeArguments()[0]);
            case Class<?> enumeration
            when enumeration.isEnum() ->
                Stream.of(enumeration.getEnumConstants()).map(String::valueOf);
            case Class<?> record
            when record.isRecord() ->
                Stream.of(record.getRecordComponents())
                        .flatMap(component -> listEnumConstants(component.getGenericType()));
            default -> Stream.empty();
        };
    }

    protected static <T> Stream<Format<?>> listVariants(Class<T> baseType, Codec<T> codec) {
        return ValueGenerator.listVariants(baseType).map(variant -> new Format<>(baseType, variant, codec));
    }

    private static Map<Integer, Long> listValues(LongColumn column) {
        Map<Integer, Long> values = new HashMap<>();
        column.forEachNonZero(values::put);
        return values;
    }
}
