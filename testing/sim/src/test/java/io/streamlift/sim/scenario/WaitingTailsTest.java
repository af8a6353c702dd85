package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Subscribers that may not create a stream, and wait for somebody else to (P7). */
class WaitingTailsTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimStream stream = cluster.stream("later");

    WaitingTailsTest() {
        cluster.runFor(ofSeconds(2));
    }

    @Test
    void aWaitingTailCreatesNothingAndHearsTheFirstEventAtOnce() {
        SimTail tail = openTail(stream);
        cluster.runFor(ofMillis(100_500));
        assertThat(stream.record().exists()).isFalse();

        stream.appendAndAwaitAck("first");
        cluster.runFor(ofMillis(100));

        assertThat(tail.nextPosition()).isEqualTo(1);
        assertThat(tail.errors()).isZero();
        cluster.healAndVerify();
    }

    @Test
    void itHearsOfAStreamThatWasCreatedAwayFromItsHome() {
        SimTail tail = openTail(stream);

        createAwayFromHome();
        cluster.runFor(ofSeconds(3));
        long heard = tail.nextPosition();
        cluster.runFor(ofSeconds(10));

        cluster.healAndVerify();
        assertThat(heard).isEqualTo(1);
    }

    @Test
    void itLeavesAHomeThatIsCutOffFromTheRegistry() {
        SimTail tail = openTail(stream);
        cluster.cut(home().endpoint(), cluster.registry().endpoint());

        createAwayFromHome();
        cluster.runFor(ofSeconds(8));

        assertThat(tail.nextPosition()).isEqualTo(1);
        cluster.healAndVerify();
    }

    @Test
    void tailsThatFledADeadHomeReturnToIt() {
        List<SimStream> streams = IntStream.range(0, 40)
                .mapToObj(number -> cluster.stream("many/" + number))
                .toList();
        List<SimTail> tails = streams.stream().map(this::openTail).toList();
        cluster.node("a").kill();
        cluster.runFor(ofSeconds(10));
        cluster.node("a").start();
        cluster.runFor(ofSeconds(10));

        for (int i = 0; i < streams.size(); i++) {
            streams.get(i).appendAndAwaitAck("first");
            cluster.runFor(ofMillis(100));
            assertThat(tails.get(i).nextPosition())
                    .as("the tail of %s", streams.get(i))
                    .isEqualTo(1);
        }
        cluster.healAndVerify();
    }

    @Test
    void manyTailsAreLookedUpInTurnAndNotAllAtOnce() {
        int home = home().id();
        IntStream.range(0, 9_000)
                .mapToObj(number -> StreamName.of("many/" + number))
                .filter(name -> cluster.registry().view().slotOf(name).get(0) == home)
                .forEach(name -> cluster.client().subscribe(cluster.stream(name), 0, false));
        cluster.runFor(ofSeconds(3));
        SimTail last = openTail(stream);
        createAwayFromHome();
        long before = lookups();

        cluster.runFor(ofMillis(1_900));
        assertThat(lookups() - before)
                .as("for 3,000 tails on two loops at most")
                .isLessThanOrEqualTo(2 * 512);

        cluster.runFor(ofSeconds(14));
        assertThat(last.nextPosition()).isEqualTo(1);
    }

    @Test
    void tailsBeyondTheLimitAreRefusedUntilThereIsRoom() {
        SimulatedCluster single = new SimulatedCluster(new World(1, Trace.OFF));
        single.addNode("a", Hardware.ordinary("zone", 1));
        single.startAll();
        List<SimTail> tails = IntStream.rangeClosed(0, 12_000)
                .mapToObj(number -> single.client().subscribe(single.stream("many/" + number), Request.END, false))
                .toList();
        single.runFor(ofSeconds(5));
        List<SimTail> refused = tails.stream()
                .filter(tail -> tail.nextPosition() == Request.END)
                .toList();
        assertThat(refused).hasSize(1);

        tails.stream()
                .filter(tail -> tail.nextPosition() == 0)
                .findFirst()
                .orElseThrow()
                .close();

        single.runUntil(() -> refused.getFirst().nextPosition() == 0);
    }

    private long lookups() {
        return cluster.counters().getOrDefault("waiting_tail_lookups_total", 0L);
    }

    private SimTail openTail(SimStream of) {
        SimTail tail = cluster.client().subscribe(of, Request.END, false);
        cluster.runUntil(() -> tail.nextPosition() == 0);
        return tail;
    }

    private SimNode home() {
        return cluster.machineOf(cluster.registry().view().slotOf(stream.name()).get(0));
    }

    private void createAwayFromHome() {
        SimNode other = cluster.nodes().stream()
                .filter(node -> !node.equals(home()))
                .findFirst()
                .orElseThrow();
        cluster.await(other.door().append(stream, stream.prepare(Request.ANY_POSITION, "first"), true));
        assertThat(stream.quorum()).containsExactly(other.name());
    }
}
