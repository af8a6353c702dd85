package io.streamlift.cli.trial;

import static io.streamlift.cli.trial.BenchTrials.DEFAULT;
import static io.streamlift.cli.trial.BenchTrials.SMALL;

import io.streamlift.cli.trial.BenchTrials.TrialCommand;
import io.streamlift.workload.trial.CatchUp;
import io.streamlift.workload.trial.Crowd;
import io.streamlift.workload.trial.LeaderLoss;
import io.streamlift.workload.trial.Overload;
import io.streamlift.workload.trial.Resubscribe;
import io.streamlift.workload.trial.Trial;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The subcommands of {@code bench} that flood a cluster or take a node from it, and time its recovery. */
final class StressTrials {
    private StressTrials() {}

    @Command(name = "overload", header = "Offer three nodes twice what they can carry, and time their recovery.")
    static final class OfOverload extends TrialCommand {
        @Option(names = "--streams", paramLabel = "N", description = "At factor 3." + DEFAULT)
        int streams = 30_000;

        @Option(
                names = "--ceiling",
                paramLabel = "N",
                description = "The best goodput, or 0 to find it in steps." + DEFAULT)
        int ceiling;

        @Option(names = "--rate", paramLabel = "N", description = "Appends a second in the first step." + DEFAULT)
        int rate = 40_000;

        @Option(
                names = "--seconds",
                paramLabel = "S",
                description = "Of the overload. The other phases are in proportion." + DEFAULT)
        int seconds = 60;

        // Shows overload on big nodes. Off, because the load needs cores of its own to overload them. Turn it on where
        // the machine has those to spare. The gain was not measured. It has no journal entry of its own; the trial is
        // in journal/overload.md.
        @Option(names = "--large", description = "Share the whole machine among the nodes, instead of one core each.")
        boolean large;

        @Override
        Trial trial() {
            return new Overload(
                    positive("--streams", streams),
                    ceiling,
                    positive("--rate", rate),
                    positive("--seconds", seconds),
                    !large);
        }
    }

    @Command(name = "crowd", header = "Restart a node on a quarter of a core, under many connections and tails.")
    static final class OfCrowd extends TrialCommand {
        @Option(names = "--streams", paramLabel = "N", description = "At factor 1." + DEFAULT)
        int streams = 14_000;

        @Option(names = "--tails", paramLabel = "N", description = "Over all streams." + DEFAULT)
        int tails = 43_000;

        @Option(names = "--connections", paramLabel = "N", description = "Rounded up to a multiple of eight." + DEFAULT)
        int connections = 256;

        @Option(names = "--rate", paramLabel = "N", description = "Appends a second." + DEFAULT)
        int rate = 5_000;

        @Option(names = "--seconds", paramLabel = "S", description = "Of load after the kill." + DEFAULT)
        int seconds = 90;

        @Option(names = "--down", paramLabel = "S", description = "Seconds from the kill to the start." + DEFAULT)
        int down = 8;

        // Separates the crowd's cost from that of a slow start. With it, 72,131 to 82,738 appends still failed; the
        // difference that it makes was not measured. Off, because the harder case is the one to pass. Turn it on to
        // study the node once it serves. It has no journal entry of its own; the trial is in journal/overload.md.
        @Option(names = "--spared-start", description = "Leave the node its whole core until it serves.")
        boolean sparedStart;

        @Override
        Trial trial() {
            return new Crowd(
                    positive("--streams", streams),
                    positive("--tails", tails),
                    positive("--connections", connections),
                    positive("--rate", rate),
                    positive("--seconds", seconds),
                    positive("--down", down),
                    sparedStart);
        }
    }

    @Command(name = "resubscribe", header = "Cut every subscription, and resume them all at once.")
    static final class OfResubscribe extends TrialCommand {
        @Option(names = "--streams", paramLabel = "N", description = "At factor 3, on three nodes." + DEFAULT)
        int streams = 42_000;

        @Option(names = "--tails", paramLabel = "N", description = "Over all streams." + DEFAULT)
        int tails = 129_000;

        @Option(names = "--rate", paramLabel = "N", description = "Appends a second." + DEFAULT)
        int rate = 5_400;

        @Option(names = "--seconds", paramLabel = "S", description = "Over which append latency is taken." + DEFAULT)
        int seconds = 20;

        // Shows what a node of one core can do: a restart with 800,000 replicas took 40 s, against 11 to 13 s. Off, so
        // that a trial uses the machine that it is run on. Turn it on to size small machines. See
        // journal/restarting.md and journal/small-machines.md.
        @Option(names = "--small", description = SMALL)
        boolean small;

        @Override
        Trial trial() {
            return new Resubscribe(
                    positive("--streams", streams),
                    positive("--tails", tails),
                    positive("--rate", rate),
                    positive("--seconds", seconds),
                    small);
        }
    }

    @Command(name = "catch-up", header = "Time tails that start far behind a hot stream.")
    static final class OfCatchUp extends TrialCommand {
        @Option(names = "--tails", paramLabel = "N", description = "All on the one stream." + DEFAULT)
        int tails = 16;

        @Option(names = "--rate", paramLabel = "N", description = "Appends a second." + DEFAULT)
        int rate = 8_000;

        @Option(names = "--behind", paramLabel = "S", description = "Seconds of load before the tails open." + DEFAULT)
        int behind = 30;

        @Option(names = "--seconds", paramLabel = "S", description = "Of load after they open." + DEFAULT)
        int seconds = 30;

        // Shows what a node of one core can do: a restart with 800,000 replicas took 40 s, against 11 to 13 s. Off, so
        // that a trial uses the machine that it is run on. Turn it on to size small machines. See
        // journal/restarting.md and journal/small-machines.md.
        @Option(names = "--small", description = SMALL)
        boolean small;

        @Override
        Trial trial() {
            return new CatchUp(
                    positive("--tails", tails),
                    positive("--rate", rate),
                    positive("--behind", behind),
                    positive("--seconds", seconds),
                    small);
        }
    }

    @Command(
            name = "failover",
            header = "Time the first append and delivery after a leader is paused, cut off and killed.")
    static final class OfLeaderLoss extends TrialCommand {
        @Option(names = "--streams", paramLabel = "N", description = "At factor 3, on three nodes." + DEFAULT)
        int streams = 810_000;

        @Option(names = "--tails", paramLabel = "N", description = "Over all streams." + DEFAULT)
        int tails = 129_000;

        @Option(names = "--rate", paramLabel = "N", description = "Appends a second." + DEFAULT)
        int rate = 100_000;

        @Option(
                names = "--seconds",
                paramLabel = "S",
                description = "From one fault to the next. Each lasts a sixth of it." + DEFAULT)
        int seconds = 30;

        // Shows what a node of one core can do: a restart with 800,000 replicas took 40 s, against 11 to 13 s. Off, so
        // that a trial uses the machine that it is run on. Turn it on to size small machines. See
        // journal/restarting.md and journal/small-machines.md.
        @Option(names = "--small", description = SMALL)
        boolean small;

        @Override
        Trial trial() {
            return new LeaderLoss(
                    positive("--streams", streams),
                    positive("--tails", tails),
                    positive("--rate", rate),
                    positive("--seconds", seconds),
                    small);
        }
    }
}
