package com.saltmarsh.receipt.archive;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;

/** Immutable objects by directory and name, in storage that all nodes share. Any thread may call any method. */
public interface ObjectStore {
    /** Stores the content of {@code source} atomically and durably, without holding it in memory. */
    void putObject(String directory, String name, Path source) throws IOException;

    InputStream openObject(String directory, String name) throws IOException;

    /** Returns a page of the names above {@code afterName} in ascending order, which is empty only at the end. */
    List<String> listNames(String directory, String afterName) throws IOException;

    /** Succeeds if the object does not exist. */
    void deleteObject(String directory, String name) throws IOException;

    /** Deletes what interrupted uploads of names below {@code beforeName} have left. */
    default void deletePartialUploads(String directory, String beforeName) throws IOException {}

    /** Returns whether this storage keeps a directory after its last object, and has no {@code directory}. */
    default boolean isDirectoryAbsent(String directory) throws IOException {
        return false;
    }

    /** Makes the listed names of {@code directory} durable, which an interrupted {@link #putObject} may not have done. */
    default void syncNames(String directory) throws IOException {}

    /** Returns a value that changes when other storage appears at the same address, as after an unmount. */
    default Object readStorageKey() throws IOException {
        return this;
    }
}
