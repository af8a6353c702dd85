package io.streamlift.faults;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.faults.check.Checker;
import io.streamlift.faults.check.Verdict;
import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Recorder;
import io.streamlift.faults.load.Access;
import io.streamlift.faults.load.Clients;
import io.streamlift.faults.load.Extensions;
import io.streamlift.faults.load.Gateway;
import io.streamlift.faults.load.Load;
import io.streamlift.faults.load.Operator;
import io.streamlift.faults.load.Population;
import io.streamlift.faults.load.ReadBack;
import io.streamlift.faults.load.Stream;
import io.streamlift.faults.load.Survey;
import io.streamlift.faults.load.Traffic;
import io.streamlift.faults.load.Waves;
import io.streamlift.faults.nemesis.Nemesis;
import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalCluster;
import io.streamlift.protocol.cluster.NodeInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Loads a cluster while it suffers, lets it heal, reads everything back, and checks the record. */
public final class FaultRun {
    static final String VERDICT = "verdict.txt";

    /** Longer than the waits between two steps of a run that passes. */
    private static final Duration LONGEST_SILENCE = Duration.ofMinutes(15);

    private final Part part;
    private final RunOptions options;
    private final Path dir;
    private final Consumer<String> watcher;

    /** The directory gets {@code record/}, {@code verdict.txt} and, for a local run, {@code cluster/} with the logs. */
    public FaultRun(RunOptions options, Path dir, Consumer<String> watcher) {
        this(options, Part.WHOLE, dir, watcher);
    }

    /** One part of the run that has these options and this directory. */
    FaultRun(RunOptions options, Part part, Path dir, Consumer<String> watcher) {
        this.part = part;
        this.options = options.of(part);
        this.dir = part.dirIn(dir);
        this.watcher = watcher;
    }

    public static Verdict check(Path dir) {
        return Checker.check(dir.resolve("record"));
    }

    /** Starts a plain cluster and harms it. Its files are kept only if a promise broke. */
    public Verdict onLocalCluster(int nodes) throws IOException, InterruptedException {
        return onLocalCluster(nodes, false);
    }

    public Verdict onLocalCluster(int nodes, boolean secured) throws IOException, InterruptedException {
        if (nodes < 4) {
            throw new IllegalArgumentException(
                    "a fault run needs at least 4 nodes, so that repair has somewhere to go");
        }
        ClusterOptions shape =
                ClusterOptions.of(nodes).withLoops(2).withHeapMib(1024).withFaults();
        try (LocalCluster cluster = LocalCluster.start(dir.resolve("cluster"), shape, secured)) {
            Access access = secured
                    ? new Access(
                            cluster.dir().resolve("certs/ca.pem"),
                            cluster.admin().token())
                    : Access.PLAIN;
            record(cluster.addresses(), access, cluster);
            cluster.kill(cluster.processes());
            Verdict verdict = judge();
            if (verdict.passed()) {
                cluster.destroy();
            }
            return verdict;
        }
    }

    /** Only loads the cluster. Faults come from outside, must end within the duration, and must destroy no disk. */
    public Verdict onRunningCluster(List<String> seeds, Access access) throws IOException, InterruptedException {
        record(seeds, access, null);
        return judge();
    }

    private Verdict judge() throws IOException {
        Verdict verdict = check(dir);
        Files.writeString(dir.resolve(VERDICT), verdict.report());
        return verdict;
    }

    private void record(List<String> seeds, Access access, @Nullable LocalCluster cluster)
            throws IOException, InterruptedException {
        try (Recorder recorder = new Recorder(dir.resolve("record"), watcher);
                Operator operator = new Operator(seeds, access, recorder)) {
            String description = String.format(
                    "%sseed %d, %d s, %d nodes, %d streams, %d requests/s, %s%s%s",
                    part.isWhole() ? "" : part + ", with its own ",
                    options.seed(),
                    options.duration().toSeconds(),
                    seeds.size(),
                    options.streams(),
                    options.requestsPerSecond(),
                    cluster == null ? "faults from outside" : "local faults",
                    options.extended() ? ", extended" : "",
                    access.isSecured() ? ", secured" : "");
            recorder.add(new Entry.Began(
                    recorder.now(), Instant.now().toString(), description, options.timed() && cluster != null));
            if (!part.isWhole()) {
                recorder.add(new Entry.PartOfRun(recorder.now(), part.number(), part.of()));
            }
            new Supervisor(recorder, LONGEST_SILENCE).run(() -> drive(seeds, access, cluster, operator, recorder));
        }
    }

    private void drive(
            List<String> seeds, Access access, @Nullable LocalCluster cluster, Operator operator, Recorder recorder)
            throws IOException, InterruptedException {
        SplittableRandom random = new SplittableRandom(options.seed());
        Population population =
                new Population("faults-" + Long.toString(System.currentTimeMillis(), 36), options.streams());
        operator.awaitHealth();
        List<String> urls = operator.nodes().stream().map(NodeInfo::http).toList();
        try (Clients clients = new Clients(
                        new Clients.Reach(seeds, urls, access, cluster == null), options.extended(), recorder);
                Extensions more = options.extended()
                        ? new Extensions(recorder, operator, clients, population, options.seed())
                        : null;
                Gateway gateway = new Gateway(recorder, clients, population);
                Survey survey = new Survey(recorder, operator, clients, population, options.seed())) {
            Traffic traffic = new Traffic(recorder, clients, population);
            Waves waves = new Waves(recorder, operator, population);
            traffic.createStreams(population.all(), random.split());
            if (more != null) {
                traffic.createStreams(more.streams(), more.seeds());
            }
            Load load = new Load(population, waves, gateway, survey);
            Nemesis nemesis = cluster == null ? null : new Nemesis(cluster, operator, load, recorder, options.seed());
            try {
                gateway.subscribe();
                waves.start(random.split());
                traffic.start(options.requestsPerSecond(), random.split());
                if (more != null) {
                    more.start(options.requestsPerSecond());
                }
                recorder.announce("phase", "load and waves are running");
                if (nemesis == null) {
                    Thread.sleep(options.duration());
                    operator.awaitHealth();
                } else {
                    nemesis.run(options.episodes(), options.duration(), random.split(), more);
                }
            } finally {
                recorder.announce("phase", "ending the load and the waves");
                traffic.stop();
                gateway.stop();
                if (more != null) {
                    more.stop();
                }
                waves.stop();
            }
            recorder.announce("phase", "reading everything back");
            List<Stream> streams = new ArrayList<>(population.all());
            streams.addAll(more == null ? List.of() : more.streams());
            new ReadBack(recorder, operator, clients).run(streams, traffic, gateway);
            if (more != null) {
                more.awaitFeed();
            }
            if (nemesis != null) {
                nemesis.checkSurvivors();
            }
        }
    }
}
