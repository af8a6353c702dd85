package io.streamlift.workload.run;

import io.streamlift.client.BlockingClient;
import io.streamlift.client.Credentials;
import io.streamlift.client.StreamliftException;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.Probe;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.workload.check.Checker;
import io.streamlift.workload.check.Violations;
import io.streamlift.workload.display.Display;
import io.streamlift.workload.format.Payloads;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.Population;
import io.streamlift.workload.format.Share;
import io.streamlift.workload.format.Workload;
import io.streamlift.workload.measure.Recorder;
import io.streamlift.workload.operate.Desk;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.report.Verdict;
import io.streamlift.workload.report.Words;
import io.streamlift.workload.traffic.Connections;
import io.streamlift.workload.traffic.FeedFollower;
import io.streamlift.workload.traffic.Preloader;
import io.streamlift.workload.traffic.Remarks;
import io.streamlift.workload.traffic.RunClock;
import io.streamlift.workload.traffic.Stage;
import io.streamlift.workload.usage.Monitor;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a workload: finds or starts the cluster, preloads it, plays the phases, and checks what is left. */
public final class Runner implements AutoCloseable {
    /** Time to set the stage before an agreed start. By then every runner must have preloaded. */
    private static final Duration PREPARATION = Duration.ofSeconds(3);

    private static final Duration LEAD = Duration.ofMillis(250);

    private final Plan plan;
    private final Workload workload;
    private final Share share;
    private final Display display;
    private final Population population;
    private final Payloads payloads;
    private final Violations violations = new Violations();
    private final Checker checker;
    private final Connections connections;
    private final Probe probe;
    private final Dashboard dashboard;

    private Runner(Plan plan, Share share, List<String> seeds, Credentials credentials, Display display) {
        this.plan = plan;
        this.workload = plan.workload();
        this.display = display;
        this.population = new Population(workload, plan.scaling().depth());
        this.share = share.balancedFor(workload, population);
        this.payloads = new Payloads(workload, plan.scaling().chatEvents());
        this.checker = new Checker(population, payloads, this.share, violations);
        this.connections = new Connections(seeds, credentials, workload, plan.clients());
        this.probe = Probe.with(credentials);
        this.dashboard = Dashboard.start(display);
    }

    /** Throws if the run cannot get as far as its first phase. Anything later is in the verdict. */
    public static Recording run(Plan plan, Site site, Display display) throws IOException {
        return run(plan, site, display, Onlooker.NOBODY);
    }

    public static Recording run(Plan plan, Site site, Display display, Onlooker onlooker) throws IOException {
        return switch (site) {
            case Site.Own own -> {
                try (OwnCluster cluster = OwnCluster.start(plan.workload(), own, display);
                        Runner runner = new Runner(
                                plan,
                                Share.WHOLE,
                                cluster.processes().addresses(),
                                cluster.processes().admin(),
                                display)) {
                    onlooker.started(cluster.processes());
                    Recording.Preload preload = runner.preload();
                    boolean cachesDropped = own.dropCaches() && cluster.dropCaches();
                    cluster.startProfiles();
                    Recording recording = runner.play(preload, cachesDropped, cluster, null);
                    cluster.keepLogsIf(!recording.verdict().passed());
                    onlooker.ended(cluster.processes(), recording);
                    yield recording;
                }
            }
            case Site.Running running -> {
                try (Runner runner =
                        new Runner(plan, running.share(), running.seeds(), running.credentials(), display)) {
                    Recording.Preload preload = running.preloaded() ? new Recording.Preload(0, 0, 0) : runner.preload();
                    yield runner.play(preload, false, null, running.startAt());
                }
            }
        };
    }

    /** Plays a plan that has been preloaded, faults included, on a cluster that the caller started and will stop. */
    public static Recording run(Plan plan, OwnCluster own, Display display) {
        LocalCluster cluster = own.processes();
        try (Runner runner = new Runner(plan, Share.WHOLE, cluster.addresses(), cluster.admin(), display)) {
            return runner.play(new Recording.Preload(0, 0, 0), false, own, null);
        }
    }

    /** Only loads a share of a running cluster, for a later run that is told so. */
    public static void preload(Plan plan, Site.Running site, Display display) {
        try (Runner runner = new Runner(plan, site.share(), site.seeds(), site.credentials(), display)) {
            runner.preload();
        }
    }

    @Override
    public void close() {
        dashboard.close();
        connections.close();
    }

    private Recording.Preload preload() {
        Preloader preloader = new Preloader(population, payloads, share, checker.streams(), connections);
        display.say("Loading " + Words.count((double) workload.streams() / share.of()) + " streams at factor "
                + workload.factor() + ", with " + Words.count(preloader.totalEvents()) + " events.");
        setDefaultFactor(workload.factor());
        RunClock clock = new RunClock();
        dashboard.showLoading(preloader);
        preloader.run();
        dashboard.showNothing();
        double seconds = RunClock.seconds(clock.now());
        display.say("Loaded " + Words.bytes(preloader.bytes()) + " in " + Words.seconds(seconds) + ".");
        return new Recording.Preload(preloader.events(), preloader.bytes(), seconds);
    }

    private Recording play(
            Recording.Preload preload, boolean cachesDropped, @Nullable OwnCluster own, @Nullable Instant agreedStart) {
        LocalCluster cluster = own == null ? null : own.processes();
        Desk desk = new Desk(
                connections.operator(),
                cluster,
                display,
                plan.paced(),
                plan.capBytesPerSecond(),
                plan.finishInMillis());
        if (agreedStart != null) {
            awaitNearly(agreedStart);
        }
        Remarks remarks = new Remarks();
        int nodes = confirmPreload(remarks);
        if (plan.clients().followsFeed()) {
            FeedFollower.enableFeed(connections.operator());
        }
        RunClock clock = new RunClock();
        try (Recorder recorder = Recorder.start()) {
            recorder.factors().set(0, 0, population.size(), workload.factor());
            Stage stage = new Stage(workload, population, share, clock, recorder, checker, violations, remarks);
            Performance performance = new Performance(stage, connections, desk, plan);
            Instant start =
                    agreedStart != null ? agreedStart : Instant.now().plus(LEAD).truncatedTo(ChronoUnit.MILLIS);
            clock.startIn(Duration.between(Instant.now(), start));
            Monitor monitor = Monitor.start(clock, share, cluster, connections.operator(), probe);
            try (monitor) {
                performance.play(display, dashboard);
            }
            if (own != null) {
                own.saveProfiles();
            }
            Verdict verdict = performance.readBack(plan.sampledShare(), display, dashboard);
            return performance.recording(setup(nodes, cachesDropped, start, preload), monitor, verdict);
        } finally {
            desk.close();
        }
    }

    private Recording.Setup setup(int nodes, boolean cachesDropped, Instant start, Recording.Preload preload) {
        return new Recording.Setup(
                workload.name(),
                workload.seed(),
                plan.scaling(),
                nodes,
                workload.streams(),
                plan.paced(),
                plan.capBytesPerSecond(),
                cachesDropped,
                start.toString(),
                share.of(),
                List.of(share.index()),
                preload);
    }

    /** A runner that is late catches up, if it can do so well within a warm-up. */
    private void awaitNearly(Instant start) {
        Duration left = Duration.between(Instant.now(), start);
        Phase first = workload.phases().getFirst();
        double mostLateSeconds = first.timed() ? 0 : first.seconds() / 3;
        if (RunClock.seconds(left.negated().toNanos()) > mostLateSeconds) {
            throw new IllegalStateException(
                    "this runner was ready " + left.negated().toSeconds()
                            + " s after the agreed start; agree on a later one, and add --preloaded if all have loaded");
        }
        display.say(
                left.isNegative()
                        ? "Starting " + left.negated().toSeconds() + " s late."
                        : "Waiting " + left.toSeconds() + " s for the agreed start.");
        new RunClock().sleepUntil(left.minus(PREPARATION).toNanos());
    }

    /** Makes new streams start at factor 1, and returns how many nodes are up. */
    private int confirmPreload(Remarks remarks) {
        if (share.leads()) {
            setDefaultFactor(1);
        }
        ClusterStatus status = status();
        long loaded = status.streamsByFactor().get(workload.factor() - 1);
        if (loaded < workload.streams()) {
            remarks.omit("the preloading: only " + loaded + " streams were at factor " + workload.factor());
        }
        return (int) status.nodes().stream()
                .filter(node -> node.info().state() == NodeInfo.State.UP)
                .count();
    }

    private void setDefaultFactor(int factor) {
        AdminRequest request = new AdminRequest.SetDefaultFactor(factor);
        try {
            BlockingClient.await(connections.operator().admin().send(request, RegistryReply.Done.class));
        } catch (StreamliftException e) {
            // All runners set it at once, and the registry refuses a request that a later one has overtaken.
            if (status().defaultFactor() != factor) {
                throw e;
            }
        }
    }

    private ClusterStatus status() {
        return BlockingClient.await(connections.operator().admin().status());
    }
}
