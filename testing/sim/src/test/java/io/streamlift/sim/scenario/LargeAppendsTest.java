package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.World;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Appends that are large beside a node's memory. */
class LargeAppendsTest {
    private static final long MEMORY_BYTES = 16 << 20;
    private static final String LARGE = "x".repeat(200_000);

    private final SimulatedCluster cluster = new SimulatedCluster(new World(1, Trace.OFF));
    private long mostCachedBytes;

    @Test
    void streamsWithSubscribersDoNotKeepTheirEventsInMemory() {
        start("a");
        List<SimStream> streams = create(120);
        streams.forEach(stream -> stream.subscribe(0));
        cluster.runFor(ofSeconds(1));

        streams.forEach(stream -> stream.appendAndAwaitAck(LARGE));
        cluster.runFor(ofSeconds(1));

        assertThat(mostCachedBytes).isBetween(1L, MEMORY_BYTES / 2);
    }

    /** After a crash each replica's state holds its last append, which is not known to be committed. */
    @Test
    void replicasWhoseStatesFillManyPagesAreAllScannedAndServed() {
        start("a", "b", "c");
        List<SimStream> streams = create(20);
        streams.forEach(stream -> stream.moveAndAwaitSettled("a", "b", "c"));
        streams.forEach(stream -> stream.appendAndAwaitAck(LARGE));
        cluster.nodes().forEach(SimNode::crash);
        cluster.nodes().forEach(SimNode::start);

        cluster.runFor(ofSeconds(40));

        assertThat(cluster.node("b").stats()).containsEntry("replicas_scanned_total", 20L);
        cluster.healAndVerify();
    }

    /** A page that its bytes cut short, on either side, must not end the comparison that finds what a disk has forgotten. */
    @Test
    void aRollbackIsFoundBeyondPagesOfLargeStates() {
        start("a", "b", "c");
        SimNode a = cluster.node("a");
        SimNode b = cluster.node("b");
        List<SimStream> large = create(14).stream()
                .sorted(Comparator.comparing(SimStream::name))
                .toList();
        SimStream last = cluster.stream("z");
        last.appendAndAwaitAck("on all three");
        last.moveAndAwaitSettled("a");
        last.moveAndAwaitSettled("a", "b", "c");
        // Only a follower's state is large. So the first half ends a page of a's, and the second a page of b's.
        for (SimStream stream : large.subList(0, 7)) {
            stream.moveAndAwaitSettled("c");
            stream.moveAndAwaitSettled("c", "b", "a");
        }
        large.subList(7, 14).forEach(stream -> stream.moveAndAwaitSettled("a", "b", "c"));
        last.appendAndAwaitAck("on all three too");
        large.forEach(stream -> stream.appendAndAwaitAck(LARGE));
        cluster.cut(a.endpoint(), cluster.node("c").endpoint());
        cluster.cut(b.endpoint(), cluster.registry().endpoint());
        Backup backup = b.backUp();
        last.appendAndAwaitAck("only on a and b");
        b.restore(backup);
        b.endpoint().to(cluster.registry().endpoint()).mend();
        cluster.registry().endpoint().to(b.endpoint()).mend();
        b.start();
        cluster.runUntil(() -> b.stats().getOrDefault("peers_compared_total", 0L) == 2);

        a.crash();

        assertThat(last.tryReadAll()).isEmpty();
        cluster.healAndVerify();
    }

    private void start(String... names) {
        Stream.of(names).forEach(name -> cluster.addNode(name, new Hardware("zone", 1, MEMORY_BYTES, false)));
        cluster.startAll();
        cluster.world().every(ofMillis(50), () -> {
            if (cluster.node("a").isServing()) {
                mostCachedBytes =
                        Math.max(mostCachedBytes, cluster.node("a").stats().getOrDefault("cached_bytes", 0L));
            }
        });
    }

    private List<SimStream> create(int count) {
        return Stream.generate(() -> cluster.createStreamOn("a")).limit(count).toList();
    }
}
