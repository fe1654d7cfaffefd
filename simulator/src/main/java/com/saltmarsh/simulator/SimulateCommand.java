package com.saltmarsh.simulator;

import com.saltmarsh.simulator.fault.FaultsCommand;
import com.saltmarsh.simulator.fleet.FleetCommand;
import com.saltmarsh.simulator.slice.SlicesCommand;
import picocli.CommandLine;

/** The entry point of {@code bin/simulate}. */
@CommandLine.Command(
        name = "simulate",
        description = "Runs the production protocol code in a deterministic simulation.",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT,
        subcommands = {FaultsCommand.class, FleetCommand.class, SlicesCommand.class})
public final class SimulateCommand {
    private SimulateCommand() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulateCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }
}
