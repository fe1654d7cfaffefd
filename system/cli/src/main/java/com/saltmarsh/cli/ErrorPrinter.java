package com.saltmarsh.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.saltmarsh.campaign.JsonErrors;
import com.saltmarsh.process.UsageException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints a failure as one line. A programming error, or any error under SALTMARSH_DEBUG, adds its stack trace. */
final class ErrorPrinter {
    private ErrorPrinter() {}

    /** Returns the exit status. */
    static int printUsageError(ParameterException exception) {
        CommandLine command = exception.getCommandLine();
        command.getErr().println("error: " + exception.getMessage());
        UnmatchedArgumentException.printSuggestions(exception, command.getErr());
        command.getErr()
                .println("Run '%s --help' for usage."
                        .formatted(command.getCommandSpec().qualifiedName()));
        return ExitCode.USAGE;
    }

    /** Returns the exit status. */
    static int printFailure(Throwable exception, CommandLine command) {
        Throwable cause = exception.getCause();
        if (cause != null
                && (exception instanceof CompletionException
                        || exception instanceof ExecutionException
                        || (exception instanceof UncheckedIOException
                                && cause.toString().equals(exception.getMessage())))) {
            return printFailure(cause, command);
        }
        if (exception instanceof UsageException) {
            return printUsageError(new ParameterException(command, exception.getMessage()));
        }
        command.getErr().println("error: " + describeException(exception));
        if (isProgrammingError(exception) || System.getenv("SALTMARSH_DEBUG") != null) {
            exception.printStackTrace(command.getErr());
        }
        return ExitCode.SOFTWARE;
    }

    private static String describeException(Throwable exception) {
        return switch (exception) {
            case NoSuchFileException missing -> missing.getFile() + ": no such file or directory";
            case AccessDeniedException denied -> denied.getFile() + ": permission denied";
            case FileAlreadyExistsException existing -> existing.getFile() + ": the file already exists";
            case NotDirectoryException file -> file.getFile() + ": not a directory";
            case JsonProcessingException json -> "malformed JSON: " + JsonErrors.describeError(json);
            default -> Objects.requireNonNullElse(exception.getMessage(), exception.toString());
        };
    }

    private static boolean isProgrammingError(Throwable exception) {
        return switch (exception) {
            case IllegalArgumentException _, IllegalStateException _, UncheckedIOException _ -> false;
            case RuntimeException _ -> !exception.getClass().getName().startsWith("com.saltmarsh.");
            default -> exception instanceof Error;
        };
    }
}
