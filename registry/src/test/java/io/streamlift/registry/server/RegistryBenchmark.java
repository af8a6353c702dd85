package io.streamlift.registry.server;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.Activity;
import io.streamlift.protocol.registry.AdminRequest.GetWave;
import io.streamlift.protocol.registry.AdminRequest.Retire;
import io.streamlift.protocol.registry.AdminRequest.StartWave;
import io.streamlift.protocol.registry.AdminRequest.Status;
import io.streamlift.protocol.registry.NodeRequest.Boot;
import io.streamlift.protocol.registry.NodeRequest.Change;
import io.streamlift.protocol.registry.NodeRequest.FindWork;
import io.streamlift.protocol.registry.NodeRequest.Heartbeat;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RecordChange.Create;
import io.streamlift.protocol.registry.RecordChange.Plan;
import io.streamlift.protocol.registry.RecordChange.Promote;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Booted;
import io.streamlift.protocol.registry.RegistryReply.Cluster;
import io.streamlift.protocol.registry.RegistryReply.Pulse;
import io.streamlift.protocol.registry.RegistryReply.Records;
import io.streamlift.protocol.registry.RegistryReply.Wave;
import io.streamlift.protocol.registry.RegistryReply.Work;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.Traffic;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.registry.Witness;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.kv.RocksStore;
import io.streamlift.registry.state.Command;
import io.streamlift.registry.state.Registry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Creates records for 140 pretend nodes, then takes some through a wave. See docs/registry.md for how to run it.
 *
 * <p>Arguments: an empty directory; the number of records; the number in the wave; and {@code state} for the state
 * machine alone on this thread, or {@code raft} for three members in this process.
 */
final class RegistryBenchmark {
    private static final int NODES = 140;
    private static final int BATCH = 1000;

    private final Function<RegistryRequest, CompletableFuture<RegistryReply>> registry;
    private final List<Witness> disks = new ArrayList<>();
    private final Deque<CompletableFuture<RegistryReply>> inFlight = new ArrayDeque<>();
    private long sequence;
    private long beatNanos;
    private long viewVersion;

    private RegistryBenchmark(Function<RegistryRequest, CompletableFuture<RegistryReply>> registry) {
        this.registry = registry;
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        int records = Integer.parseInt(arguments[1]);
        int inWave = Integer.parseInt(arguments[2]);
        if (arguments[3].equals("raft")) {
            try (Members members = new Members(directory, UnaryOperator.identity(), "a", "b", "c")) {
                members.ask(new Retire("n", true));
                new RegistryBenchmark(members.link::ask).run(records, inWave);
            }
        } else {
            try (RocksStore store = RocksStore.open(directory, Registry.FAMILIES, 256 << 20)) {
                Direct direct = new Direct(new Registry(store));
                new RegistryBenchmark(direct).run(records, inWave);
                direct.report();
            }
        }
    }

    /** The state machine with no log, and the time that each command took. */
    private static final class Direct implements Function<RegistryRequest, CompletableFuture<RegistryReply>> {
        private final Registry registry;
        private final List<Long> nanos = new ArrayList<>();
        private long tickedMillis;

        Direct(Registry registry) {
            this.registry = registry;
        }

        @Override
        public CompletableFuture<RegistryReply> apply(RegistryRequest request) {
            if (System.currentTimeMillis() - tickedMillis >= registry.tickDelayMillis()) {
                tickedMillis = System.currentTimeMillis();
                command(List.of());
            }
            return CompletableFuture.completedFuture(
                    Registry.isQuery(request)
                            ? registry.query(request)
                            : command(List.of(request)).getFirst());
        }

        private List<RegistryReply> command(List<RegistryRequest> requests) {
            long start = System.nanoTime();
            List<RegistryReply> replies = registry.apply(
                    registry.position() + 1, new Command(new UUID(1, 1), System.currentTimeMillis(), requests));
            if (requests.stream().noneMatch(Heartbeat.class::isInstance)) {
                nanos.add(System.nanoTime() - start);
            }
            return replies;
        }

        void report() {
            Collections.sort(nanos);
            System.out.printf(
                    "one apply: median %.1f ms, p99 %.1f ms, max %.1f ms%n",
                    nanos.get(nanos.size() / 2) / 1e6, nanos.get(nanos.size() * 99 / 100) / 1e6, nanos.getLast() / 1e6);
        }
    }

    private void run(int records, int inWave) {
        Booted booted = null;
        for (int i = 0; i < NODES; i++) {
            booted = (Booted) ask(
                    new Boot(UUID.randomUUID(), UUID.randomUUID(), null, "n" + i, "z" + i % 3, "", "", 0, 0, false, 0));
            disks.add(new Witness(booted.node(), booted.boot(), 0));
        }
        ClusterView view = requireNonNull(booted).view();
        timed("creations", records, () -> create(records, view));
        long wave = ((Wave) ask(
                        new StartWave(UUID.randomUUID(), WaveSpec.of(Selection.ofRange(null, name(inWave)), 3))))
                .status()
                .id();
        timed("streams counted", inWave, () -> await(wave, WaveStatus::counted));
        timed("plans and promotions", 2L * inWave, () -> upgrade(wave));
        await(wave, WaveStatus::hasEnded);
        assertThat(((Cluster) ask(new Status())).status().streamsByFactor())
                .containsExactly((long) records - inWave, 0L, (long) inWave, 0L, 0L);
    }

    private void create(int records, ClusterView view) {
        Map<Integer, List<RecordChange>> byHome = new HashMap<>();
        for (int i = 0; i < records; i++) {
            StreamName stream = name(i);
            int home = view.slotOf(stream).get(0);
            List<RecordChange> batch = byHome.computeIfAbsent(home, _ -> new ArrayList<>());
            batch.add(new Create(stream));
            if (batch.size() == BATCH) {
                send(home, List.copyOf(batch));
                batch.clear();
            }
        }
        byHome.forEach(this::send);
    }

    /** Each node in turn fetches a page, plans it and promotes it, as they would side by side. */
    private void upgrade(long wave) {
        Deque<FindWork> pages = new ArrayDeque<>();
        disks.forEach(disk -> pages.add(new FindWork(disk.node(), wave, null, BATCH, NodeList.EMPTY)));
        while (!pages.isEmpty()) {
            List<FindWork> round = Stream.generate(pages::remove)
                    .limit(Math.min(8, pages.size()))
                    .toList();
            List<CompletableFuture<RegistryReply>> found =
                    round.stream().map(registry).toList();
            for (int i = 0; i < round.size(); i++) {
                int node = round.get(i).node();
                Work work = (Work) found.get(i).join();
                send(
                        node,
                        work.items().stream()
                                .<RecordChange>map(item -> new Plan(item.stream(), 1, item.target()))
                                .toList());
                send(
                        node,
                        work.items().stream()
                                .<RecordChange>map(item -> new Promote(
                                        item.stream(),
                                        2,
                                        item.target().stream()
                                                .mapToObj(this::disk)
                                                .toList()))
                                .toList());
                if (work.resumeAfter() != null) {
                    pages.add(new FindWork(node, wave, work.resumeAfter(), BATCH, NodeList.EMPTY));
                }
            }
        }
    }

    private void send(int node, List<RecordChange> changes) {
        keepAlive();
        inFlight.add(registry.apply(new Change(disk(node), changes)));
        drainTo(16);
    }

    private void drainTo(int left) {
        while (inFlight.size() > left) {
            assertThat(inFlight.remove().join()).isInstanceOf(Records.class);
        }
    }

    private void keepAlive() {
        if (System.nanoTime() - beatNanos > 500_000_000) {
            beatNanos = System.nanoTime();
            sequence++;
            disks.stream()
                    .map(disk -> registry.apply(new Heartbeat(
                            disk,
                            sequence,
                            NodeList.EMPTY,
                            false,
                            true,
                            viewVersion,
                            0,
                            0,
                            0,
                            Traffic.NONE,
                            Activity.NONE)))
                    .toList()
                    .forEach(this::note);
        }
    }

    private void note(CompletableFuture<RegistryReply> reply) {
        if (reply.join() instanceof Pulse pulse && pulse.view() != null) {
            viewVersion = pulse.view().version();
        }
    }

    private void await(long wave, Predicate<WaveStatus> condition) {
        while (!condition.test(((Wave) ask(new GetWave(wave))).status())) {
            keepAlive();
        }
    }

    private void timed(String what, long count, Runnable work) {
        long start = System.nanoTime();
        long threadStart = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        Duration processStart = processCpu();
        work.run();
        drainTo(0);
        System.out.printf(
                "%,d %s: %,.0f a second; CPU for each %.1f us on this thread, %.1f us in the process%n",
                count,
                what,
                count * 1e9 / (System.nanoTime() - start),
                (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - threadStart) / 1e3 / count,
                processCpu().minus(processStart).toNanos() / 1e3 / count);
    }

    private static Duration processCpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private Witness disk(int node) {
        return disks.get(node - disks.getFirst().node());
    }

    private RegistryReply ask(RegistryRequest request) {
        return registry.apply(request).join();
    }

    private static StreamName name(int index) {
        return StreamName.of("channel-" + (10_000_000_000L + index));
    }
}
