package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.budget.HeapPlan;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Many of a node's bounds are pushed at together, and what it holds must still fit the core's part of a heap of 256 MiB. */
class CoreMemoryTest {
    private static final long MEMORY_BYTES = new HeapPlan(256 << 20).coreBytes();
    private static final String LARGE = "x".repeat(1_000_000);

    private final SimulatedCluster cluster = SimulatedCluster.of(1);
    private final SimNode node = cluster.addNode("a", new Hardware("zone", 1, MEMORY_BYTES, false));
    private final Consumer<List<Request>> caller;
    private long mostBytes;
    private long ids;

    CoreMemoryTest() {
        cluster.addNode("b", Hardware.ordinary("zone", 1));
        cluster.addNode("c", Hardware.ordinary("zone", 1));
        cluster.startAll();
        caller = node.door().connect(_ -> {});
        cluster.world().every(ofMillis(25), () -> mostBytes = Math.max(mostBytes, gauge("core_memory_bytes")));
    }

    @Test
    void readsAppendsAndReplicationWaitForOneSlowDiskBesideManySubscriptions() {
        List<SimStream> led = create("a", 40);
        List<SimStream> followed = create("b", 30);
        followed.forEach(stream -> stream.moveAndAwaitSettled("b", "c", "a"));
        SimStream history = cluster.createStreamOn("a");
        history.appendAndAwaitAck(LARGE);
        cluster.runFor(ofSeconds(100));
        SimStream watched = cluster.createStreamOn("a");
        subscribe(List.of(watched), 30_000);
        assertThat(gauge("subscriptions")).isEqualTo(30_000);
        led.forEach(stream -> stream.appendAndAwaitAck("loaded"));

        node.disk().slowTo(ofMillis(400), ofMillis(401));
        for (int read = 0; read < 100; read++) {
            node.door().readOne(history, 0, false, false);
        }
        for (int i = 0; i < led.size(); i++) {
            append(node, led.get(i));
            append(cluster.node("b"), followed.get(i % followed.size()));
            cluster.runFor(ofMillis(2));
        }
        cluster.runFor(ofSeconds(1));

        assertThat(mostBytes).isBetween(MEMORY_BYTES / 2, MEMORY_BYTES);
        node.disk().recover();
        cluster.runFor(ofSeconds(10));
        led.getFirst().appendAndAwaitAck(LARGE, LARGE, LARGE, LARGE);
        assertThat(history.readAll()).containsExactly(LARGE);
        cluster.healAndVerify();
    }

    private void append(SimNode leader, SimStream stream) {
        leader.door().append(stream, stream.prepare(Request.ANY_POSITION, LARGE), false);
    }

    private void subscribe(List<SimStream> streams, int count) {
        for (int i = 0; i < count; i++) {
            StreamName name = streams.get(i % streams.size()).name();
            caller.accept(List.of(new Request.Subscribe(++ids, name, 0, false, 0, 1 << 20, false)));
            if (i % 200 == 0) {
                cluster.runFor(ofMillis(50));
            }
        }
        cluster.runFor(ofSeconds(1));
    }

    private List<SimStream> create(String owner, int count) {
        return Stream.generate(() -> cluster.createStreamOn(owner)).limit(count).toList();
    }

    private long gauge(String name) {
        return node.stats().getOrDefault(name, 0L);
    }
}
