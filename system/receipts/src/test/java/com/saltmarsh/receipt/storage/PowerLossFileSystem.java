package com.saltmarsh.receipt.storage;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.WatchService;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.UserPrincipalLookupService;
import java.nio.file.spi.FileSystemProvider;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A view of a real directory that remembers which file contents and directory entries were synced. */
public final class PowerLossFileSystem extends FileSystem {
    private static final class Inode {
        byte[] syncedBytes = new byte[0];
        Map<Path, Inode> syncedEntries = Map.of();
    }

    volatile SyncObservingChannel.SyncListener beforeSync = () -> {};

    private final Path root;
    private final Map<Path, Inode> inodes = new HashMap<>();
    private final Provider provider = new Provider();

    public PowerLossFileSystem(Path root) {
        this.root = root;
    }

    public Path getRoot() {
        return wrapPath(root);
    }

    /** Writes what a power loss would leave. A file system may persist directory entries before they are synced. */
    public synchronized void writeImage(Path outputDirectory, boolean keepsUnsyncedEntries) throws IOException {
        writeEntries(root, outputDirectory, keepsUnsyncedEntries);
    }

    private void writeEntries(Path directory, Path outputDirectory, boolean keepsUnsyncedEntries) throws IOException {
        Map<Path, Inode> entries = keepsUnsyncedEntries ? listEntries(directory) : getInode(directory).syncedEntries;
        for (Map.Entry<Path, Inode> entry : entries.entrySet()) {
            Path target = outputDirectory.resolve(entry.getKey().getFileName());
            if (Files.isDirectory(entry.getKey())) {
                writeEntries(entry.getKey(), Files.createDirectory(target), keepsUnsyncedEntries);
            } else {
                Files.write(target, entry.getValue().syncedBytes);
            }
        }
    }

    private synchronized void recordSync(Path path) throws IOException {
        beforeSync.onSync();
        if (Files.isDirectory(path)) {
            getInode(path).syncedEntries = listEntries(path);
        } else {
            getInode(path).syncedBytes = Files.readAllBytes(path);
        }
    }

    private synchronized void moveFile(Path source, Path target, CopyOption... options) throws IOException {
        Files.move(source, target, options);
        inodes.put(target, inodes.remove(source));
    }

    private Map<Path, Inode> listEntries(Path directory) throws IOException {
        Map<Path, Inode> entries = new HashMap<>();
        FileAccess.listFiles(directory).forEach(path -> entries.put(path, getInode(path)));
        return entries;
    }

    private Inode getInode(Path path) {
        return inodes.computeIfAbsent(path, _ -> new Inode());
    }

    private Path wrapPath(Path path) {
        return (Path) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Path.class}, (_, method, arguments) -> {
                    if (method.getName().equals("getFileSystem")) {
                        return this;
                    }
                    Object result = arguments != null && arguments[0] instanceof Path other
                            ? method.invoke(path, unwrapPath(other))
                            : method.invoke(path, arguments);
                    return result instanceof Path resultPath ? wrapPath(resultPath) : result;
                });
    }

    private static Path unwrapPath(Path path) {
        return Path.of(path.toString()).normalize();
    }

    @Override
    public FileSystemProvider provider() {
        return provider;
    }

    @Override
    public Path getPath(String first, String... more) {
        return wrapPath(Path.of(first, more));
    }

    @Override
    public void close() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isOpen() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isReadOnly() {
        throw new UnsupportedOperationException();
    }

    @Override
    public String getSeparator() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Iterable<Path> getRootDirectories() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Iterable<FileStore> getFileStores() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Set<String> supportedFileAttributeViews() {
        throw new UnsupportedOperationException();
    }

    @Override
    public PathMatcher getPathMatcher(String pattern) {
        throw new UnsupportedOperationException();
    }

    @Override
    public UserPrincipalLookupService getUserPrincipalLookupService() {
        throw new UnsupportedOperationException();
    }

    @Override
    public WatchService newWatchService() {
        throw new UnsupportedOperationException();
    }

    private final class Provider extends FileSystemProvider {
        @Override
        public FileChannel newFileChannel(Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
                throws IOException {
            return new SyncObservingChannel(
                    FileChannel.open(unwrapPath(path), options, attributes), () -> recordSync(unwrapPath(path)));
        }

        @Override
        public SeekableByteChannel newByteChannel(
                Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes) throws IOException {
            return newFileChannel(path, options, attributes);
        }

        @Override
        public DirectoryStream<Path> newDirectoryStream(Path directory, DirectoryStream.Filter<? super Path> filter)
                throws IOException {
            List<Path> paths = FileAccess.listFiles(unwrapPath(directory));
            return new DirectoryStream<>() {
                @Override
                public Iterator<Path> iterator() {
                    return paths.stream()
                            .map(PowerLossFileSystem.this::wrapPath)
                            .iterator();
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public void createDirectory(Path path, FileAttribute<?>... attributes) throws IOException {
            Files.createDirectory(unwrapPath(path), attributes);
        }

        @Override
        public void delete(Path path) throws IOException {
            Files.delete(unwrapPath(path));
        }

        @Override
        public void move(Path source, Path target, CopyOption... options) throws IOException {
            moveFile(unwrapPath(source), unwrapPath(target), options);
        }

        @Override
        public void checkAccess(Path path, AccessMode... modes) throws IOException {
            root.getFileSystem().provider().checkAccess(unwrapPath(path), modes);
        }

        @Override
        public <A extends BasicFileAttributes> A readAttributes(Path path, Class<A> type, LinkOption... options)
                throws IOException {
            return Files.readAttributes(unwrapPath(path), type, options);
        }

        @Override
        public Map<String, Object> readAttributes(Path path, String names, LinkOption... options) throws IOException {
            return Files.readAttributes(unwrapPath(path), names, options);
        }

        @Override
        public String getScheme() {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileSystem newFileSystem(URI uri, Map<String, ?> environment) {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileSystem getFileSystem(URI uri) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Path getPath(URI uri) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void copy(Path source, Path target, CopyOption... options) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isSameFile(Path first, Path second) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isHidden(Path path) {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileStore getFileStore(Path path) {
            throw new UnsupportedOperationException();
        }

        @Override
        public <V extends FileAttributeView> V getFileAttributeView(Path path, Class<V> type, LinkOption... options) {
            return Files.getFileAttributeView(unwrapPath(path), type, options);
        }

        @Override
        public void setAttribute(Path path, String name, Object value, LinkOption... options) {
            throw new UnsupportedOperationException();
        }
    }
}
