package io.streamlift.faults;

import static java.util.Objects.requireNonNullElse;

import io.streamlift.faults.check.Verdict;
import io.streamlift.faults.load.Access;
import io.streamlift.faults.nemesis.Episode;
import io.streamlift.protocol.TextFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code bin/streamlift faults}, which only a checkout has: the archives leave the fault runner out. */
@Command(
        name = "streamlift faults",
        description = "Harm a cluster under load, and check what its clients saw against every promise.",
        subcommands = {FaultsCommand.Run.class, FaultsCommand.Check.class})
public final class FaultsCommand {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Explain this command.")
    boolean help;

    private FaultsCommand() {}

    public static void main(String[] args) {
        System.exit(new CommandLine(new FaultsCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(110)
                .setExecutionExceptionHandler(FaultsCommand::explain)
                .execute(args));
    }

    /** A stack trace is kept for a failure that has no sentence of its own. */
    private static int explain(Exception failure, CommandLine command, CommandLine.ParseResult parsed)
            throws Exception {
        if (failure.getMessage() == null || System.getenv("STREAMLIFT_DEBUG") != null) {
            throw failure;
        }
        command.getErr().println("streamlift: " + failure.getMessage());
        return 1;
    }

    private static int show(Verdict verdict, CommandSpec spec) {
        spec.commandLine().getOut().println(verdict.report().stripTrailing());
        return verdict.passed() ? 0 : 1;
    }

    @Command(
            name = "run",
            description = {
                "Start a local cluster, harm it under load and waves, heal it, read it back and check the record.",
                "With --connect, only load and check a running cluster, while you supply the faults."
            },
            footer = {
                "%nExamples:",
                "  streamlift faults run --seed 7",
                "  streamlift faults run --seed 8 --extended --secure --rate 2000 --parts 4",
                "  streamlift faults run --minutes 1 --episodes storm,old_disk"
            })
    static final class Run implements Callable<Integer> {
        @Spec
        CommandSpec spec;

        @Option(
                names = "--seed",
                paramLabel = "N",
                description = "Fixes the faults and the mix of requests. Default: 1.")
        long seed = 1;

        @Option(
                names = "--minutes",
                paramLabel = "M",
                description = "Default: 30, or until each episode has been played.")
        double minutes = 30;

        @Option(names = "--nodes", paramLabel = "N", description = "Default: 6.")
        int nodes = 6;

        @Option(names = "--streams", paramLabel = "N", description = "In use at any time. Default: 4,000.")
        int streams = 4_000;

        @Option(names = "--rate", paramLabel = "N", description = "Requests a second. Default: 3,000.")
        int rate = 3_000;

        @Option(
                names = "--episodes",
                split = ",",
                paramLabel = "NAME",
                description = "Default: all of ${COMPLETION-CANDIDATES}.")
        @Nullable
        List<Episode> episodes;

        @Option(
                names = "--parts",
                paramLabel = "N",
                description = "Share the episodes, the minutes and the cores among N clusters. Each wants 8 cores.")
        int parts = 1;

        @Option(names = "--part", paramLabel = "I", description = "With --parts, play only this one, from 1.")
        @Nullable
        Integer part;

        // Lets a slow machine check for lost events and wrong answers. Off, because hangs and delays then pass. Turn
        // it on only where the machine itself would break the limits. The gain was not measured. See
        // journal/fault-run-operator.md.
        @Option(names = "--untimed", description = "Leave out the promises about time, on a small or busy machine.")
        boolean untimed;

        // Checks more of the promises. Off, so that a seed means the same load as in the runs that were recorded
        // without it. Turn it on after a change to gRPC or retention, and before a release. The gain was not measured.
        // See journal/fault-run-operator.md.
        @Option(
                names = "--extended",
                description = "Add gRPC, the feed, erasures, deleting and retention; if secured, intruders too.")
        boolean extended;

        // Puts TLS and tokens under the faults too. Off, like a cluster's own; TLS took 8 to 11% more CPU for each
        // append. Turn it on after a change to ports or to security. See journal/security.md.
        @Option(names = "--secure", description = "Give the local cluster TLS and tokens.")
        boolean secure;

        // Lets the run reach a secured cluster. Off, because it must match the cluster, which is plain by default.
        // Turn it on when the servers have --tls. Its cost to the run was not measured. See journal/security.md.
        @Option(names = "--tls", paramLabel = "FILE", description = "With --connect, a secured cluster's ca.pem.")
        @Nullable
        Path authority;

        @Option(names = "--token-file", paramLabel = "FILE", description = "With --tls, a token with admin on ''.")
        @Nullable
        Path tokenFile;

        @Option(
                names = "--connect",
                split = ",",
                paramLabel = "HOST:PORT",
                description = "The nodes of a running cluster. The run's streams stay in it.")
        @Nullable
        List<String> seeds;

        @Option(
                names = "--out",
                paramLabel = "DIR",
                description = "For the record, the verdict and the logs. Default: a new temporary directory.")
        @Nullable
        Path out;

        @Override
        public Integer call() throws IOException, InterruptedException {
            RunOptions options = new RunOptions(
                    seed,
                    Duration.ofSeconds(Math.round(minutes * 60)),
                    streams,
                    rate,
                    episodes != null ? episodes : Episode.fullDeck(),
                    !untimed,
                    extended);
            Access access = access();
            if (seeds != null && parts != 1) {
                throw new ParameterException(spec.commandLine(), "Only a local run has --parts.");
            }
            Path dir = out != null ? out : Files.createTempDirectory("streamlift-faults");
            PrintWriter progress = spec.commandLine().getErr();
            if (parts != 1 && part == null) {
                return playParts(dir, progress);
            }
            Part own = new Part(requireNonNullElse(part, 1), parts);
            progress.println("Recording in " + own.dirIn(dir));
            FaultRun run = new FaultRun(options, own, dir, progress::println);
            return show(seeds != null ? run.onRunningCluster(seeds, access) : run.onLocalCluster(nodes, secure), spec);
        }

        private int playParts(Path dir, PrintWriter progress) throws IOException, InterruptedException {
            List<String> arguments =
                    new ArrayList<>(spec.root().commandLine().getParseResult().originalArgs());
            if (out == null) {
                arguments.addAll(List.of("--out", dir.toString()));
            }
            PartedRun run = new PartedRun(Part.all(parts), dir, progress);
            return run.play(arguments, spec.commandLine().getOut()) ? 0 : 1;
        }

        private Access access() throws IOException {
            if (authority == null && tokenFile == null && !(secure && seeds != null)) {
                return Access.PLAIN;
            }
            if (authority == null || tokenFile == null || seeds == null) {
                throw new ParameterException(
                        spec.commandLine(),
                        "A running cluster that is secured takes --connect, --tls and --token-file together.");
            }
            return new Access(authority, TextFiles.read(tokenFile).strip());
        }
    }

    @Command(name = "check", description = "Check the saved record of a run again.")
    static final class Check implements Callable<Integer> {
        @Spec
        CommandSpec spec;

        @Parameters(paramLabel = "DIR", description = "The run's --out, or the directory of one of its parts.")
        Path dir;

        @Override
        public Integer call() {
            return show(FaultRun.check(dir), spec);
        }
    }
}
