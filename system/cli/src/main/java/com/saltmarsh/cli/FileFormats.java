package com.saltmarsh.cli;

import com.saltmarsh.process.UsageException;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.commons.io.FilenameUtils;

/** Keeps a file's content consistent with its name. A name whose extension is no known format permits any content. */
final class FileFormats {
    private static final String GZIP_SUFFIX = ".gz";

    private static final Map<String, String> FORMATS_BY_EXTENSION =
            Map.of("csv", "csv", "ndjson", "ndjson", "jsonl", "ndjson", "json", "ndjson");
    private static final Set<String> WORKBOOK_EXTENSIONS = Set.of("xls", "xlsx", "xlsm", "xlsb", "ods", "numbers");

    /** The archives, compression formats, tables and documents that no command writes. */
    private static final Set<String> UNSUPPORTED_EXTENSIONS = Set.of("""
            7z br bz bz2 bzip2 deflate gz gzip lz lz4 lzma lzo rar snappy sz tar tbz2 tgz txz tzst xz z zip zlib zst zstd
            arrow arrows avro bson cbor db dbf duckdb feather h5 hdf5 ipc msgpack orc parq parquet pb pickle pkl pq psv
            sql sqlite sqlite3 tab tsv doc docx htm html md pdf png svg toml xml yaml yml""".split("\\s"));

    private FileFormats() {}

    static boolean isGzip(String file) {
        return file.toLowerCase(Locale.ROOT).endsWith(GZIP_SUFFIX);
    }

    /**
     * Throws unless a file of {@code format}, gzipped or not, may have the name {@code file}.
     *
     * @param format also the extension that the error suggests
     */
    static void requireName(String file, String format) {
        String name = file.toLowerCase(Locale.ROOT);
        String extension = FilenameUtils.getExtension(
                isGzip(name) ? name.substring(0, name.length() - GZIP_SUFFIX.length()) : name);
        if (WORKBOOK_EXTENSIONS.contains(extension) && format.equals("csv")) {
            throw new UsageException(
                    "cannot write the workbook %s; export to a .csv file, which spreadsheets open".formatted(file));
        }
        if (WORKBOOK_EXTENSIONS.contains(extension)
                || UNSUPPORTED_EXTENSIONS.contains(extension)
                || !FORMATS_BY_EXTENSION.getOrDefault(extension, format).equals(format)) {
            throw new UsageException("cannot write %s: the output has format=%s, not %s; end the name in .%s"
                    .formatted(file, format, extension, format));
        }
    }

    /** Like {@link #requireName}, for a format that is never compressed. */
    static void requireUncompressedName(String file, String format) {
        if (isGzip(file)) {
            throw new UsageException(
                    "cannot write %s: the output is not compressed; end the name in .%s".formatted(file, format));
        }
        requireName(file, format);
    }
}
