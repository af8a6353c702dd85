package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A timeout may slow a retry, but it neither discards progress nor raises a rate. */
class LatenessTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1);

    @Test
    void aPeerThatKeepsAnsweringLateIsSoonNoLongerTakenForDown() {
        SimStream stream = streamOnThreeNodes();
        stall("c", 4, stream);
        long lost = count("peers_lost");

        stall("c", 20, stream);

        assertThat(lost).isPositive();
        assertThat(count("peers_lost")).isEqualTo(lost);
    }

    @Test
    void thatPutsOffNoTakeoverAndIsForgotten() {
        SimStream stream = streamOnThreeNodes();
        stall("c", 8, stream);
        cluster.runFor(ofSeconds(5));
        stream.appendAndAwaitAck("before");

        cluster.node("a").pause();
        var append = stream.append("after");
        cluster.runFor(ofSeconds(1));
        assertThat(append).isCompletedWithValue(SimClient.Outcome.STORED);

        cluster.node("a").resume();
        cluster.runFor(ofMinutes(3));
        stream.appendAndAwaitAck("much later");
        long lost = count("peers_lost");
        stall("c", 1, stream);
        assertThat(count("peers_lost")).isGreaterThan(lost);
    }

    @Test
    void manyPeersRestThoughTheirStreamsLackAMemberAndThoseThatAreDownRestToo() {
        SimNode hub = cluster.addNode("hub", Hardware.ordinary("zone", 1));
        addNodes(IntStream.range(0, 60)
                .boxed()
                .flatMap(i -> List.of("live" + i, "dead" + i / 2).stream())
                .distinct()
                .toList());
        List<SimStream> streams = new ArrayList<>();
        for (int i = 0; i < 60; i++) {
            SimStream stream = cluster.createStreamOn("hub");
            stream.appendAndAwaitAck("first");
            stream.moveTo("hub", "live" + i, "dead" + i / 2);
            streams.add(stream);
        }
        cluster.runUntil(
                () -> streams.stream().allMatch(stream -> stream.quorum().size() == 3));
        IntStream.range(0, 30).forEach(i -> cluster.node("dead" + i).crash());
        streams.stream().map(stream -> stream.append("second")).toList().forEach(cluster::await);
        cluster.runFor(ofSeconds(30));

        long toDead = framesPerSecond(
                (from, to) -> from == hub.id() && !cluster.machineOf(to).isServing());
        long toLive = framesPerSecond(
                (from, to) -> from == hub.id() && cluster.machineOf(to).isServing());

        assertThat(toDead).as("frames a second to 30 nodes that are down").isLessThan(40);
        assertThat(toLive).as("frames a second to 60 that are up").isLessThan(650);
    }

    @Test
    void aReturnWakesNoStreamOfOtherNodes() {
        addNodes(List.of("a", "b", "c", "d"));
        SimStream shared = cluster.createStreamOn("a");
        shared.moveAndAwaitSettled("a", "b", "d");
        List<SimStream> others = IntStream.range(0, 50)
                .mapToObj(_ -> cluster.createStreamOn("a"))
                .toList();
        others.forEach(stream -> stream.moveAndAwaitSettled("a", "b", "c"));
        cluster.node("c").crash();
        others.forEach(stream -> stream.appendAndAwaitAck("without c"));
        cluster.runFor(ofSeconds(30));
        List<String> spokenOf = new ArrayList<>();
        cluster.onSentTo((_, message) -> spokenOf.add(message.stream().toString()));

        stall("d", 1, shared);
        cluster.runFor(ofSeconds(20));

        assertThat(spokenOf).containsOnly(shared.name().toString());
    }

    @Test
    void aRepairKeepsItsQueueWhenAnUnrelatedNodeReturns() {
        addNodes(List.of("a", "b", "c", "d"));
        var _ = cluster.registry().administer(new AdminRequest.SetDefaultFactor(3));
        cluster.runFor(ofSeconds(2));
        List<SimStream> streams = IntStream.range(0, 2_000)
                .mapToObj(number -> cluster.stream("s/" + number))
                .toList();
        streams.stream().map(stream -> stream.append("first")).toList().forEach(cluster::await);
        addNodes(List.of("flapping"));
        cluster.node("flapping").pause();
        cluster.node("d").crash();
        List.of("a", "b", "c").forEach(name -> cluster.node(name).disk().slowTo(ofMillis(700)));
        cluster.runFor(ofSeconds(10));
        cluster.node("d").retire();
        cluster.runFor(ofSeconds(10));
        long pages = count("sim_passes_over_jobs");

        cluster.node("flapping").resume();
        cluster.runFor(ofSeconds(3));

        assertThat(count("sim_passes_over_jobs")).isPositive().isEqualTo(pages);
    }

    private SimStream streamOnThreeNodes() {
        addNodes(List.of("a", "b", "c"));
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        return stream;
    }

    private void addNodes(List<String> names) {
        names.forEach(name -> cluster.addNode(name, Hardware.ordinary("zone", 1)));
        cluster.startAll();
    }

    /** Stops the node for one second in three, while the stream is written. */
    private void stall(String node, int times, SimStream stream) {
        for (int i = 0; i < times; i++) {
            cluster.node(node).pause();
            var _ = stream.append("in a stall");
            cluster.runFor(ofSeconds(1));
            cluster.node(node).resume();
            cluster.runFor(ofSeconds(2));
        }
    }

    private long framesPerSecond(BiPredicate<Integer, Integer> fromAndTo) {
        Duration span = ofSeconds(4);
        long[] frames = {0};
        cluster.onFrame((from, to) -> frames[0] += fromAndTo.test(from, to) ? 1 : 0);
        cluster.runFor(span);
        return frames[0] / span.toSeconds();
    }

    private long count(String counter) {
        return cluster.counters().getOrDefault(counter + "_total", 0L);
    }
}
