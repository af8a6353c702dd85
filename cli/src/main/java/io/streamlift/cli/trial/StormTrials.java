package io.streamlift.cli.trial;

import static io.streamlift.cli.trial.BenchTrials.DEFAULT;

import io.streamlift.cli.trial.BenchTrials.TrialCommand;
import io.streamlift.workload.trial.Repair;
import io.streamlift.workload.trial.Stampede;
import io.streamlift.workload.trial.Storm;
import io.streamlift.workload.trial.Trial;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The subcommands of {@code bench} in which very many callers want the same thing at once. */
final class StormTrials {
    private StormTrials() {}

    @Command(name = "repair", header = "Kill a node for good under load, and time the repair of its streams.")
    static final class OfRepair extends TrialCommand {
        @Option(names = "--streams", paramLabel = "N", description = "At factor 3, on seven nodes." + DEFAULT)
        int streams = 930_000;

        @Option(names = "--tails", paramLabel = "N", description = "Over all streams." + DEFAULT)
        int tails = 300_000;

        @Option(names = "--rate", paramLabel = "N", description = "Appends a second." + DEFAULT)
        int rate = 12_500;

        @Option(names = "--seconds", paramLabel = "S", description = "Of load after the kill." + DEFAULT)
        int seconds = 130;

        @Override
        Trial trial() {
            return new Repair(
                    positive("--streams", streams),
                    positive("--tails", tails),
                    positive("--rate", rate),
                    positive("--seconds", seconds));
        }
    }

    @Command(name = "storm", header = "Reconnect all tails, then pause, cut off and kill a node, each during a wave.")
    static final class OfStorm extends TrialCommand {
        @Option(names = "--streams", paramLabel = "N", description = "At factor 1, on four nodes." + DEFAULT)
        int streams = 56_000;

        @Option(names = "--tails", paramLabel = "N", description = "Over all streams." + DEFAULT)
        int tails = 172_000;

        @Option(names = "--rate", paramLabel = "N", description = "Appends a second." + DEFAULT)
        int rate = 7_200;

        @Option(
                names = "--reads",
                paramLabel = "N",
                description = "Reads a second while the tails reconnect." + DEFAULT)
        int reads = 30_000;

        @Option(
                names = "--seconds",
                paramLabel = "S",
                description = "From one fault to the next. Each lasts a quarter of it." + DEFAULT)
        int seconds = 24;

        // Makes the exit code a check of the latency targets. Off, because they hold only on a machine that runs
        // nothing else. Turn it on there. See journal/storms.md.
        @Option(names = "--strict", description = "Fail if a target is missed.")
        boolean strict;

        @Override
        Trial trial() {
            return new Storm(
                    positive("--streams", streams),
                    positive("--tails", tails),
                    positive("--rate", rate),
                    positive("--reads", reads),
                    positive("--seconds", seconds),
                    strict);
        }
    }

    @Command(name = "stampede", header = "Time the failover of every stream under callers that never back off.")
    static final class OfStampede extends TrialCommand {
        @Option(names = "--streams", paramLabel = "N", description = "At factor 3, on three nodes." + DEFAULT)
        int streams = 20_000;

        @Option(names = "--slowdown", paramLabel = "N", description = "Each survivor gets one Nth of a core." + DEFAULT)
        int slowdown = 4;

        @Option(names = "--seconds", paramLabel = "S", description = "In which every stream must serve." + DEFAULT)
        int seconds = 60;

        @Override
        Trial trial() {
            return new Stampede(
                    positive("--streams", streams),
                    positive("--slowdown", slowdown) - 1,
                    positive("--seconds", seconds));
        }
    }
}
