package io.streamlift.workload.traffic;

import io.streamlift.client.AppendResult;
import io.streamlift.client.BlockingClient;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.workload.check.Streams;
import io.streamlift.workload.format.Payloads;
import io.streamlift.workload.format.Population;
import io.streamlift.workload.format.Share;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Writes the history of this runner's streams as ordinary conditional appends, large and many at once. */
public final class Preloader {
    private static final int WORKERS = 16_384;
    private static final int BATCH_BYTES = 512 << 10;
    private static final int BYTES_IN_FLIGHT = 64 << 20;

    /**
     * Of all runners together. Without it everything in flight ends up at the slowest node, which then spends itself
     * on receiving appends and refusing them.
     */
    private static final int BYTES_IN_FLIGHT_FOR_A_NODE = 2 << 20;

    /** What an append counts as, however small. */
    private static final int LEAST_BYTES = 4 << 10;

    private static final Duration PATIENCE = Duration.ofSeconds(90);

    private final Population population;
    private final Payloads payloads;
    private final Share share;
    private final Streams streams;
    private final Connections connections;
    private final Semaphore room = new Semaphore(BYTES_IN_FLIGHT);
    private final Map<Integer, Semaphore> roomByHome = new ConcurrentHashMap<>();
    private final int bytesForANode;
    private final ClusterView view;
    private final LongAdder events = new LongAdder();
    private final LongAdder bytes = new LongAdder();
    private final long totalEvents;

    public Preloader(Population population, Payloads payloads, Share share, Streams streams, Connections connections) {
        this.population = population;
        this.payloads = payloads;
        this.share = share;
        this.streams = streams;
        this.connections = connections;
        this.bytesForANode = BYTES_IN_FLIGHT_FOR_A_NODE / share.of();
        this.view = BlockingClient.await(connections.operator().view());
        this.totalEvents = own().mapToLong(streams::history).sum();
    }

    /** Throws if any append fails. Giants go first, or they would be left running alone at the end. */
    public void run() {
        IntStream order = IntStream.concat(
                own().filter(population::isGiant), own().filter(stream -> !population.isGiant(stream)));
        Workers.forEach(order, WORKERS, this::load);
    }

    public long totalEvents() {
        return totalEvents;
    }

    public long events() {
        return events.sum();
    }

    public long bytes() {
        return bytes.sum();
    }

    private IntStream own() {
        return share.streamsBelow(population.size());
    }

    private void load(int stream) {
        int history = streams.history(stream);
        Semaphore home = roomByHome.computeIfAbsent(
                view.slotOf(population.name(stream)).get(0), _ -> new Semaphore(bytesForANode, true));
        for (int first = 0, end = 0; first < history; first = end) {
            long size = 0;
            while (end < history && size < BATCH_BYTES) {
                size += EventBlock.HEADER_BYTES + payloads.sizeOf(stream, end++);
            }
            int permits = (int) Math.min(size, BYTES_IN_FLIGHT);
            int homePermits = Math.min(Math.max(permits, LEAST_BYTES), bytesForANode);
            home.acquireUninterruptibly(homePermits);
            room.acquireUninterruptibly(permits);
            try {
                append(stream, first, end);
            } finally {
                room.release(permits);
                home.release(homePermits);
            }
            events.add(end - first);
            bytes.add(size - (long) (end - first) * EventBlock.HEADER_BYTES);
        }
    }

    private void append(int stream, int first, int end) {
        EventBlock block = EventBlock.of(IntStream.range(first, end)
                .mapToObj(position -> payloads.event(stream, position))
                .toList());
        StreamName name = population.name(stream);
        AppendResult result = connections
                .writer(share.rowOf(stream) >> 8)
                .withDeadline(PATIENCE)
                .append(name, first, block)
                .join();
        if (!(result instanceof AppendResult.Appended)) {
            throw new IllegalStateException("cannot preload " + name + " at position " + first + ": " + result
                    + (result instanceof AppendResult.WrongPosition ? ". Has this cluster been loaded before?" : ""));
        }
    }
}
