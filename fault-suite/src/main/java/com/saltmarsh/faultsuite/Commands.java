package com.saltmarsh.faultsuite;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Runs system programs. */
final class Commands {
    private Commands() {}

    /** Waits for the program, and throws with its output unless its exit status is 0. */
    static void runCommand(Object... arguments) throws IOException {
        List<String> command = Stream.of(arguments).map(Object::toString).toList();
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = process.inputReader().readAllAsString();
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException("'%s' failed:%n%s".formatted(String.join(" ", command), output.strip()));
        }
    }

    static void runScript(String script) throws IOException {
        runCommand("sh", "-ec", script);
    }
}
