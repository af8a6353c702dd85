package io.streamlift.workload.usage;

import io.streamlift.client.StreamliftClient;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.local.Probe;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.workload.format.Share;
import io.streamlift.workload.measure.Latencies;
import io.streamlift.workload.report.MachineUse;
import io.streamlift.workload.report.ProcessUse;
import io.streamlift.workload.traffic.RunClock;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads every process on each whole second of the run, which is where phases usually begin and end. */
public final class Monitor implements AutoCloseable {
    /** The nodes of a larger cluster take turns, or reading their metrics would make the leading runner lag. */
    private static final int REMOTE_NODES_PER_SECOND = 20;

    /** Of all runners together. That gives a phase of ten seconds 2,000, and each costs a node an accepted connection. */
    private static final int BARE_TRIPS_PER_SECOND = 200;

    /** How often the other runners look for new nodes. */
    private static final int LISTING_SECONDS = 60;

    private final RunClock clock;
    private final Share share;
    private final @Nullable LocalCluster cluster;
    private final StreamliftClient client;
    private final Probe probe;
    private final MachineSeries machine;
    private final Map<String, Series> series = Collections.synchronizedMap(new LinkedHashMap<>());
    private final ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor();
    private final Thread thread = Thread.ofPlatform().name("monitor").daemon().unstarted(this::run);
    private volatile List<ClusterStatus.NodeStatus> remoteNodes = List.of();
    private volatile boolean closed;
    private @Nullable BareTrips bareTrips;

    private Monitor(RunClock clock, Share share, @Nullable LocalCluster cluster, StreamliftClient client, Probe probe) {
        this.clock = clock;
        this.share = share;
        this.cluster = cluster;
        this.probe = probe;
        this.machine = new MachineSeries("runner-" + share.index());
        this.client = client.withDeadline(Duration.ofSeconds(2));
    }

    /** Without a cluster of the runner's own, the leading share reads the nodes' metrics, and the others no node. */
    public static Monitor start(
            RunClock clock, Share share, @Nullable LocalCluster cluster, StreamliftClient client, Probe probe) {
        Monitor monitor = new Monitor(clock, share, cluster, client, probe);
        if (cluster == null) {
            monitor.refreshNodes().join();
            monitor.bareTrips = BareTrips.start(
                    clock,
                    () -> monitor.remoteNodes.stream()
                            .map(node -> node.info().http())
                            .toList(),
                    Math.ceilDiv(BARE_TRIPS_PER_SECOND, share.of()));
        }
        monitor.thread.start();
        return monitor;
    }

    /** What each process used between two times, in seconds. */
    public List<ProcessUse> between(double start, double end) {
        return List.copyOf(series.values()).stream()
                .flatMap(each -> each.between(start, end).stream())
                .toList();
    }

    /** The runner's own machine. Empty where there is no {@code /proc}. */
    public List<MachineUse> machineBetween(double start, double end) {
        return machine.between(start, end).stream().toList();
    }

    /** None on the runner's own cluster, which has no network. */
    public Latencies bareTripsBetween(double start, double end) {
        return bareTrips == null ? new Latencies() : bareTrips.between(start, end);
    }

    /** Takes one last reading. */
    @Override
    public void close() {
        closed = true;
        if (bareTrips != null) {
            bareTrips.close();
        }
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        readers.close();
    }

    private void run() {
        boolean last = false;
        for (int second = 0; !last; second++) {
            clock.sleepUntil(second * RunClock.SECOND);
            last = closed;
            if (cluster != null) {
                for (LocalProcess process : cluster.processes()) {
                    ProcessUse.Role role = process.isRegistryMember() ? ProcessUse.Role.REGISTRY : ProcessUse.Role.NODE;
                    read(process.name(), role, second, () -> Gauges.of(process, probe));
                }
            } else if (share.leads()) {
                readRemoteNodes(second, second == 0 || last);
            } else if ((second + share.index()) % LISTING_SECONDS == 0) {
                var _ = refreshNodes();
            }
            read("runner-" + share.index(), ProcessUse.Role.RUNNER, second, Gauges::ofRunner);
            machine.readNow(second);
        }
    }

    private void readRemoteNodes(int second, boolean all) {
        List<ClusterStatus.NodeStatus> nodes = remoteNodes;
        int period = all ? 1 : Math.max(1, Math.ceilDiv(nodes.size(), REMOTE_NODES_PER_SECOND));
        for (int i = second % period; i < nodes.size(); i += period) {
            ClusterStatus.NodeStatus node = nodes.get(i);
            read(node.info().name(), ProcessUse.Role.NODE, second, () -> Gauges.of(node, probe));
        }
        if (second % period == 0) {
            var _ = refreshNodes();
        }
    }

    private void read(String name, ProcessUse.Role role, int second, Supplier<Series.Reading> gauges) {
        Series of = series.computeIfAbsent(name, _ -> new Series(name, role));
        readers.execute(() -> of.add(second, gauges.get()));
    }

    /** While the registry is away, the last list serves. */
    private CompletableFuture<Void> refreshNodes() {
        return client.admin()
                .status()
                .thenAccept(status -> remoteNodes = status.nodes().stream()
                        .filter(node -> node.info().state() != NodeInfo.State.RETIRED)
                        .toList())
                .exceptionally(_ -> null);
    }
}
