package io.streamlift.compare;

import io.streamlift.workload.display.Display;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The command behind bin/compare-kafka. Exits 0 only if every run passed its checks, whoever was faster. */
@Command(
        name = "compare-kafka",
        header = "Put the same load on Streamlift and on Kafka, one after the other, and check every answer.",
        description = "Prints a table. testing/kafka-comparison/README.md says what is run and how Kafka is tuned.")
public final class Main implements Callable<Integer> {
    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    @Parameters(paramLabel = "PART", description = "Any of steady, many and change. Default: all.")
    List<Part> parts = List.of();

    @Option(
            names = "--only",
            split = ",",
            paramLabel = "WHO",
            description =
                    "Run these, in this order, instead of each part's own: streamlift, kafka, kafka_flush, keyed, keyed_flush.")
    List<Contender> only = List.of();

    @Option(names = "--streams", paramLabel = "N", description = "Instead of each part's own number.")
    @Nullable
    Integer streams;

    @Option(names = "--most-rate", paramLabel = "N", description = "Climb no higher than this many appends a second.")
    double mostRate = Double.POSITIVE_INFINITY;

    @Option(
            names = "--set",
            paramLabel = "NAME=VALUE",
            description = "Tune Kafka otherwise, as in producer.linger.ms=5.")
    Map<String, String> overrides = new TreeMap<>();

    @Option(names = "--dir", paramLabel = "DIR", description = "Make the clusters under DIR. Default: a temporary one.")
    @Nullable
    Path dir;

    @Option(
            names = "--report",
            paramLabel = "R.json",
            description = "Where to write all figures. Default: ${DEFAULT-VALUE}.")
    Path report = Path.of("target", "kafka-comparison.json");

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Explain this command.")
    boolean help;

    @Spec
    CommandSpec command;

    private record Report(boolean passed, int cores, List<Result> results) {}

    private Main() {}

    public static void main(String[] args) {
        System.exit(new CommandLine(new Main())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(110)
                .execute(args));
    }

    @Override
    public Integer call() throws IOException {
        List<Bout> bouts = bouts();
        Files.createDirectories(report.toAbsolutePath().resolveSibling(""));
        Display display = Display.on(command.commandLine().getErr());
        List<Result> results = new ArrayList<>();
        for (Bout bout : bouts) {
            results.add(bout.run(mostRate, dir, display));
            // Written each time, so that a run that is cut short leaves what it had.
            Report all = new Report(
                    results.stream().allMatch(Result::passed),
                    Runtime.getRuntime().availableProcessors(),
                    results);
            Files.writeString(report, JSON.writerWithDefaultPrettyPrinter().writeValueAsString(all) + "\n");
        }
        display.say("All figures are in " + report + ".");
        command.commandLine().getOut().append('\n').append(Table.of(results)).flush();
        return results.stream().allMatch(Result::passed) ? 0 : 1;
    }

    private List<Bout> bouts() throws IOException {
        if (streams != null && streams < 1) {
            throw new CommandLine.ParameterException(command.commandLine(), "--streams must be at least 1");
        }
        List<Bout> bouts = new ArrayList<>();
        for (Part part : parts.isEmpty() ? List.of(Part.values()) : parts) {
            for (Contender contender : only.isEmpty() ? part.contenders() : only) {
                bouts.add(new Bout(part, part.workload(streams), contender, contender.tuning(part, overrides)));
            }
        }
        return bouts;
    }
}
