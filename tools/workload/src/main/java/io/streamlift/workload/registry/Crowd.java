package io.streamlift.workload.registry;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.link.LinkThreads;
import io.streamlift.registry.link.RegistryLink;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** All the pretend nodes. */
final class Crowd implements AutoCloseable {
    private static final int ZONES = 3;
    private static final int JOINING_AT_ONCE = 50;
    private static final int BATCH = 512;
    private static final int BATCHES_OUT = 32;
    private static final int STREAMS_FOR_A_BUSY_ONE = 20;

    /** A prime, and so a step that visits every stream once, in no order that would suit the store. */
    private static final long STRIDE = 2_147_483_659L;

    private final Map<Integer, PretendNode> byId = new ConcurrentHashMap<>();
    private final LinkThreads threads = new LinkThreads(4);
    private final Ledger ledger;
    private final ClusterView view;

    Crowd(List<String> registry, int nodes, Ledger ledger) {
        this.ledger = ledger;
        try (Tasks tasks = new Tasks(JOINING_AT_ONCE)) {
            IntStream.range(0, nodes)
                    .forEach(number -> tasks.run(() -> {
                        PretendNode node = new PretendNode(
                                new RegistryLink(registry, threads),
                                "pretend-" + number,
                                "zone-" + number % ZONES,
                                ledger);
                        byId.put(node.id(), node);
                    }));
        }
        // The last nodes to join have their slots once any change has been asked for.
        any().create(List.of());
        view = any().agent().follow();
    }

    PretendNode any() {
        return byId.values().iterator().next();
    }

    /** Has each stream created by its slot's home. */
    void createAll() {
        Map<Integer, List<StreamName>> waiting = new HashMap<>();
        try (Tasks tasks = new Tasks(BATCHES_OUT)) {
            BiConsumer<Integer, List<StreamName>> send = (home, streams) ->
                    tasks.run(() -> requireNonNull(byId.get(home)).create(streams));
            for (long step = 0; step < ledger.records(); step++) {
                StreamName stream = Ledger.name((int) (step * STRIDE % ledger.records()));
                int home = view.slotOf(stream).get(0);
                if (step < ledger.records() / STREAMS_FOR_A_BUSY_ONE) {
                    requireNonNull(byId.get(home)).addBusy(stream);
                }
                List<StreamName> batch = waiting.computeIfAbsent(home, _ -> new ArrayList<>());
                batch.add(stream);
                if (batch.size() == BATCH) {
                    waiting.remove(home);
                    send.accept(home, batch);
                }
            }
            waiting.forEach(send);
        }
    }

    void serve(int lookupsPerSecond) {
        byId.values().forEach(node -> node.serve(view, (double) lookupsPerSecond / byId.size()));
    }

    /** So many of the nodes, evenly spread, but not the one that follows the view. */
    List<PretendNode> sample(int count) {
        List<PretendNode> others = byId.values().stream().skip(1).toList();
        int step = Math.ceilDiv(others.size(), count);
        return IntStream.iterate(0, index -> index < others.size(), index -> index + step)
                .mapToObj(others::get)
                .toList();
    }

    boolean isIdle() {
        return byId.values().stream().noneMatch(PretendNode::isWorking);
    }

    /** Reads every {@code step}-th record afresh. */
    void verify(int step) {
        try (Tasks tasks = new Tasks(BATCHES_OUT / 4)) {
            for (long from = 0; from < ledger.records(); from += (long) step * BATCH) {
                int[] indexes = LongStream.iterate(from, index -> index < ledger.records(), index -> index + step)
                        .limit(BATCH)
                        .mapToInt(Math::toIntExact)
                        .toArray();
                tasks.run(() -> any().verify(view, indexes, true));
            }
        }
    }

    @Override
    public void close() {
        byId.values().forEach(PretendNode::close);
        threads.close();
    }

    /** Runs a bounded number of tasks at a time. Closing waits for all, and throws if one failed. */
    private static final class Tasks implements AutoCloseable {
        private final int limit;
        private final Semaphore places;
        private volatile @Nullable RuntimeException failure;

        Tasks(int limit) {
            this.limit = limit;
            places = new Semaphore(limit);
        }

        void run(Runnable task) {
            places.acquireUninterruptibly();
            Thread.ofVirtual().start(() -> {
                try {
                    task.run();
                } catch (RuntimeException e) {
                    failure = e;
                } finally {
                    places.release();
                }
            });
        }

        @Override
        public void close() {
            places.acquireUninterruptibly(limit);
            RuntimeException failed = failure;
            if (failed != null) {
                throw failed;
            }
        }
    }
}
