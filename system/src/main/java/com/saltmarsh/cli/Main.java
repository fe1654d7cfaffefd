package com.saltmarsh.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The root of the {@code saltmarsh} command tree. */
@Command(
        name = "saltmarsh",
        description = "A bidding fleet with a budget wallet.",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT,
        subcommands = {
            CommandLine.HelpCommand.class,
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Main()).execute(arguments));
    }
}
