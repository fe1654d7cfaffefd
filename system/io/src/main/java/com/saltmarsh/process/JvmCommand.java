package com.saltmarsh.process;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the command that starts a node, with the JVM options and the cache that {@code bin/saltmarsh} uses. */
public final class JvmCommand {
    private static final String COMMON_OPTIONS = "conf/common.jvm";

    private JvmCommand() {}

    /** Returns the arguments up to and including {@code role}. The caller appends the node's options. */
    public static List<String> createCommand(String role) {
        Path root = findInstallationRoot();
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + root.resolve(COMMON_OPTIONS),
                "@" + root.resolve("conf/" + role + ".jvm")));
        String cacheDirectory = System.getenv().getOrDefault("SALTMARSH_CACHE_DIR", "");
        Path cache = Path.of(cacheDirectory, role + ".aot").toAbsolutePath();
        if (!cacheDirectory.isEmpty() && Files.exists(cache)) {
            command.add("-XX:AOTCache=" + cache);
        }
        command.addAll(List.of(
                "-Djava.io.tmpdir="
                        + Path.of(System.getProperty("java.io.tmpdir")).toAbsolutePath(),
                "-cp",
                getClassPath(),
                "com.saltmarsh.cli.Main",
                role));
        return command;
    }

    /** Returns the class path of a node. */
    public static String getClassPath() {
        Path codeSource = getCodeSource();
        return codeSource.endsWith("saltmarsh.jar") ? codeSource.toString() : System.getProperty("java.class.path");
    }

    private static Path getCodeSource() {
        return Path.of(URI.create(JvmCommand.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toString()));
    }

    /** Returns the checkout or the unpacked release archive. */
    public static Path findInstallationRoot() {
        Path codeSource = getCodeSource();
        for (Path directory = codeSource.getParent(); directory != null; directory = directory.getParent()) {
            if (Files.exists(directory.resolve(COMMON_OPTIONS))) {
                return directory;
            }
        }
        throw new IllegalStateException("no directory above %s contains %s".formatted(codeSource, COMMON_OPTIONS));
    }
}
