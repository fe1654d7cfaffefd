package com.saltmarsh.receipt.storage;

import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import com.saltmarsh.wire.WireWriter;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A durable copy of a table of the ledger, for a restore. Entries are appended in version order, so any wallet replica can
 * continue the copy, also after a damaged part was dropped. Thread-safe.
 */
public final class ChangeFile {
    /** A page ends with the entry that reaches this size. Each is synced, so the log's syncs never queue behind much data. */
    public static final int PAGE_BYTES = 256 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(ChangeFile.class);
    private static final Codec<Page> PAGE_CODEC = Codecs.deriveCodec(Page.class).withVersion(1);
    private static final long MIN_COMPACTION_BYTES = 1 << 20;
    private static final long MAX_BLOCK_BYTES = 64 << 20;

    /** A value that replaces the earlier versions of its key. */
    @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
    public record Entry(int key, long version, byte[] bytes) {}

    /** The first of the entries above {@code afterVersion} in a table whose highest version is {@code tableVersion}. */
    public record Page(long afterVersion, long tableVersion, List<Entry> entries) {
        /** Returns whether this page and its predecessors hold the whole table. */
        public boolean isLast() {
            return !entries.isEmpty() && entries.getLast().version() == tableVersion;
        }
    }

    /** The version after which the copy continues, and the latest at which it was whole. */
    public record Status(long lastVersion, long completeVersion) {}

    /** A page of the file, and the offset of the next. */
    public record StoredPage(Page page, long nextOffset) {}

    private final StoreDirectory directory;
    private final Path file;
    private final Int2LongOpenHashMap versionsByKey = new Int2LongOpenHashMap();
    private final Int2LongOpenHashMap byteCountsByKey = new Int2LongOpenHashMap();
    private boolean isLoaded;
    private Status status = new Status(0, 0);
    private long tableVersion;
    private long endOffset;
    private long liveBytes;

    ChangeFile(StoreDirectory directory, Path file) {
        this.directory = directory;
        this.file = file;
    }

    /** Stores the new entries of {@code page} durably, unless entries before it are missing. */
    public synchronized Status appendPage(Page page) throws IOException {
        loadFile();
        List<Entry> entries = page.entries().stream()
                .filter(entry -> entry.version() > status.lastVersion())
                .toList();
        if (entries.isEmpty() || page.afterVersion() > status.lastVersion()) {
            return status;
        }
        // A gateway still bids on its reserved space, so a change of one page, such as a pause, may use that too.
        if (!page.isLast()) {
            directory.requireSpaceForCopies();
        }
        // Pages of a later table omit the entries that it has replaced, so an earlier table cannot complete them.
        var newPage = new Page(status.lastVersion(), Math.max(tableVersion, page.tableVersion()), entries);
        try (var channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            long nextOffset = writePage(channel.truncate(endOffset), endOffset, newPage);
            channel.force(false);
            if (endOffset == 0) {
                directory.syncNames();
            }
            indexPage(new StoredPage(newPage, nextOffset));
        }
        if (newPage.isLast() && endOffset > 2 * liveBytes + MIN_COMPACTION_BYTES) {
            compactFile();
        }
        return status;
    }

    public synchronized StoredPage readPage(long offset) throws IOException {
        try (var channel = FileChannel.open(file)) {
            return requirePage(channel, offset);
        }
    }

    /** Indexes the pages up to the first invalid or unreadable one. */
    private void loadFile() {
        if (isLoaded && file.toFile().length() >= endOffset) {
            return;
        }
        versionsByKey.clear();
        byteCountsByKey.clear();
        status = new Status(0, 0);
        tableVersion = endOffset = liveBytes = 0;
        isLoaded = true;
        if (Files.exists(file)) {
            try (var channel = FileChannel.open(file)) {
                // An earlier process may have ended before its syncs.
                channel.force(false);
                directory.syncNames();
                for (StoredPage page; (page = tryReadPage(channel, endOffset)) != null; ) {
                    indexPage(page);
                }
            } catch (IOException exception) {
                isLoaded = false;
                LOG.warn("Cannot read file={} from offset={}: {}", file, endOffset, exception.toString());
            }
        }
    }

    private void indexPage(StoredPage stored) {
        Page page = stored.page();
        for (Entry entry : page.entries()) {
            versionsByKey.put(entry.key(), entry.version());
            liveBytes += entry.bytes().length - byteCountsByKey.put(entry.key(), entry.bytes().length);
        }
        tableVersion = page.tableVersion();
        status =
                new Status(page.entries().getLast().version(), page.isLast() ? tableVersion : status.completeVersion());
        endOffset = stored.nextOffset();
    }

    private void compactFile() throws IOException {
        Path temporaryFile = directory.createTemporaryFile();
        isLoaded = false;
        try (var input = FileChannel.open(file);
                var output = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
            long outputOffset = 0;
            long pendingBytes = 0;
            List<Entry> entries = new ArrayList<>();
            for (long offset = 0; offset < endOffset; ) {
                StoredPage stored = requirePage(input, offset);
                offset = stored.nextOffset();
                for (Entry entry : stored.page().entries()) {
                    if (versionsByKey.get(entry.key()) == entry.version()) {
                        entries.add(entry);
                        pendingBytes += entry.bytes().length;
                    }
                }
                if (pendingBytes >= PAGE_BYTES || offset == endOffset) {
                    outputOffset = writePage(output, outputOffset, new Page(0, tableVersion, entries));
                    output.force(false);
                    entries.clear();
                    pendingBytes = 0;
                }
            }
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            directory.syncNames();
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    /** Returns the offset after the page. */
    private static long writePage(FileChannel channel, long offset, Page page) throws IOException {
        var payload = new WireWriter();
        PAGE_CODEC.write(page, payload);
        Block block = Block.encode(0, 1, 1, payload);
        FileAccess.writeBytes(channel, offset, block.bytes());
        return offset + block.getByteCount();
    }

    private StoredPage requirePage(FileChannel channel, long offset) throws IOException {
        StoredPage page = tryReadPage(channel, offset);
        if (page == null) {
            isLoaded = false;
            throw new IOException("file=%s is damaged at offset=%d".formatted(file, offset));
        }
        return page;
    }

    private static @Nullable StoredPage tryReadPage(FileChannel channel, long offset) throws IOException {
        ByteBuffer header = FileAccess.readBytes(channel, offset, Block.HEADER_BYTES);
        if (header.limit() < Block.HEADER_BYTES || Block.peekByteCount(header, 0) > MAX_BLOCK_BYTES) {
            return null;
        }
        Block block = Block.tryDecode(0, FileAccess.readBytes(channel, offset, Block.peekByteCount(header, 0)), 0);
        return block == null
                ? null
                : new StoredPage(PAGE_CODEC.read(block.openPayload()), offset + block.getByteCount());
    }
}
