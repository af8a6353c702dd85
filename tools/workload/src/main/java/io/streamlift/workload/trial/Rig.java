package io.streamlift.workload.trial;

import io.streamlift.client.Admin;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.ClientOptions;
import io.streamlift.client.StreamliftClient;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.local.Probe;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.workload.display.Display;
import io.streamlift.workload.format.Share;
import io.streamlift.workload.report.JsonReport;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.report.Summary;
import io.streamlift.workload.run.OwnCluster;
import io.streamlift.workload.run.Plan;
import io.streamlift.workload.run.Runner;
import io.streamlift.workload.run.Site;
import io.streamlift.workload.traffic.RunClock;
import io.streamlift.workload.usage.Gauges;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What a trial works with: a cluster, load to put on it, and the figures so far. */
public final class Rig implements AutoCloseable {
    /** Time for the runner to connect and set its stage. */
    private static final Duration LEAD = Duration.ofSeconds(4);

    private final OwnCluster own;
    private final LocalCluster cluster;
    private final Display display;
    private final StreamliftClient client;
    private final Map<String, Object> figures = new LinkedHashMap<>();
    private boolean passed = true;
    private long failed;

    Rig(OwnCluster own, Display display) {
        this.own = own;
        this.cluster = own.processes();
        this.display = display;
        this.client = StreamliftClient.connect(ClientOptions.of(cluster.addresses()));
    }

    LocalCluster cluster() {
        return cluster;
    }

    BlockingClient client() {
        return client.blocking();
    }

    Admin admin() {
        return client.admin();
    }

    ClusterStatus.NodeStatus statusOf(String node) {
        return BlockingClient.await(client.admin().status()).nodes().stream()
                .filter(status -> status.info().name().equals(node))
                .findFirst()
                .orElseThrow();
    }

    double counterOf(LocalProcess node, String name) {
        return Gauges.counter(node, Probe.with(cluster.operator()), name);
    }

    /** Fails the trial unless the condition holds. */
    void require(boolean condition) {
        passed &= condition;
    }

    void say(String sentence) {
        display.say(sentence);
    }

    void preload(Plan plan) {
        Runner.preload(plan, new Site.Running(cluster.addresses(), Share.WHOLE, null, false), display);
    }

    /** Plays a plan that has been preloaded, and meanwhile runs the script, whose clock starts with the first phase. */
    Recording play(Plan plan, Consumer<RunClock> script) {
        RunClock clock = new RunClock();
        clock.startIn(LEAD);
        Site site =
                new Site.Running(cluster.addresses(), Share.WHOLE, Instant.now().plus(LEAD), true);
        CompletableFuture<Recording> load = CompletableFuture.supplyAsync(
                () -> run(plan, site), Thread.ofPlatform().name("runner").daemon()::start);
        script.accept(clock);
        return judge(load.join());
    }

    /** Plays a plan that has been preloaded, and lets the runner inflict its faults. */
    Recording playWithFaults(Plan plan) {
        return judge(Runner.run(plan, own, display));
    }

    private Recording judge(Recording recording) {
        Summary.verdict(recording.verdict()).forEach(display::say);
        passed &= recording.verdict().passed();
        failed += recording.phases().stream()
                .mapToLong(phase -> phase.tally().all().failed())
                .sum();
        return recording;
    }

    Recording play(Plan plan) {
        return play(plan, _ -> {});
    }

    void note(String name, double figure) {
        figures.put(name, JsonReport.number(figure));
    }

    void count(String name, long figure) {
        figures.put(name, figure);
    }

    boolean passed() {
        return passed;
    }

    Map<String, Object> figures() {
        Map<String, Object> all = new LinkedHashMap<>();
        all.put("passed", passed);
        all.put("failed", failed);
        all.putAll(figures);
        return all;
    }

    @Override
    public void close() {
        client.close();
    }

    private Recording run(Plan plan, Site site) {
        try {
            return Runner.run(plan, site, display);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
