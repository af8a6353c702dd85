package io.streamlift.cli.trial;

import static java.util.Objects.requireNonNull;

import io.streamlift.client.BlockingClient;
import io.streamlift.client.ClientOptions;
import io.streamlift.client.StreamliftClient;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.workload.display.Display;
import io.streamlift.workload.measure.Latencies;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.report.Words;
import io.streamlift.workload.run.MainJob;
import io.streamlift.workload.run.Onlooker;
import io.streamlift.workload.run.Runner;
import io.streamlift.workload.run.Site;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "demo",
        header = "Watch streams grow from one node to three under load, and survive a dead disk.",
        description =
                "Starts a cluster of real processes, loads it at factor 1, and takes every stream to factor 3 while"
                        + " clients keep writing. Then it kills one of the original owners, deletes its disk, and reads every"
                        + " event back. It is sized by the number of cores, takes one to three minutes, and exits 0 only if"
                        + " nothing was lost and no append failed.")
public final class DemoCommand implements Callable<Integer> {
    private static final DemoSize SIZE = new DemoSize(Runtime.getRuntime().availableProcessors());

    @Option(names = "--streams", paramLabel = "N", description = "Default here: ${DEFAULT-VALUE}.")
    int streams = SIZE.streams();

    @Option(
            names = "--hot-rate",
            paramLabel = "N",
            description = "Appends/s to the hot stream. Default here: ${DEFAULT-VALUE}.")
    int hotRate = SIZE.hotRate();

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Appends/s to the others. Default here: ${DEFAULT-VALUE}.")
    int rate = SIZE.rate();

    @Option(names = "--seconds", paramLabel = "S", description = "The length of a phase. Default: ${DEFAULT-VALUE}.")
    int seconds = 4;

    @Option(names = "--dir", paramLabel = "DIR", description = "Make the cluster under DIR. Default: a temporary one.")
    @Nullable
    Path dir;

    // Leaves a live cluster to look at. Off, so that the demo ends and cleans up by itself. Turn it on to explore the
    // console. Nothing was measured, and it has no journal entry.
    @Option(names = "--stay", description = "Leave the cluster running afterwards, under light load, until Ctrl-C.")
    boolean stay;

    @Spec
    CommandSpec command;

    @Override
    public Integer call() throws IOException {
        PrintWriter out = command.commandLine().getOut();
        MainJob job = new MainJob(streams, SIZE.nodes(), rate, hotRate, seconds);
        Display display = Display.on(out);
        Onlooker guide = new Onlooker() {
            private String console = "";

            @Override
            public void started(LocalCluster cluster) {
                console = survivorOf(job, cluster).http();
                display.say("Watch it in the console: " + console);
            }

            @Override
            public void ended(LocalCluster cluster, Recording recording) {
                report(recording, out);
                if (stay) {
                    stay(cluster, console, out);
                }
            }
        };
        Site site = new Site.Own(dir, false, false, null, false, SIZE.serverFlags());
        return DemoVerdict.of(Runner.run(job.demo(SIZE.addsNodes()), site, display, guide))
                        .passed()
                ? 0
                : 1;
    }

    /** A node other than the one that the demo will destroy. */
    private static LocalProcess survivorOf(MainJob job, LocalCluster cluster) {
        try (StreamliftClient client = StreamliftClient.connect(ClientOptions.of(cluster.addresses()))) {
            ClusterView view = BlockingClient.await(client.view());
            String doomed = requireNonNull(
                            view.node(view.slotOf(job.hotStreamOfDemo()).get(0)))
                    .name();
            return cluster.nodes().stream()
                    .filter(node -> !node.name().equals(doomed))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private static void stay(LocalCluster cluster, String console, PrintWriter out) {
        out.println();
        out.println("The cluster stays up until Ctrl-C, which deletes it. People are posting to " + Chatter.PREFIX
                + "0 and its neighbours.");
        out.println("Watch " + console + " and try:");
        out.println("  bin/streamlift wave start --prefix " + Chatter.PREFIX + " --factor 3 --dir " + cluster.dir());
        out.println(
                "  bin/streamlift cluster stop " + cluster.nodes().getLast().name() + " --kill --dir " + cluster.dir());
        out.flush();
        try (StreamliftClient client = StreamliftClient.connect(ClientOptions.of(cluster.addresses()))) {
            Chatter.untilInterrupted(client);
        }
    }

    private static void report(Recording recording, PrintWriter out) {
        out.println();
        out.println(row("Appends", "count", "failed", "p50", "p99", "slowest"));
        out.println(row("before the wave", recording.phase(MainJob.BEFORE)));
        out.println(row("during the wave", recording.waves().getFirst().span()));
        out.println(row("after the wave", recording.phase(MainJob.AFTER)));
        out.println(row("losing a node", recording.phase(MainJob.CRASH)));
        out.println();
        DemoVerdict.of(recording).lines().forEach(out::println);
        out.flush();
    }

    private static String row(String label, Recording.Span span) {
        Latencies appends = span.tally().all().appends();
        return row(
                label,
                Words.count(appends.count()),
                Words.count(appends.failed()),
                Words.millis(appends.millisAt(0.5)),
                Words.millis(appends.millisAt(0.99)),
                Words.millis(appends.millisAt(1)));
    }

    private static String row(String label, String count, String failed, String p50, String p99, String slowest) {
        return Words.format("  %-16s %9s %7s %10s %10s %10s", label, count, failed, p50, p99, slowest);
    }
}
