package com.saltmarsh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The result of one process. */
record CommandRun(int exitStatus, String output, String errors) {
    /** Returns the command line of {@code bin/saltmarsh} with the space-separated {@code words}, then {@code arguments}. */
    static List<String> createCommand(String words, Object... arguments) {
        return Stream.concat(
                        Stream.of(("../../bin/saltmarsh " + words).split(" ", -1)),
                        Stream.of(arguments).map(Object::toString))
                .toList();
    }

    /** Runs {@code bin/saltmarsh} on the local cluster in {@code dataDirectory}. */
    static CommandRun runSaltmarsh(Path dataDirectory, String words, Object... arguments) throws IOException {
        return runProcess(
                Map.of("SALTMARSH_DATA_DIR", dataDirectory.toString()),
                createCommand(words, arguments).toArray());
    }

    /** Reads standard output through a pipe to its end, so it would block if a node inherited that pipe. */
    static CommandRun runProcess(Map<String, String> environment, Object... command) throws IOException {
        Path errorFile = Files.createTempFile("saltmarsh-stderr-", ".txt");
        try {
            var builder = new ProcessBuilder(
                    Arrays.stream(command).map(Object::toString).toList());
            builder.environment().keySet().removeIf(name -> name.startsWith("SALTMARSH_"));
            builder.environment().putAll(environment);
            Process process = builder.redirectError(errorFile.toFile()).start();
            String output = process.inputReader().readAllAsString();
            return new CommandRun(process.onExit().join().exitValue(), output, Files.readString(errorFile));
        } finally {
            Files.delete(errorFile);
        }
    }

    /** Returns standard output. */
    String expectSuccess() {
        assertThat(exitStatus).as("%s%s", output, errors).isZero();
        return output;
    }

    /** Returns standard error. */
    String expectUsageError() {
        assertThat(exitStatus).as("%s%s", output, errors).isEqualTo(2);
        return errors;
    }

    /** Returns standard error. */
    String expectFailure() {
        assertThat(exitStatus).as("%s%s", output, errors).isEqualTo(1);
        return errors;
    }
}
