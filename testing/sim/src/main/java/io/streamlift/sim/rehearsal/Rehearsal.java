package io.streamlift.sim.rehearsal;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d", "e");
    private final List<SimStream> streams = IntStream.range(0, STREAMS)
            .mapToObj(number -> cluster.stream("rehearsal/" + number))
            .toList();

    private final Runnable giveWay;
    private int step;

    private Rehearsal(Runnable giveWay) {
        this.giveWay = giveWay;
    }

    /** Takes a few seconds of one core, and runs {@code giveWay} between steps. Returns how often each branch was reached. */
    public static Map<String, Long> play(Runnable giveWay) {
        giveWay.run();
        Rehearsal rehearsal = new Rehearsal(giveWay);
        rehearsal.begin();
        rehearsal.wave(WaveSpec.of(Selection.EVERYTHING, 3));
        rehearsal.wave(WaveSpec.of(Selection.EVERYTHING, 3).withOnto(List.of("c", "d", "e")));
        rehearsal.failOver("c");
        rehearsal.wave(WaveSpec.of(Selection.EVERYTHING, 1).withOnto(List.of("a", "b")));
        rehearsal.wave(WaveSpec.of(Selection.EVERYTHING, 3).withOnto(List.of("c", "d", "e")));
        return rehearsal.cluster.counters();
    }

    private void begin() {
        for (int number = 0; number < STREAMS; number++) {
            giveWay.run();
            SimStream stream = streams.get(number);
            stream.appendAndAwaitAck("x".repeat(number % 20 == 0 ? 200_000 : number % 3 * 700));
            if (number % 2 == 0) {
                stream.subscribe(Request.END);
            }
        }
        // Long enough for all of that to be sealed.
        cluster.runFor(Duration.ofSeconds(11));
    }

    private void wave(WaveSpec spec) {
        long id = cluster.startWave(spec);
        do {
            load(Duration.ofMillis(500));
        } while (!cluster.wave(id).hasEnded());
    }

    private void failOver(String node) {
        cluster.node(node).kill();
        load(Duration.ofSeconds(1));
        cluster.node(node).start();
        load(Duration.ofSeconds(4));
    }

    /** One stream is hot, and some are never written again. */
    private void load(Duration duration) {
        for (long left = duration.toMillis(); left > 0; left -= 4, step++) {
            giveWay.run();
            SimStream stream = streams.get(step * 7 % (STREAMS / 2));
            var _ = streams.getFirst().append("hot");
            var _ = stream.send(stream.prepare(step % 16 == 0 ? 1 : Request.ANY_POSITION, "x".repeat(step % 300)));
            if (step % 4 == 1) {
                cluster.client().read(stream, step % 8 == 1 ? Request.END : 1, 5, true, _ -> {});
            }
            cluster.runFor(Duration.ofMillis(4));
        }
    }
}
