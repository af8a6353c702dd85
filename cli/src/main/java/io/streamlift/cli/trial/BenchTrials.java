package io.streamlift.cli.trial;

import io.streamlift.workload.display.Display;
import io.streamlift.workload.format.WorkloadFile;
import io.streamlift.workload.trial.Followers;
import io.streamlift.workload.trial.Idle;
import io.streamlift.workload.trial.OneCore;
import io.streamlift.workload.trial.Restart;
import io.streamlift.workload.trial.Trial;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code bench}. Each starts a cluster, checks every answer, and prints its figures last. */
final class BenchTrials {
    static final String DEFAULT = " Default: ${DEFAULT-VALUE}.";
    static final String SMALL = "Hold each node to one core, and size it for 4 GiB.";

    private BenchTrials() {}

    abstract static class TrialCommand extends MeasuringCommand {
        abstract Trial trial() throws IOException;

        @Override
        Map<String, Object> measure(Display display) throws IOException {
            return trial().run(dir, display);
        }

        static int positive(String option, int value) {
            if (value < 1) {
                throw new IllegalArgumentException(option + " must be at least 1");
            }
            return value;
        }
    }

    @Command(name = "restart", header = "Time a node from kill -9 under load until it serves and is proven.")
    static final class OfRestart extends TrialCommand {
        @Option(names = "--replicas", paramLabel = "N", description = "On each of three nodes." + DEFAULT)
        int replicas = 800_000;

        @Option(names = "--rate", paramLabel = "N", description = "Appends a second." + DEFAULT)
        int rate = 5_000;

        @Option(names = "--seconds", paramLabel = "S", description = "Of load before the kill, and after." + DEFAULT)
        int seconds = 20;

        // Shows what a node of one core can do: a restart with 800,000 replicas took 40 s, against 11 to 13 s. Off, so
        // that a trial uses the machine that it is run on. Turn it on to size small machines. See
        // journal/restarting.md and journal/small-machines.md.
        @Option(names = "--small", description = SMALL)
        boolean small;

        @Override
        Trial trial() {
            return new Restart(
                    positive("--replicas", replicas), positive("--rate", rate), positive("--seconds", seconds), small);
        }
    }

    @Command(name = "idle", header = "Measure an idle node's memory and processor time as its replicas grow in number.")
    static final class OfIdle extends TrialCommand {
        @Option(
                names = "--replicas",
                paramLabel = "N",
                split = ",",
                defaultValue = "200000,800000,1600000",
                description = "On each of three nodes, rising." + DEFAULT)
        List<Integer> replicas;

        @Option(names = "--rest", paramLabel = "S", description = "Seconds to wait after loading." + DEFAULT)
        int rest = 180;

        @Option(names = "--seconds", paramLabel = "S", description = "How long to watch each size." + DEFAULT)
        int seconds = 60;

        // Shows what a node of one core can do: a restart with 800,000 replicas took 40 s, against 11 to 13 s. Off, so
        // that a trial uses the machine that it is run on. Turn it on to size small machines. See
        // journal/restarting.md and journal/small-machines.md.
        @Option(names = "--small", description = SMALL)
        boolean small;

        @Override
        Trial trial() {
            return new Idle(replicas, rest, positive("--seconds", seconds), small);
        }
    }

    @Command(name = "one-core", header = "Measure how much of one core a node needs for its share of a workload.")
    static final class OfOneCore extends TrialCommand {
        @Parameters(
                paramLabel = "FILE",
                defaultValue = "workloads/hearthline.json",
                description = "Its first phase and first wave are used." + DEFAULT)
        Path file;

        @Option(names = "--nodes", paramLabel = "N", description = "How many of the file's nodes to run." + DEFAULT)
        int nodes = 5;

        @Option(names = "--depth", paramLabel = "K", description = "Multiplies the length of histories." + DEFAULT)
        double depth = 1;

        @Option(
                names = "--seconds",
                paramLabel = "S",
                description = "Of the warm-up, and before and after the wave." + DEFAULT)
        int seconds = 40;

        // Shows a node that leads a whole hot stream. Off, because the trial stands for an average node. Turn it on to
        // size the busiest. The gain was not measured. It has no journal entry of its own; the trial is in
        // journal/one-core.md.
        @Option(
                names = "--full-hot",
                description = "Run a few hot streams at their whole rate, not all at a share of it.")
        boolean fullHot;

        @Override
        Trial trial() throws IOException {
            if (!Files.isRegularFile(file)) {
                throw new IllegalArgumentException("there is no file " + file);
            }
            return new OneCore(
                    WorkloadFile.read(file),
                    positive("--nodes", nodes),
                    depth,
                    positive("--seconds", seconds),
                    fullHot);
        }
    }

    @Command(
            name = "followers",
            header = "Measure append p99 with a paused follower, a slow one, and a registry failover.")
    static final class OfFollowers extends TrialCommand {
        @Option(names = "--streams", paramLabel = "N", description = "At factor 3, on three nodes." + DEFAULT)
        int streams = 200_000;

        @Option(names = "--rate", paramLabel = "N", description = "Appends a second." + DEFAULT)
        int rate = 20_000;

        @Option(names = "--seconds", paramLabel = "S", description = "Of each of the eight phases." + DEFAULT)
        int seconds = 15;

        @Option(names = "--disk-mib", paramLabel = "MIB", description = "The slow disk's MiB a second." + DEFAULT)
        int diskMib = 2;

        @Override
        Trial trial() {
            return new Followers(
                    positive("--streams", streams),
                    positive("--rate", rate),
                    positive("--seconds", seconds),
                    positive("--disk-mib", diskMib));
        }
    }
}
