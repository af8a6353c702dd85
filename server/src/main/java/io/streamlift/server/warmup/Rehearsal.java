package io.streamlift.server.warmup;

import static io.streamlift.protocol.Invariants.check;
import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.memory.MemoryDisk;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Takes a tiny cluster in memory through waves and a failover, so that this process has loaded, linked and profiled the
 * code for them before a client depends on it.
 *
 * <p>A node may serve streams of factor 1 for weeks. The compiler then leaves out every branch that replication takes,
 * and the first move throws away the compiled path of appends. See journal/warming-up.md.
 */
public final class Rehearsal {
    private static final int STREAMS = 120;
    private static final Selection IN_USE = Selection.ofPrefix("rehearsal/");

    /** The optimizing compiler takes a method up after 5,000 calls, and a move calls most of its own once. */
    private static final int IDLE_STREAMS = 8_000;

    /** Those take about 130 MiB and several seconds, which a node with less heap or with one core cannot spare. */
    private static final long HEAP_FOR_IDLE_STREAMS = 2L << 30;

    private static final int IDLE_STREAMS_PER_STEP = 32;
    private static final String IDLE_TO_GROW = "idle/grow/";
    private static final String IDLE_TO_MOVE = "idle/move/";
    private static final int STEP_MILLIS = 4;

    /** In the rehearsal's own time. A bug must not keep a core busy for good. */
    private static final long MAX_WAIT_MILLIS = 120_000;

    private final Timeline time = new Timeline();
    private final MemoryRegistry registry = new MemoryRegistry(time);
    private final Map<String, MemoryNode> nodes = new TreeMap<>();
    private final List<StreamName> streams = IntStream.range(0, STREAMS)
            .mapToObj(number -> StreamName.of("rehearsal/" + number))
            .toList();

    private final Runnable giveWay;
    private final MemoryClient client;
    private int step;

    private Rehearsal(Runnable giveWay) {
        this.giveWay = giveWay;
        for (String name : List.of("a", "b", "c", "d", "e")) {
            await(new MemoryNode(name, time, registry, new MemoryDisk(), nodes)::isServing, this::idle);
        }
        client = new MemoryClient(time, nodes);
    }

    /** Takes five to ten seconds of one core, and runs {@code giveWay} between steps. Returns the sums of the nodes' metrics. */
    public static Map<String, Long> play(Runnable giveWay) {
        Runtime jvm = Runtime.getRuntime();
        return play(
                giveWay, jvm.maxMemory() >= HEAP_FOR_IDLE_STREAMS && jvm.availableProcessors() > 1 ? IDLE_STREAMS : 0);
    }

    static Map<String, Long> play(Runnable giveWay, int idleStreams) {
        giveWay.run();
        Rehearsal rehearsal = new Rehearsal(giveWay);
        rehearsal.begin(idleStreams);
        rehearsal.wave(WaveSpec.of(IN_USE, 3));
        rehearsal.wave(WaveSpec.of(IN_USE, 3).withOnto(List.of("c", "d", "e")));
        rehearsal.failOver("c");
        rehearsal.wave(WaveSpec.of(IN_USE, 1).withOnto(List.of("a", "b")));
        rehearsal.wave(WaveSpec.of(IN_USE, 3).withOnto(List.of("c", "d", "e")));
        // These come last, so that the code is optimized only once it has taken all its branches.
        if (idleStreams > 0) {
            rehearsal.wave(WaveSpec.of(Selection.ofPrefix(IDLE_TO_MOVE), 3)
                    .withOnto(List.of("c", "d", "e"))
                    .withFinishIn(1_000));
            rehearsal.wave(WaveSpec.of(Selection.ofPrefix(IDLE_TO_GROW), 3).withFinishIn(3_000));
        }
        return rehearsal.metrics();
    }

    private void begin(int idleStreams) {
        for (int number = 0; number < STREAMS; number++) {
            long before = client.acknowledgedAppends();
            client.append(streams.get(number), Request.ANY_POSITION, number % 20 == 0 ? 200_000 : number % 3 * 700);
            await(() -> client.acknowledgedAppends() > before, this::idle);
            if (number % 2 == 0) {
                client.subscribe(streams.get(number));
            }
        }
        for (int number = 0; number < idleStreams; number++) {
            StreamName stream = StreamName.of((number % 5 == 0 ? IDLE_TO_MOVE : IDLE_TO_GROW) + number);
            client.append(stream, Request.ANY_POSITION, number % 101 == 0 ? 20_000 : number % 3 * 550);
            if (number % IDLE_STREAMS_PER_STEP == 0) {
                idle();
            }
        }
        // Long enough for all of that to be sealed, and for those to count as idle.
        repeatFor(idleStreams > 0 ? 21_000 : 11_000, this::idle);
    }

    private void wave(WaveSpec spec) {
        long id = statusAfter(new AdminRequest.StartWave(time.newId(), spec)).id();
        await(() -> statusAfter(new AdminRequest.GetWave(id)).hasEnded(), () -> repeatFor(500, this::load));
    }

    private void failOver(String name) {
        MemoryNode node = requireNonNull(nodes.get(name));
        node.kill();
        repeatFor(1_000, this::load);
        node.restart();
        repeatFor(4_000, this::load);
    }

    /** One stream is hot, and some are never written again. */
    private void load() {
        StreamName stream = streams.get(step * 7 % (STREAMS / 2));
        client.append(streams.getFirst(), Request.ANY_POSITION, 3);
        client.append(stream, step % 16 == 0 ? 1 : Request.ANY_POSITION, step % 300);
        if (step % 4 == 1) {
            client.readBackward(stream, step % 8 == 1 ? Request.END : 1);
        }
        step++;
        idle();
    }

    private void idle() {
        giveWay.run();
        time.runFor(STEP_MILLIS);
    }

    private static void repeatFor(long millis, Runnable step) {
        for (long left = millis; left > 0; left -= STEP_MILLIS) {
            step.run();
        }
    }

    private void await(BooleanSupplier condition, Runnable meanwhile) {
        long dueMillis = time.wallMillis() + MAX_WAIT_MILLIS;
        while (!condition.getAsBoolean()) {
            check(time.wallMillis() < dueMillis, "each step of the rehearsal ends");
            meanwhile.run();
        }
    }

    private WaveStatus statusAfter(AdminRequest request) {
        return ((RegistryReply.Wave) registry.ask(request)).status();
    }

    private Map<String, Long> metrics() {
        Map<String, Long> sums = new TreeMap<>();
        nodes.values()
                .forEach(each ->
                        each.node.stats().snapshot().forEach((name, count) -> sums.merge(name, count, Long::sum)));
        return sums;
    }
}
