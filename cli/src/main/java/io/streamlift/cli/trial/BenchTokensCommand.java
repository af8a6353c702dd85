package io.streamlift.cli.trial;

import io.streamlift.cli.trial.interfaces.TokensTrial;
import io.streamlift.workload.display.Display;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "tokens",
        header = "Time one token's appends while another, which has no limit, reads history.",
        description = "Starts three secured nodes at factor 3. The readers use HTTP, and then the Java client.")
final class BenchTokensCommand extends MeasuringCommand {
    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "The length of each measurement, and of its warm-up. Default: ${DEFAULT-VALUE}.")
    int seconds = 10;

    @Option(
            names = "--readers",
            paramLabel = "N",
            description = "Each reads one page of a megabyte after another. Default: ${DEFAULT-VALUE}.")
    int readers = 48;

    @Override
    Map<String, Object> measure(Display display) throws IOException {
        return new TokensTrial(Duration.ofSeconds(seconds), readers).run(dir, display);
    }
}
