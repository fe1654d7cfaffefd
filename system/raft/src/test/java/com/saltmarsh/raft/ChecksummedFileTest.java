package com.saltmarsh.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.saltmarsh.wire.Codecs;
import com.saltmarsh.wire.WireReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChecksummedFileTest {
    private final Random random = new Random(1);
    /** The element count and one element are each larger than the stream buffer. */
    private final List<String> content = IntStream.range(0, 150_000)
            .mapToObj(index -> index == 777 ? "x".repeat(500_000) : Integer.toString(random.nextInt()))
            .toList();

    private Path file;

    @BeforeEach
    void writeFile(@TempDir Path directory) throws IOException {
        file = directory.resolve("state");
        ChecksummedFile.write(file, 1, output -> output.writeList(content, (text, _) -> output.writeString(text)));
    }

    @Test
    void doesNotReportContentOfALaterReleaseAsDamaged() throws IOException {
        ChecksummedFile.write(file, 1, output -> output.writeFormatVersion(9));

        assertThatIOException()
                .isThrownBy(() -> ChecksummedFile.read(
                        file, 1, Codecs.deriveCodec(String.class).withVersion(8)::read))
                .isNotInstanceOf(DamagedFileException.class)
                .withMessageContaining("later release");
    }

    @Test
    void streamsContentOfTheExpectedVersion() throws IOException {
        assertThat(readFile(1)).isEqualTo(content);
        assertThatIOException().isThrownBy(() -> readFile(2)).withMessageContaining("formatVersion=1, expected 2");
    }

    @Test
    void refusesAFlippedBitAndTruncation() throws IOException {
        byte[] original = Files.readAllBytes(file);
        byte[] flipped = original.clone();
        flipped[flipped.length / 2] ^= 1;
        for (byte[] damaged : List.of(
                flipped,
                new byte[0],
                Arrays.copyOf(original, original.length / 2),
                Arrays.copyOf(original, original.length - 1))) {
            Files.write(file, damaged);
            assertThatIOException().isThrownBy(() -> readFile(1)).withMessageContaining("is corrupt");
        }
    }

    @Test
    void findsNoTruncatedOrMissingFileIntact() throws IOException {
        ChecksummedFile.write(file, 1, output -> output.writeString("content"));
        assertThat(ChecksummedFile.isIntact(file)).isTrue();
        byte[] original = Files.readAllBytes(file);
        for (int length = 0; length < original.length; length++) {
            Files.write(file, Arrays.copyOf(original, length));
            assertThat(ChecksummedFile.isIntact(file)).as("length=%d", length).isFalse();
        }
        Files.delete(file);
        assertThat(ChecksummedFile.isIntact(file)).isFalse();
    }

    @Test
    void throwsCheckedExceptionWhenFileChangesAfterVerification() {
        assertThatIOException()
                .isThrownBy(() -> ChecksummedFile.read(file, 1, input -> {
                    Uncheck.run(() -> Files.write(file, new byte[0]));
                    return input.readList(WireReader::readString);
                }));
    }

    private List<String> readFile(int version) throws IOException {
        return ChecksummedFile.read(file, version, input -> input.readList(WireReader::readString));
    }
}
