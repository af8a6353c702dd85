package io.streamlift.sim.swarm;

import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.Violation;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs seeds of the simulator. */
@Command(
        name = "streamlift sim",
        description =
                "Run whole clusters under random faults, each in one thread from one seed, and check every promise.",
        footerHeading = "%nExamples:%n",
        footer = {
            "  streamlift sim --seeds 1..1000",
            "  streamlift sim --seeds 417 --trace --stream a/42 | less",
        })
public final class SimCommand implements Callable<Integer> {
    private static final Pattern RANGE = Pattern.compile("(\\d{1,18})(?:\\.\\.(\\d{1,18}))?");
    private static final long PROGRESS_EVERY = 5_000;

    @Option(
            names = "--seeds",
            required = true,
            paramLabel = "A..B",
            description = "One seed, or a range with both ends.")
    String seeds;

    @Option(names = "--threads", description = "How many seeds run at once. Default: one for each core.")
    int threads = Runtime.getRuntime().availableProcessors();

    // Shows how a seed fails. Off, because the output is huge. Turn it on for one failing seed. Nothing was measured,
    // and it has no journal entry.
    @Option(names = "--trace", description = "Print everything that happens in one seed, with messages decoded.")
    boolean trace;

    @Option(names = "--stream", paramLabel = "NAME", description = "Trace only the faults and this stream.")
    @Nullable
    String stream;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Explain this command.")
    boolean help;

    @Spec
    CommandSpec command;

    private long finished;

    public static void main(String[] args) {
        // Simulated nodes complain of every fault, with no seed to tell them apart. So there is no log, and SLF4J need
        // not say so.
        System.setProperty("slf4j.internal.verbosity", "ERROR");
        System.exit(new CommandLine(new SimCommand()).setUsageHelpWidth(110).execute(args));
    }

    @Override
    public Integer call() {
        Matcher range = RANGE.matcher(seeds);
        require(range.matches(), "--seeds takes a number, or a range such as 1..1000");
        long first = Long.parseLong(range.group(1));
        long last = range.group(2) == null ? first : Long.parseLong(range.group(2));
        require(first <= last, "the range of seeds is empty");
        require(threads > 0, "--threads must be at least 1");
        boolean traced = trace || stream != null;
        require(!traced || first == last, "only one seed can be traced at a time");
        PrintWriter out = command.commandLine().getOut();
        boolean passed = traced ? traceOne(first, out) : runAll(first, last, out);
        out.flush();
        return passed ? 0 : 1;
    }

    private boolean traceOne(long seed, PrintWriter out) {
        Simulation.Result result =
                Simulation.run(seed, new Trace(line -> out.append(line).append('\n'), stream));
        Throwable failure = result.failure();
        if (failure != null) {
            failure.printStackTrace(out);
        }
        out.printf("%d steps, fingerprint %016x%n", result.steps(), result.fingerprint());
        return result.failure() == null;
    }

    private boolean runAll(long first, long last, PrintWriter out) {
        long began = System.nanoTime();
        Swarm.Summary summary = Swarm.run(first, last, threads, result -> report(result, out));
        List<Map.Entry<String, Long>> branches = summary.seedsReaching().entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .toList();
        int width = branches.stream()
                .mapToInt(branch -> branch.getKey().length())
                .max()
                .orElse(1);
        String row = "%-" + width + "s  %s%n";
        out.printf(row, "BRANCH", "SEEDS THAT REACHED IT");
        branches.reversed()
                .forEach(branch ->
                        out.printf(row, branch.getKey(), branch.getValue() == 0 ? "never" : branch.getValue()));
        out.printf(
                "%n%d seeds, %d failed; %d simulated minutes in %d s%n",
                summary.seeds(),
                summary.failed().size(),
                summary.simulated().toMinutes(),
                Duration.ofNanos(System.nanoTime() - began).toSeconds());
        if (!summary.failed().isEmpty()) {
            out.println("To see why: streamlift sim --trace --seeds "
                    + summary.failed().getFirst());
        }
        return summary.failed().isEmpty();
    }

    private void report(Simulation.Result result, PrintWriter out) {
        Throwable failure = result.failure();
        if (failure != null) {
            out.printf(
                    "seed %d FAILED at %.3f s: %s%n",
                    result.seed(), result.simulated().toMillis() / 1e3, why(failure));
        }
        if (++finished % PROGRESS_EVERY == 0) {
            command.commandLine().getErr().println(finished + " seeds done");
        }
    }

    private static String why(Throwable failure) {
        if (failure instanceof Violation) {
            return String.valueOf(failure.getMessage());
        }
        return Arrays.stream(failure.getStackTrace())
                .filter(frame -> frame.getClassName().matches("io\\.streamlift\\.(?!.*Invariants).*"))
                .findFirst()
                .map(frame -> failure + " at " + frame.getFileName() + ":" + frame.getLineNumber())
                .orElse(failure.toString());
    }

    private void require(boolean holds, String rule) {
        if (!holds) {
            throw new ParameterException(command.commandLine(), rule);
        }
    }
}
