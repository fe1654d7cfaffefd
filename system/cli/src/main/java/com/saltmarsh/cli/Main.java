package com.saltmarsh.cli;

import com.saltmarsh.os.CpuSet;
import com.saltmarsh.os.TemporaryDirectory;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.NameCache;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** The root of the {@code saltmarsh} command tree. */
@Command(
        name = "saltmarsh",
        description = "A bidding fleet with a budget wallet.",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT)
public final class Main {
    private static final Class<?>[] SUBCOMMANDS = {
        DemoCommand.class,
        ClusterCommand.class,
        CampaignCommand.class,
        ListCommand.class,
        SpendCommand.class,
        ReceiptsCommand.class,
        LeaseCommand.class,
        NodeCommand.class,
        LoadCommand.class,
        VerifyCommand.class,
        InitCommand.class,
        CertificateCommand.class,
        GatewayCommand.class,
        BidderCommand.class,
        TokenCommand.class,
        WalletCommand.class,
    };

    private Main() {}

    public static void main(String[] arguments) {
        NameCache.configureCache();
        // Help has ANSI styles and no users' text, so it keeps the original stream.
        var helpOutput = new PrintWriter(System.out, true, System.out.charset());
        System.setOut(EscapingOutputStream.createPrintStream(FileDescriptor.out));
        System.setErr(EscapingOutputStream.createPrintStream(FileDescriptor.err));
        int exitStatus = createCommandLine(arguments).setOut(helpOutput).execute(arguments);
        if (exitStatus == ExitCode.OK && (System.out.checkError() || helpOutput.checkError())) {
            System.err.println("error: the command has finished, but cannot write to standard output");
            exitStatus = ExitCode.SOFTWARE;
        }
        System.exit(exitStatus);
    }

    static CommandLine createCommandLine(String... arguments) {
        var commandLine = new CommandLine(new Main());
        commandLine
                .getCommandSpec()
                .version("saltmarsh " + Main.class.getPackage().getImplementationVersion());
        selectSubcommands(arguments).forEach(commandLine::addSubcommand);
        removeParentRequirements(commandLine, arguments);
        return commandLine
                .addSubcommand(CommandLine.HelpCommand.class)
                .registerConverter(Address.class, createConverter(Address::parse))
                .registerConverter(CpuSet.class, createConverter(CpuSet::parse))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setPosixClusteredShortOptionsAllowed(false)
                .setExecutionStrategy(Main::runCommand)
                .setParameterExceptionHandler((exception, _) -> ErrorPrinter.printUsageError(exception))
                .setExecutionExceptionHandler((exception, command, _) -> ErrorPrinter.printFailure(exception, command));
    }

    private static int runCommand(CommandLine.ParseResult parseResult) {
        // Picocli ignores unknown options beside --version, with which 'cluster up' checks a node's options.
        CommandLine command = parseResult.asCommandLineList().getLast();
        if (command.isVersionHelpRequested() && !command.getUnmatchedArguments().isEmpty()) {
            throw new CommandLine.UnmatchedArgumentException(command, command.getUnmatchedArguments());
        }
        if (command.isVersionHelpRequested()
                && command.getCommandSpec().userObject() instanceof NodeStartCommand node
                && command.getParseResult()
                        .matchedArgs()
                        .containsAll(command.getCommandSpec().requiredArgs())) {
            try {
                node.validateOptions();
            } catch (IOException | RuntimeException exception) {
                return ErrorPrinter.printFailure(exception, command);
            }
        }
        try {
            return new CommandLine.RunLast().execute(parseResult);
        } catch (LinkageError error) {
            try {
                TemporaryDirectory.requireExecutable();
            } catch (IOException cause) {
                return ErrorPrinter.printFailure(
                        cause, parseResult.commandSpec().commandLine());
            }
            throw error;
        }
    }

    /** Picocli would require the options of {@code wallet} for {@code wallet format} too. */
    private static void removeParentRequirements(CommandLine root, String[] arguments) {
        CommandLine parent = arguments.length < 2 ? null : root.getSubcommands().get(arguments[0]);
        if (parent != null && parent.getSubcommands().containsKey(arguments[1])) {
            List.copyOf(parent.getCommandSpec().requiredArgs()).forEach(parent.getCommandSpec()::remove);
        }
    }

    /** Building the model of every command by reflection is slow, so only the one that runs is built. */
    private static List<Class<?>> selectSubcommands(String[] arguments) {
        for (Class<?> subcommand : SUBCOMMANDS) {
            if (arguments.length > 0
                    && subcommand.getAnnotation(Command.class).name().equals(arguments[0])) {
                return List.of(subcommand);
            }
        }
        return Arrays.asList(SUBCOMMANDS);
    }

    private static <T> ITypeConverter<T> createConverter(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException exception) {
                throw new TypeConversionException(exception.getMessage());
            }
        };
    }
}
