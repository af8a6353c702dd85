package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.Wire;
import io.streamlift.sim.world.World;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Node a has a full cache, so it evicts an idle replica at once. It is cut off for two seconds while a conditional
 * deletion asks the registry for the record. No disk is harmed, and every stop is clean. The cases with no condition are
 * controls: they have the same faults, and look nothing up.
 */
class EvictedReplicaTest {
    private static final RetentionChange TRUNCATE_FIRST = new RetentionChange(1, null, false);

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, false", "1, true", "2, true", "3, true", "4, true"})
    void acknowledgedEventsSurviveALateAnswerOfTheRegistry(long seed, boolean conditional) {
        var cluster = new SimulatedCluster(new World(seed, Trace.OFF));
        SimStream stream = answerLate(cluster, conditional ? 2 : Request.ANY_POSITION);

        cluster.node("b").stop();
        cluster.runFor(ofSeconds(15));
        cluster.node("c").start();
        cluster.runFor(ofSeconds(5));

        assertThat(stream.readAll()).containsExactly("1", "acknowledged by a and b");
        cluster.healAndVerify();
    }

    /** Node a also has 400 streams at factor 1, which are lost if its disk is taken to be damaged. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, false", "1, true", "2, true", "3, true", "4, true"})
    void andSoDoesTheDisk(long seed, boolean conditional) {
        var cluster = new SimulatedCluster(new World(seed, Trace.OFF));
        SimStream stream = answerLate(cluster, conditional ? 2 : Request.ANY_POSITION);
        SimNode a = cluster.node("a");
        int id = a.id();

        var _ = stream.subscribe(0);
        cluster.runFor(ofSeconds(11));
        // Enough to recycle the journal.
        Traffic.fill(cluster.createStreamOn("a"), 1_500);
        stream.appendAndAwaitAck("later");
        a.stop();
        cluster.runFor(ofSeconds(3));
        a.start();
        cluster.runFor(ofSeconds(10));

        assertThat(a.id()).isEqualTo(id);
        cluster.healAndVerify();
    }

    /** Only the registry could tell it again that its record is fresh. */
    @Test
    void theOnlyTargetOfAMoveGoesOnAcknowledgingWithoutTheRegistry() {
        var cluster = new SimulatedCluster(new World(1, Trace.OFF));
        cluster.addNode("a", new Hardware("zone", 1, 1 << 20, false));
        cluster.addNode("b", Hardware.ordinary("zone", 1));
        cluster.addNode("c", Hardware.ordinary("zone", 1));
        cluster.startAll();
        SimStream stream = cluster.createStreamOn("b");
        stream.appendAndAwaitAck("first");
        for (int i = 0; i < 400; i++) {
            var _ = cluster.createStreamOn("a").subscribe(0);
        }
        cluster.runFor(ofSeconds(15));
        cluster.registry().onAsked(change -> {
            if (change instanceof RecordChange.Promote) {
                cluster.registry().stop();
            }
        });
        stream.moveTo("a");
        cluster.runFor(ofSeconds(60));

        assertThat(stream.isMoving()).isTrue();
        stream.appendAndAwaitAck("second");
    }

    private static SimStream answerLate(SimulatedCluster cluster, long expected) {
        cluster.addNode("a", new Hardware("zone", 1, 1 << 20, false));
        cluster.addNode("b", Hardware.ordinary("zone", 1));
        cluster.addNode("c", Hardware.ordinary("zone", 1));
        cluster.startAll();
        SimNode a = cluster.node("a");
        SimNode b = cluster.node("b");
        SimNode c = cluster.node("c");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("0", "1");
        stream.moveAndAwaitSettled("a", "b", "c");
        for (int i = 0; i < 400; i++) {
            var _ = cluster.createStreamOn("a").subscribe(0);
        }
        cluster.runFor(ofSeconds(15));

        a.endpoint().to(cluster.registry().endpoint()).cut(Wire.Cut.HOLDS);
        var deletion = stream.retain(expected, TRUNCATE_FIRST);
        cluster.runFor(ofMillis(20));
        List<Wire> links = Stream.of(b.endpoint(), c.endpoint())
                .flatMap(peer -> Stream.of(a.endpoint().to(peer), peer.to(a.endpoint())))
                .toList();
        links.forEach(link -> link.cut(Wire.Cut.HOLDS));
        // With a read to serve, the leader notices that it is alone, and resigns.
        a.door().readLast(stream, false);
        cluster.runFor(ofMillis(1_200));
        // Another caller's deletion goes through a new leader, and raises the epoch.
        cluster.addPatientClient().retain(stream, Request.ANY_POSITION, TRUNCATE_FIRST, _ -> {});
        cluster.runFor(ofMillis(200));
        links.forEach(Wire::mend);
        cluster.runFor(ofMillis(300));

        c.stop();
        cluster.runUntil(() -> !c.isRunning());
        stream.appendAndAwaitAck("acknowledged by a and b");
        cluster.network().heal();
        Response _ = cluster.await(deletion);
        return stream;
    }
}
