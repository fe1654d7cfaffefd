package com.saltmarsh.raft;

import com.alipay.sofa.jraft.rpc.ProtobufMsgFactory;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.alipay.sofa.jraft.util.StorageOptionsFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.rocksdb.NativeLibraryLoader;

/** Initializes the libraries behind the Raft log, once in each process. */
public final class RaftLibraries {
    /** JRaft's default keeps up to six buffers of 128 MiB in native memory, and flushes none before two are full. */
    private static final long WRITE_BUFFER_BYTES = 16 << 20;

    private static final int MAX_WRITE_BUFFER_COUNT = 4;

    /**
     * RocksDB keeps its write-ahead log until every column family is flushed, and that of the configurations never fills a
     * buffer. A start reads the whole log twice, and JRaft's default limit is 1 GiB.
     */
    static final long MAX_WRITE_AHEAD_LOG_BYTES = 2 * WRITE_BUFFER_BYTES;

    private static boolean isLoaded;

    private RaftLibraries() {}

    /** Does on another thread what the first {@link RaftLog} would do, which shortens a start. See journal/failover.md. */
    public static void startLoading() {
        Thread.ofPlatform().daemon().name("load-jraft").start(RaftLibraries::loadJRaft);
    }

    /** Must run before any JRaft class is initialized. */
    static synchronized void loadJRaft() {
        if (isLoaded) {
            return;
        }
        // JRaft sizes its global pools for hundreds of groups per process. This process has one group.
        System.getProperties().putIfAbsent("jraft.available_processors", "1");
        System.getProperties().putIfAbsent("jraft.append.entries.threads.send", "4");
        // RocksDB deletes its extracted 13 MB library only at a normal exit, so each crash would leak one copy.
        try {
            Path directory = Files.createTempDirectory("saltmarsh-rocksdb");
            try {
                NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
            } finally {
                FileUtils.deleteQuietly(directory.toFile());
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        StorageOptionsFactory.registerRocksDBColumnFamilyOptions(
                RocksDBLogStorage.class,
                StorageOptionsFactory.getDefaultRocksDBColumnFamilyOptions()
                        .setWriteBufferSize(WRITE_BUFFER_BYTES)
                        .setMaxWriteBufferNumber(MAX_WRITE_BUFFER_COUNT)
                        .setMinWriteBufferNumberToMerge(1));
        StorageOptionsFactory.registerRocksDBOptions(
                RocksDBLogStorage.class,
                StorageOptionsFactory.getDefaultRocksDBOptions().setMaxTotalWalSize(MAX_WRITE_AHEAD_LOG_BYTES));
        ProtobufMsgFactory.load();
        isLoaded = true;
    }
}
