package com.saltmarsh.receipt.storage;

import com.saltmarsh.receipt.archive.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Keeps objects as files under {@code root}. It never creates {@code root}, which may be a missing mount. */
public record DirectoryObjectStore(Path root) implements ObjectStore {
    private static final String TEMPORARY_PREFIX = ".";
    private static final String TEMPORARY_SUFFIX = ".tmp";

    /** Captures the object's name with the suffix. Release 0.2.0 wrote neither. */
    private static final Pattern TEMPORARY_NAME = Pattern.compile("\\.[0-9a-f-]{36}(.*)");

    private static final int PAGE_SIZE = 10_000;

    @Override
    public void putObject(String directory, String name, Path source) throws IOException {
        Path parent = resolveDirectory(directory);
        // Each level is created separately, so that its name is synced.
        Path ancestor = root;
        for (Path element : root.relativize(parent)) {
            ancestor = ancestor.resolve(element);
            FileAccess.createDirectory(ancestor);
        }
        Path file = parent.resolve(TEMPORARY_PREFIX + UUID.randomUUID() + name + TEMPORARY_SUFFIX);
        try {
            try (InputStream input = Files.newInputStream(source);
                    FileChannel channel =
                            FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
                // The directory can share its disk with a log, whose syncs must not queue behind much data.
                for (byte[] chunk = input.readNBytes(Segment.CHUNK_BYTES);
                        chunk.length > 0;
                        chunk = input.readNBytes(Segment.CHUNK_BYTES)) {
                    FileAccess.writeBytes(channel, channel.size(), ByteBuffer.wrap(chunk));
                    channel.force(false);
                }
            }
            Files.move(file, parent.resolve(name), StandardCopyOption.ATOMIC_MOVE);
            FileAccess.syncDirectory(parent);
        } finally {
            Files.deleteIfExists(file);
        }
    }

    @Override
    public InputStream openObject(String directory, String name) throws IOException {
        return Files.newInputStream(resolveDirectory(directory).resolve(name));
    }

    @Override
    public void syncNames(String directory) throws IOException {
        FileAccess.syncDirectory(resolveDirectory(directory));
    }

    @Override
    public List<String> listNames(String directory, String afterName) throws IOException {
        try (Stream<Path> files = Files.list(resolveDirectory(directory))) {
            NavigableSet<String> names = new TreeSet<>();
            files.map(file -> file.getFileName().toString())
                    .filter(name -> !name.startsWith(TEMPORARY_PREFIX) && name.compareTo(afterName) > 0)
                    .forEach(name -> {
                        if (names.add(name) && names.size() > PAGE_SIZE) {
                            names.removeLast();
                        }
                    });
            return List.copyOf(names);
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (UncheckedIOException exception) {
            throw exception.getCause();
        }
    }

    @Override
    public void deleteObject(String directory, String name) throws IOException {
        Files.deleteIfExists(resolveDirectory(directory).resolve(name));
    }

    @Override
    public void deletePartialUploads(String directory, String beforeName) throws IOException {
        if (isDirectoryAbsent(directory)) {
            return;
        }
        for (Path file : FileAccess.listFiles(resolveDirectory(directory))) {
            Matcher name = TEMPORARY_NAME.matcher(file.getFileName().toString());
            if (name.matches() && name.group(1).compareTo(beforeName) < 0) {
                Files.deleteIfExists(file);
            }
        }
    }

    @Override
    public boolean isDirectoryAbsent(String directory) throws IOException {
        return !Files.isDirectory(resolveDirectory(directory));
    }

    @Override
    public Object readStorageKey() throws IOException {
        return Files.readAttributes(resolveDirectory("."), "unix:dev,ino");
    }

    private Path resolveDirectory(String directory) throws IOException {
        if (!Files.isDirectory(root)) {
            throw new IOException("archive directory=%s does not exist; create or mount it".formatted(root));
        }
        return root.resolve(directory);
    }
}
