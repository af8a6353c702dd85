package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a registry that is down, or only slow, may cost. */
class RegistryOffThePathTest {
    private static final String[] NODES = {"a", "b", "c", "d", "e", "f"};

    /** The streams are quiet, and flushes take part of a tick: the simulator's usual load and disks are neither. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void appendsToSettledStreamsDoNotNoticeAnOutage(long seed) {
        var cluster = SimulatedCluster.of(seed, NODES);
        List<SimStream> streams = settledStreams(cluster, 40);
        cluster.nodes().forEach(node -> node.disk().slowTo(ofMillis(10)));
        cluster.registry().stop();

        List<Traffic> writers = IntStream.range(0, streams.size())
                .mapToObj(index -> new Traffic(cluster, streams.get(index), ofMillis(1_500 + 37L * index)))
                .toList();
        cluster.runFor(ofSeconds(12));

        writers.forEach(Traffic::finishWithNothingLost);
        assertThat(writers).allSatisfy(writer -> assertThat(writer.slowest()).isLessThan(ofMillis(500)));
        cluster.healAndVerify();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void norDoesAFailover(long seed) {
        var cluster = SimulatedCluster.of(seed, NODES);
        List<SimStream> streams = settledStreams(cluster, 40);
        cluster.registry().stop();
        List<Traffic> writers = streams.stream()
                .map(stream -> new Traffic(cluster, stream, ofMillis(130)))
                .toList();
        cluster.runFor(ofSeconds(1));

        cluster.node("a").kill();
        cluster.runFor(ofSeconds(3));

        writers.forEach(Traffic::finishWithNothingLost);
        assertThat(writers).allSatisfy(writer -> assertThat(writer.slowest()).isLessThan(ofSeconds(1)));
        cluster.healAndVerify();
    }

    /** The home takes the append for the creation of a stream. An HTTP request has 1.8 s. */
    @ParameterizedTest
    @CsvSource({"0, 1300", "1, 1600", "2, 1600"})
    void norDoesAStreamWaitLongAtAHomeThatHasNoRecordOfIt(int otherStrangers, int boundMillis) {
        var cluster = SimulatedCluster.of(5, NODES);
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        Stream<String> slot = cluster.registry().view().slotOf(stream.name()).stream()
                .mapToObj(id -> cluster.machineOf(id).name());
        stream.moveAndAwaitSettled(Stream.concat(slot, Stream.of(NODES))
                .distinct()
                .skip(1 + otherStrangers)
                .limit(3)
                .toArray(String[]::new));
        cluster.node("a").wipeDisk();
        cluster.node("a").start();
        cluster.runFor(ofSeconds(20));
        SimClient newcomer = cluster.addPatientClient();
        cluster.nodes()
                .forEach(node -> cluster.cut(node.endpoint(), cluster.registry().endpoint()));
        cluster.runFor(ofMillis(230));

        List<SimClient.Outcome> outcomes = new ArrayList<>();
        newcomer.append(stream, stream.prepare(Request.ANY_POSITION, "second"), outcomes::add);
        cluster.runFor(ofMillis(boundMillis));

        assertThat(outcomes).containsExactly(SimClient.Outcome.STORED);
        cluster.healAndVerify();
    }

    @Test
    void aNewStreamWhoseHomeAloneIsCutFromTheRegistryIsCreatedOnTheNextNodeOfItsSlot() {
        var cluster = SimulatedCluster.of(1, NODES);
        cluster.runFor(ofSeconds(2));
        SimStream stream = cluster.stream("new");
        var slot = cluster.registry().view().slotOf(stream.name());
        cluster.cut(
                cluster.machineOf(slot.get(0)).endpoint(), cluster.registry().endpoint());

        stream.appendAndAwaitAck("first");

        assertThat(stream.record().quorum().get(0)).isEqualTo(slot.get(1));
    }

    @Test
    void aSlowRegistryIsWaitedForAtTheHomeOfANewStream() {
        var cluster = SimulatedCluster.of(1, NODES);
        cluster.runFor(ofSeconds(2));
        cluster.registry().slowBy(ofMillis(1_800));

        var appends = IntStream.range(0, 60)
                .mapToObj(number -> {
                    cluster.runFor(ofMillis(70));
                    return cluster.stream("new/" + number).append("first");
                })
                .toList();

        appends.forEach(append -> assertThat(cluster.await(append)).isEqualTo(SimClient.Outcome.STORED));
        assertThat(cluster.streams())
                .allSatisfy(stream -> assertThat(stream.record().quorum().get(0))
                        .isEqualTo(
                                cluster.registry().view().slotOf(stream.name()).get(0)));
        assertThat(cluster.counters()).as("each is asked for once").containsEntry("stream_creations_total", 60L);
        cluster.healAndVerify();
    }

    /** Such calls take no room in the client's window once it has been told, and are not counted as load. */
    @Test
    void creationsThatWaitForTheRegistryAreDeferredAtOnceAndLeaveRoomForASettledStream() {
        var cluster = SimulatedCluster.of(1);
        SimNode node = cluster.addNode("a", new Hardware("zone", 1, 256 << 20, false));
        cluster.startAll();
        SimStream stream = cluster.createStreamOn("a");
        cluster.registry().slowBy(ofMillis(900));
        EventBlock event = EventBlock.of(stream.prepare(0, "x").events());
        List<Response> interim = new ArrayList<>();
        var connection = node.door().connect(_ -> {}, interim::add);
        for (int first = 1; first < 10_000; first += 2_000) {
            connection.accept(IntStream.range(first, first + 2_000)
                    .<Request>mapToObj(id -> new Request.Append(id, StreamName.of("new/" + id), 0, false, 0, event))
                    .toList());
            cluster.runFor(ofMillis(20));
        }
        assertThat(interim.stream().filter(Response.Deferred.class::isInstance).count())
                .isEqualTo(10_000);

        assertThat(cluster.await(node.door().append(stream, stream.prepare(0, "settled"), false)))
                .isInstanceOf(Response.Appended.class);
    }

    /** A node admits 8,192 requests at once (docs/reference/limits.md). */
    @Test
    void moreCreationsAtOnceThanANodeAdmitsAreEachDeferredOrRefusedAtOnce() {
        var cluster = SimulatedCluster.of(1);
        SimNode node = cluster.addNode("a", new Hardware("zone", 1, 256 << 20, false));
        cluster.startAll();
        SimStream stream = cluster.createStreamOn("a");
        cluster.registry().slowBy(ofMillis(900));
        EventBlock event = EventBlock.of(stream.prepare(0, "x").events());
        List<Response> answers = new ArrayList<>();
        List<Response> interim = new ArrayList<>();
        long loadedBefore = node.stats().getOrDefault("replicas_loaded_at_once_total", 0L);

        node.door()
                .connect(answers::add, interim::add)
                .accept(IntStream.rangeClosed(1, 10_000)
                        .<Request>mapToObj(id -> new Request.Append(id, StreamName.of("new/" + id), 0, false, 0, event))
                        .toList());
        cluster.runFor(ofMillis(20));

        // Those that needed no disk were deferred, and so out of the window, before the others were looked at.
        int admitted = 8_192 + (int) (node.stats().getOrDefault("replicas_loaded_at_once_total", 0L) - loadedBefore);
        assertThat(admitted).isLessThan(8_300);
        assertThat(interim).filteredOn(Response.Deferred.class::isInstance).hasSize(admitted);
        assertThat(answers)
                .hasSize(10_000 - admitted)
                .allMatch(answer -> answer instanceof Response.Failure failure && failure.code() == ErrorCode.REFUSED);
        assertThat(cluster.await(node.door().append(stream, stream.prepare(0, "settled"), false)))
                .isInstanceOf(Response.Appended.class);
    }

    /** A real client and node, under the load and the bound of the client's own test of this. */
    @Test
    void norDoTheyHoldUpALightLoadUnderTheLeastWindow() {
        var cluster = SimulatedCluster.of(1, "a");
        cluster.client().keepToTheLeastWindow();
        SimStream settled = cluster.createStreamOn("a");
        addAWitness(cluster);
        cluster.registry().slowBy(ofSeconds(1));

        for (int round = 0; round < 200; round++) {
            for (int number = 0; number < 12; number++) {
                var _ = cluster.stream("new/" + round + "/" + number).append("first");
            }
            cluster.runFor(ofMillis(1));
            var append = settled.append("next");
            cluster.runFor(ofMillis(30));
            assertThat(append).as("in round %d", round).isCompletedWithValue(SimClient.Outcome.STORED);
        }
    }

    /** A lone node's appends wait for the registry. This one joins after the first stream, so it is the home of none. */
    private static void addAWitness(SimulatedCluster cluster) {
        cluster.addNode("witness", Hardware.ordinary("zone", 1)).start();
        cluster.runFor(ofSeconds(2));
    }

    private static List<SimStream> settledStreams(SimulatedCluster cluster, int count) {
        cluster.runFor(ofSeconds(2));
        List<SimStream> streams = IntStream.range(0, count)
                .mapToObj(number -> cluster.stream("steady/" + number))
                .toList();
        streams.forEach(stream -> stream.appendAndAwaitAck("first"));
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        return streams;
    }
}
