package io.streamlift.cli.trial;

import io.streamlift.cli.trial.interfaces.InterfacesTrial;
import io.streamlift.workload.display.Display;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "interfaces",
        header = "Compare what reads, appends and deliveries cost through the Java client, HTTP and gRPC.",
        description =
                "Starts three nodes at factor 3, and checks the position of every event that comes back. Takes about six minutes.")
final class BenchInterfacesCommand extends MeasuringCommand {
    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "The length of each measurement, and of its warm-up. Default: ${DEFAULT-VALUE}.")
    int seconds = 10;

    @Option(
            names = "--subscribers",
            paramLabel = "N",
            description =
                    "Of ten streams together. Single tails over HTTP need a connection each. Default: ${DEFAULT-VALUE}.")
    int subscribers = 8_400;

    @Option(
            names = "--only",
            paramLabel = "REGEX",
            description = "Only the measurements with this in their names, such as deliveries.")
    Pattern only = Pattern.compile("");

    @Override
    Map<String, Object> measure(Display display) throws IOException {
        return new InterfacesTrial(Duration.ofSeconds(seconds), subscribers, only).run(dir, display);
    }
}
