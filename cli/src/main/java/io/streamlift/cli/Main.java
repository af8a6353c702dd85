package io.streamlift.cli;

import io.streamlift.cli.access.AuditCommand;
import io.streamlift.cli.access.CertsCommand;
import io.streamlift.cli.access.TokenCommand;
import io.streamlift.cli.backup.BackupCommand;
import io.streamlift.cli.backup.ExportCommand;
import io.streamlift.cli.backup.ImportCommand;
import io.streamlift.cli.backup.MirrorCommand;
import io.streamlift.cli.cluster.ClusterCommand;
import io.streamlift.cli.cluster.NodeCommand;
import io.streamlift.cli.cluster.RegistryCommand;
import io.streamlift.cli.cluster.SettingsCommand;
import io.streamlift.cli.feed.FeedCommand;
import io.streamlift.cli.session.Exit;
import io.streamlift.cli.session.LocalPath;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.RegistrySession;
import io.streamlift.cli.session.Target;
import io.streamlift.cli.stream.AppendCommand;
import io.streamlift.cli.stream.ReadCommand;
import io.streamlift.cli.stream.StreamCommand;
import io.streamlift.cli.stream.TailCommand;
import io.streamlift.cli.trial.BenchCommand;
import io.streamlift.cli.trial.DemoCommand;
import io.streamlift.cli.trial.WorkloadCommand;
import io.streamlift.cli.wave.RebalanceCommand;
import io.streamlift.cli.wave.WaveCommand;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.net.Addresses;
import io.streamlift.server.ThreadPriorities;
import io.streamlift.server.memory.HeapPager;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The root of every command. Exits 0 on success, 1 on failure, 2 on wrong usage, and otherwise as {@link Exit} says. */
@Command(
        name = "streamlift",
        description = "An event stream store whose streams start on one node and grow, live, into a replicated quorum.",
        versionProvider = VersionText.class,
        synopsisSubcommandLabel = "COMMAND",
        footerHeading = "%nTry it:%n",
        footer = {
            "  streamlift cluster up --dir /tmp/c --nodes 4",
            "  streamlift append chat/1 hello --dir /tmp/c",
            "  streamlift wave start --prefix chat/ --factor 3 --watch --dir /tmp/c",
            "  streamlift stream info chat/1 --dir /tmp/c",
            "  streamlift cluster down --dir /tmp/c"
        })
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            AppendCommand.class,
            ReadCommand.class,
            TailCommand.class,
            FeedCommand.class,
            StreamCommand.class,
            WaveCommand.class,
            BackupCommand.class,
            MirrorCommand.class,
            ExportCommand.class,
            ImportCommand.class,
            NodeCommand.class,
            RebalanceCommand.class,
            RegistryCommand.class,
            SettingsCommand.class,
            CertsCommand.class,
            TokenCommand.class,
            AuditCommand.class,
            BenchCommand.class,
            WorkloadCommand.class);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Explain this command.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Print this build's versions.")
    boolean version;

    private Main() {}

    public static void main(String[] args) {
        if (args.length > 0 && List.of("bench", "demo", "workload").contains(args[0])) {
            // A load generator's wait for a core counts as latency. Its main thread, "java" to the kernel, starts each
            // arrival.
            ThreadPriorities.keep(List.of("java", "streamlift-clie"));
            HeapPager.start();
        }
        Addresses.shortenJvmCache();
        // Building every command's parser takes a third of a second, which a server's start would wait for.
        List<Class<?>> named = COMMANDS.stream()
                .filter(command -> args.length > 0
                        && command.getAnnotation(Command.class).name().equals(args[0]))
                .toList();
        // In any other encoding, some names and events would be printed as question marks.
        PrintWriter out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
        int exit = commandLine(named.isEmpty() ? COMMANDS : named).setOut(out).execute(args);
        if (exit == 0 && Output.hasFailed(out)) {
            // Not 1, which would tell a script that nothing was changed.
            System.err.println(
                    "streamlift: the output cannot be written, but any change that was asked for has been made");
            exit = Exit.UNKNOWN;
        }
        System.exit(exit);
    }

    /** The parser with every command, for running one in this process. */
    public static CommandLine commandLine() {
        return commandLine(COMMANDS);
    }

    private static CommandLine commandLine(List<Class<?>> commands) {
        CommandLine root = new CommandLine(new Main());
        commands.forEach(root::addSubcommand);
        return root.setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Path.class, new LocalPath())
                .setExpandAtFiles(false)
                // Or an event that begins with "-h" would ask for help, and exit with 0.
                .setPosixClusteredShortOptionsAllowed(false)
                .setUsageHelpWidth(110)
                .setExecutionStrategy(Main::executeIfDecoded)
                .setExecutionExceptionHandler(Main::explain);
    }

    /** The JVM puts U+FFFD in place of bytes that are not text in the locale, so that different names would become one. */
    private static int executeIfDecoded(CommandLine.ParseResult parsed) {
        List<String> arguments = parsed.originalArgs();
        for (int i = 0; i < arguments.size(); i++) {
            if (arguments.get(i).indexOf('\uFFFD') >= 0) {
                throw new CommandLine.ParameterException(
                        parsed.asCommandLineList().getLast(),
                        "Argument " + (i + 1) + " is not valid " + System.getProperty("native.encoding")
                                + " text, or holds U+FFFD. Use a UTF-8 locale, and give other bytes on standard input.");
            }
        }
        return new CommandLine.RunLast().execute(parsed);
    }

    private static int explain(Exception failure, CommandLine command, CommandLine.ParseResult parsed) {
        Throwable cause = failure;
        while ((cause instanceof CompletionException || cause instanceof ExecutionException)
                && cause.getCause() != null) {
            cause = cause.getCause();
        }
        // STREAMLIFT_DEBUG shows where a command failed. Off, because a stack trace buries the message. Turn it on to
        // report a bug. Nothing was measured, and it has no journal entry.
        if (cause.getMessage() == null || System.getenv("STREAMLIFT_DEBUG") != null) {
            cause.printStackTrace(command.getErr());
        } else {
            command.getErr().println("streamlift: " + cause.getMessage());
        }
        boolean unknown = cause instanceof RegistrySession.Unknown
                || (cause instanceof StreamliftException error && error.code() == ErrorCode.UNKNOWN);
        boolean changed = command.getMixins().values().stream()
                .anyMatch(mixin -> mixin instanceof Target target && target.hasChanged());
        if (unknown) {
            command.getErr().println("The outcome is unknown: any change that was asked for may have been made.");
        } else if (changed) {
            command.getErr().println("Before this failure, the command had already changed the cluster.");
        }
        command.getErr().flush();
        return unknown || changed ? Exit.UNKNOWN : 1;
    }
}
