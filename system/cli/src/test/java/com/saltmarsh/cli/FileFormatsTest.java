package com.saltmarsh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class FileFormatsTest {
    @ParameterizedTest
    @CsvSource({
        "bids, csv",
        "--json bids, ndjson",
        "--json /dev/stdout, ndjson",
        "--json bids.CSV.gz, csv",
        "--json --format=CSV bids, csv"
    })
    void jsonOptionSelectsFormatUnlessExtensionOrFormatOptionDoes(String arguments, String expectedFormat) {
        String[] words = arguments.split(" ");

        var command = CommandLine.populateCommand(new ReceiptsCommand.Export(), words);

        assertThat(command.selectExportFormat(words[words.length - 1])).isEqualTo(expectedFormat);
    }

    @ParameterizedTest
    @CsvSource({
        "x.parquet, csv",
        "x.PARQUET.gz, csv",
        "x.csv.zst, csv",
        "x.tar.gz, backup",
        "x.gz.gz, csv",
        "x.tsv, csv",
        "x.xlsx, csv",
        "x.csv, ndjson",
        "x.json, csv",
        "x.csv.gz, backup",
        "x.zip, record"
    })
    void refusesNameOfAnotherFormat(String file, String format) {
        assertThatThrownBy(() -> FileFormats.requireName(file, format)).hasMessageContainingAll(file, "." + format);
    }

    @ParameterizedTest
    @CsvSource({
        "x.csv, csv",
        "X.CSV.GZ, csv",
        "x.jsonl.gz, ndjson",
        "-, csv",
        "/dev/stdout, csv",
        "/tmp/tmp.Xa81b2, csv",
        "a.zip/bids, csv",
        "bids.2027-01, ndjson",
        "wallet.backup.gz, backup"
    })
    void acceptsNameThatPromisesNoOtherFormat(String file, String format) {
        assertThatCode(() -> FileFormats.requireName(file, format)).doesNotThrowAnyException();
    }

    @Test
    void refusesGzipNameOfUncompressedFormat() {
        assertThatThrownBy(() -> FileFormats.requireUncompressedName("run.record.gz", "record"))
                .hasMessageContaining("not compressed");
    }

    @Test
    void savesCompressedDownloadAndCountsItsBytes(@TempDir Path directory) throws IOException {
        byte[] content = "row\n".repeat(100_000).getBytes(StandardCharsets.UTF_8);
        Path file = directory.resolve("x.csv.gz");

        long byteCount = FileDownload.saveStream(new ByteArrayInputStream(content), file, true);

        assertThat(file).hasSize(byteCount);
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
            assertThat(input).hasBinaryContent(content);
        }
    }
}
