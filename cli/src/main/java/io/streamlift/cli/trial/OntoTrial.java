package io.streamlift.cli.trial;

import static io.streamlift.cli.trial.BenchTrials.DEFAULT;

import io.streamlift.cli.trial.BenchTrials.TrialCommand;
import io.streamlift.workload.trial.Onto;
import io.streamlift.workload.trial.Trial;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "onto", header = "Time a wave onto new nodes, some of which may be stopped for a third of the time.")
final class OntoTrial extends TrialCommand {
    @Option(names = "--nodes", paramLabel = "N", description = "That hold the streams at first." + DEFAULT)
    int nodes = 3;

    @Option(names = "--new", paramLabel = "N", description = "At least three." + DEFAULT)
    int added = 6;

    @Option(names = "--stopped", paramLabel = "N", description = "Of the new nodes." + DEFAULT)
    int stopped = 2;

    @Option(names = "--stop-ms", paramLabel = "N", description = "The length of each stop." + DEFAULT)
    int stopMillis = 8;

    @Option(names = "--streams", paramLabel = "N", description = "At factor 1." + DEFAULT)
    int streams = 60_000;

    @Option(names = "--rate", paramLabel = "N", description = "Appends a second." + DEFAULT)
    int rate = 3_000;

    @Option(names = "--onset", paramLabel = "S", description = "Of load and stops before the wave." + DEFAULT)
    int onset = 15;

    @Option(names = "--seconds", paramLabel = "S", description = "In which the wave must end." + DEFAULT)
    int seconds = 130;

    @Override
    Trial trial() {
        if (added < 3 || stopped < 0 || stopped > added) {
            throw new IllegalArgumentException("--new must be at least 3, and --stopped from 0 to that");
        }
        return new Onto(
                positive("--nodes", nodes),
                added,
                stopped,
                positive("--stop-ms", stopMillis),
                positive("--streams", streams),
                positive("--rate", rate),
                positive("--onset", onset),
                positive("--seconds", seconds));
    }
}
