package io.streamlift.cli.trial;

import static io.streamlift.cli.trial.BenchTrials.DEFAULT;

import io.streamlift.cli.trial.BenchTrials.TrialCommand;
import io.streamlift.workload.trial.SlowNode;
import io.streamlift.workload.trial.Trial;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The defaults give each node the active streams, the appends and a tenth of the tails that it has in hearthline.json. */
@Command(name = "slow-node", header = "Time appends while one node in ten is stopped for a quarter of the time.")
final class SlowNodeTrial extends TrialCommand {
    @Option(names = "--nodes", paramLabel = "N", description = "At least three." + DEFAULT)
    int nodes = 10;

    @Option(names = "--slow", paramLabel = "N", description = "Nodes that are stopped, for 8 ms at once." + DEFAULT)
    int slow = 1;

    @Option(names = "--turns", paramLabel = "N", description = "In each, other nodes are the slow ones." + DEFAULT)
    int turns = 1;

    @Option(names = "--streams", paramLabel = "N", description = "At factor 3." + DEFAULT)
    int streams = 136_000;

    @Option(names = "--tails", paramLabel = "N", description = "Over all streams." + DEFAULT)
    int tails = 43_000;

    @Option(names = "--rate", paramLabel = "N", description = "Appends a second." + DEFAULT)
    int rate = 15_600;

    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "Of the warm-up, of the calm phase, and of each turn after its onset." + DEFAULT)
    int seconds = 40;

    @Option(names = "--onset", paramLabel = "S", description = "A turn's first seconds, timed apart." + DEFAULT)
    int onset = 20;

    @Override
    Trial trial() {
        return new SlowNode(
                Math.max(3, nodes),
                Math.min(positive("--slow", slow), nodes),
                positive("--turns", turns),
                positive("--streams", streams),
                positive("--tails", tails),
                positive("--rate", rate),
                positive("--seconds", seconds),
                positive("--onset", onset));
    }
}
