package io.streamlift.cli.trial;

import io.streamlift.workload.display.Display;
import io.streamlift.workload.registry.RegistryTrial;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "registry",
        header = "Measure a registry alone, under heartbeats, lookups and a wave from pretend nodes.",
        description =
                "Fills three members, restarts some nodes, times a wave, and then, during a second, kills leaders, replaces a member and"
                        + " restarts all three. Checks every answer. The defaults take about 11 minutes, and 10 GB of disk.")
final class BenchRegistryCommand extends MeasuringCommand {
    @Option(names = "--records", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int records = 38_000_000;

    @Option(names = "--nodes", paramLabel = "N", description = "Pretend nodes. Default: ${DEFAULT-VALUE}.")
    int nodes = 1_000;

    @Option(names = "--wave", paramLabel = "N", description = "Streams in the timed wave. Default: ${DEFAULT-VALUE}.")
    int wave = 5_000_000;

    @Option(
            names = "--lookups",
            paramLabel = "N",
            description = "Streams looked up a second. Default: ${DEFAULT-VALUE}.")
    int lookups = 20_000;

    @Option(
            names = "--distance-ms",
            paramLabel = "N",
            description = "Added to the round trip between members, and so to each commit. Default: ${DEFAULT-VALUE}.")
    int distanceMillis;

    // Saves two to three minutes. Off, because the failovers are half of what is to be measured. Turn it on to compare
    // the speed of two
    // builds. See journal/registry-scale.md.
    @Option(names = "--no-faults", description = "Leave out the second wave and its faults.")
    boolean noFaults;

    @Override
    Map<String, Object> measure(Display display) throws IOException {
        return new RegistryTrial(records, nodes, wave, lookups, !noFaults, distanceMillis).run(dir, display);
    }
}
