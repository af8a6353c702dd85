package io.streamlift.cli.trial;

import io.streamlift.workload.display.Display;
import io.streamlift.workload.report.JsonReport;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.report.Summary;
import io.streamlift.workload.run.MainJob;
import io.streamlift.workload.run.Runner;
import io.streamlift.workload.run.Site;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Commits are timed against each other with this, so its options, defaults and last lines must stay as they are. */
@Command(
        name = "bench",
        header = "Time the main job: a wave from factor 1 to 3 under load.",
        description = "Starts a cluster, loads it, and posts open-loop traffic before, during and after a wave of every"
                + " stream, a quarter of them onto three new nodes. Checks every answer, and prints its figures last,"
                + " one a line. Takes two or three minutes.",
        commandListHeading = "%nOther measurements:%n",
        subcommands = {
            BenchTrials.OfRestart.class,
            BenchTrials.OfIdle.class,
            BenchTrials.OfOneCore.class,
            BenchTrials.OfFollowers.class,
            StressTrials.OfOverload.class,
            StressTrials.OfCrowd.class,
            StressTrials.OfResubscribe.class,
            StressTrials.OfCatchUp.class,
            StressTrials.OfLeaderLoss.class,
            SlowNodeTrial.class,
            OntoTrial.class,
            StormTrials.OfStorm.class,
            StormTrials.OfRepair.class,
            StormTrials.OfStampede.class,
            BenchInterfacesCommand.class,
            BenchTokensCommand.class,
            BenchRegistryCommand.class
        })
public final class BenchCommand extends MeasuringCommand {
    private static final int HOT_RATE = 4000;

    @Option(names = "--streams", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int streams = 200_000;

    @Option(names = "--nodes", paramLabel = "N", description = "Nodes at the start. Default: ${DEFAULT-VALUE}.")
    int nodes = 5;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description =
                    "Appends a second, of which a fifth, up to 4,000, go to one stream. Default: ${DEFAULT-VALUE}.")
    int rate = 20_000;

    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "The length of the warm-up, and of the phases before and after. Default: ${DEFAULT-VALUE}.")
    int seconds = 12;

    // Includes the cost of TLS and tokens, which was 8 to 11% more CPU for each append. Off, so that figures compare
    // with those of plain clusters. Turn it on to size a secured one. See journal/security.md.
    @Option(names = "--secure", description = "Give the cluster TLS, and the load a token.")
    boolean secure;

    @Override
    Map<String, Object> measure(Display display) throws IOException {
        int hotRate = Math.min(HOT_RATE, rate / 5);
        MainJob job = new MainJob(streams, nodes, rate - hotRate, hotRate, seconds);
        Recording recording = Runner.run(job.bench(), new Site.Own(dir, false, false, null, secure), display);
        output.warn("\n" + Summary.text(recording) + "\n");

        Recording.Wave wave = recording.waves().getFirst();
        Recording.Span after = recording.phase(MainJob.AFTER);
        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put("passed", recording.verdict().passed());
        figures.put(
                "failed",
                recording.phases().stream()
                        .mapToLong(phase -> phase.tally().all().failed())
                        .sum());
        figures.put("append_p99_before_ms", appendP99(recording.phase(MainJob.BEFORE)));
        figures.put("append_p99_during_ms", appendP99(wave.span()));
        figures.put("append_p99_after_ms", appendP99(after));
        figures.put("streams_upgraded_per_second", Math.round(wave.streamsPerSecond()));
        figures.put("appends_per_server_cpu_second", Math.round(after.appendsPerCpuSecond()));
        return figures;
    }

    private static BigDecimal appendP99(Recording.Span span) {
        return JsonReport.number(span.tally().all().appends().millisAt(0.99));
    }
}
