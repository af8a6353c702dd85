package io.streamlift.workload.traffic;

import io.streamlift.client.AppendResult;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.workload.check.Streams;
import io.streamlift.workload.format.Payloads;
import io.streamlift.workload.format.Population;
import io.streamlift.workload.format.Share;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Writes the history of this runner's streams as ordinary conditional appends, large and many at once. */
public final class Preloader {
    /** Of all runners together, since every one of them is a creation that waits for the same registry. */
    private static final int STREAMS_IN_FLIGHT = 32_768;

    /** An append is stored and copied whole, and a real history is made of small ones. */
    private static final int BATCH_BYTES = 64 << 10;

    /**
     * Of all runners together. Without it everything in flight ends up at the slowest node, which then spends itself
     * on receiving appends and refusing them.
     */
    private static final int BYTES_IN_FLIGHT_FOR_A_NODE = 2 << 20;

    /** What an append counts as, however small. */
    private static final int LEAST_BYTES = 1 << 10;

    private static final Duration PATIENCE = Duration.ofSeconds(90);

    private final Population population;
    private final Payloads payloads;
    private final Share share;
    private final Streams streams;
    private final Connections connections;
    private final Map<Integer, Allowance> byHome = new ConcurrentHashMap<>();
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
        this.view = BlockingClient.await(connections.operator().view());
        this.totalEvents = own().mapToLong(streams::history).sum();
    }

    /** Throws if any append fails. Giants go first, or they would be left running alone at the end. */
    public void run() {
        IntStream order = IntStream.concat(
                own().filter(population::isGiant), own().filter(stream -> !population.isGiant(stream)));
        Pipeline.forEach(
                connections, order, Math.ceilDiv(STREAMS_IN_FLIGHT, share.of()), this::firstBatchBytes, this::load);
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

    private long firstBatchBytes(int stream) {
        int history = streams.history(stream);
        long size = 0;
        for (int position = 0; position < history && size < BATCH_BYTES; position++) {
            size += EventBlock.HEADER_BYTES + payloads.sizeOf(stream, position);
        }
        return size;
    }

    private CompletableFuture<?> load(StreamliftClient client, int stream) {
        StreamliftClient patient = client.withDeadline(PATIENCE);
        return Pipeline.repeat(0, first -> appendFrom(patient, stream, first));
    }

    /** Completes with where the next append starts. */
    private CompletableFuture<Long> appendFrom(StreamliftClient client, int stream, long first) {
        int history = streams.history(stream);
        List<Event> batch = new ArrayList<>();
        for (long size = 0; first + batch.size() < history && size < BATCH_BYTES; ) {
            batch.add(payloads.event(stream, first + batch.size()));
            size += EventBlock.HEADER_BYTES + batch.getLast().data().length;
        }
        EventBlock block = EventBlock.of(batch);
        StreamName name = population.name(stream);
        Allowance home = byHome.computeIfAbsent(
                view.slotOf(name).get(0), _ -> new Allowance(BYTES_IN_FLIGHT_FOR_A_NODE / share.of()));
        return home.run(Math.max(block.sizeBytes(), LEAST_BYTES), () -> client.append(name, first, block))
                .thenApply(result -> {
                    if (!(result instanceof AppendResult.Appended)) {
                        throw new IllegalStateException(
                                "cannot preload " + name + " at position " + first + ": " + result
                                        + (result instanceof AppendResult.WrongPosition
                                                ? ". Has this cluster been loaded before?"
                                                : ""));
                    }
                    events.add(block.count());
                    bytes.add(block.sizeBytes() - (long) block.count() * EventBlock.HEADER_BYTES);
                    return first + block.count() < history ? first + block.count() : Pipeline.DONE;
                });
    }
}
