package com.saltmarsh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class CommandTreeTest {
    @Test
    void givesEveryCommandAnExample() {
        assertThat(listCommands(Main.createCommandLine())
                        .filter(command -> command.usageMessage().footer().length == 0)
                        .map(CommandSpec::qualifiedName))
                .isEmpty();
    }

    @Test
    void offersJsonOnEveryCommandThatPrintsResult() {
        assertThat(listCommands(Main.createCommandLine())
                        .filter(command -> command.subcommands().isEmpty() && command.findOption("--json") == null)
                        .map(CommandSpec::name))
                .containsExactlyInAnyOrder("gateway", "bidder");
    }

    private static Stream<CommandSpec> listCommands(CommandLine parent) {
        return parent.getSubcommands().values().stream()
                .filter(command -> !command.getCommandSpec().helpCommand())
                .flatMap(command -> Stream.concat(Stream.of(command.getCommandSpec()), listCommands(command)));
    }
}
