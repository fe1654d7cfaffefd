package com.saltmarsh.cluster;

import com.saltmarsh.process.DataDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * One entry of {@code cluster.json}.
 *
 * @param pid the JVM's process id when the file was written, or 0 before the first start
 * @param command the argument vector that runs the node in the foreground
 */
public record ClusterNode(String name, NodeRole role, long pid, String httpUrl, String dataDir, List<String> command) {
    /** Returns the node's process, whoever started it. */
    public Optional<ProcessHandle> findProcess() {
        OptionalLong lockHolder = findLockHolder(Path.of(dataDir));
        if (lockHolder.isPresent()) {
            return ProcessHandle.of(lockHolder.getAsLong()).or(this::findRecordedProcess);
        }
        return findRecordedProcess();
    }

    /** Finds a JVM that has not locked its directory yet. The arguments distinguish it from a reused pid. */
    private Optional<ProcessHandle> findRecordedProcess() {
        return ProcessHandle.of(pid)
                .filter(process -> process.info()
                        .arguments()
                        .filter(arguments -> List.of(arguments).containsAll(List.of(role.getLabel(), name, dataDir)))
                        .isPresent());
    }

    /** Synchronized, because one JVM may not request overlapping locks on a file. */
    private static synchronized OptionalLong findLockHolder(Path dataDirectory) {
        try {
            return DataDirectory.findRunningPid(dataDirectory);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    int getHttpPort() {
        return URI.create(httpUrl).getPort();
    }

    int getPeerPort() {
        return getHttpPort() + 1;
    }

    public int getRaftPort() {
        return getHttpPort() + 2;
    }

    IntStream getPorts() {
        return IntStream.range(getHttpPort(), getHttpPort() + role.getPortCount());
    }

    Path getLogFile() {
        return Path.of(dataDir).resolveSibling("logs").resolve(name + ".log");
    }

    ClusterNode withPid(long newPid) {
        return new ClusterNode(name, role, newPid, httpUrl, dataDir, command);
    }
}
