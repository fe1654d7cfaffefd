package com.saltmarsh.receipt.archive;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** Immutable objects by directory and name, in storage that all nodes share. Any thread may call any method. */
public interface ObjectStore {
    int PAGE_SIZE = 1000;

    /** Stores the object atomically and durably. */
    void putObject(String directory, String name, byte[] content) throws IOException;

    InputStream openObject(String directory, String name) throws IOException;

    /** Returns the next names above {@code afterName} in ascending order: at most {@link #PAGE_SIZE}, and none only at the end. */
    List<String> listNames(String directory, String afterName) throws IOException;

    /** Succeeds if the object does not exist. */
    void deleteObject(String directory, String name) throws IOException;
}
