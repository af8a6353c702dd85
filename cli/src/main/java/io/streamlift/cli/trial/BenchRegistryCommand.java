package io.streamlift.cli.trial;

import io.streamlift.cli.session.Output;
import io.streamlift.workload.display.Display;
import io.streamlift.workload.registry.RegistryTrial;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "registry",
        header = "Measure a registry alone, under heartbeats, lookups and a wave from pretend nodes.",
        description =
                "Fills three members, times a wave, and then, during a second, kills leaders, replaces a member and"
                        + " restarts all three. Checks every answer. The defaults take about 15 minutes, and 10 GB of disk.")
final class BenchRegistryCommand implements Callable<Integer> {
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

    @Option(names = "--dir", paramLabel = "DIR", description = "Make the registry under DIR. Default: a temporary one.")
    @Nullable
    Path dir;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException {
        Map<String, Object> figures =
                new RegistryTrial(records, nodes, wave, lookups).run(dir, Display.on(output.err()));
        output.figures(figures);
        return Objects.equals(figures.get("passed"), true) ? 0 : 1;
    }
}
