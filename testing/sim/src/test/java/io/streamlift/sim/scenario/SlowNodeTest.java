package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.peer.StreamMessage;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.Fitness;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Trouble on one node stays with the streams that have no other copy. Node a is that node, and the preferred leader. */
class SlowNodeTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(14, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimStream stream = cluster.createStreamOn("a");

    SlowNodeTest() {
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(3));
    }

    @Test
    void aLeaderWithASlowDiskHandsOverAndIsHandedBackOnlyOnceItIsFit() {
        var traffic = new Traffic(cluster, stream, ofMillis(20));

        a.disk().slowTo(ofMillis(400));
        cluster.runFor(ofSeconds(20));
        assertThat(count(a, "handovers_when_slow_total")).isOne();
        assertThat(count(cluster.node("b"), "handovers_total") + count(cluster.node("c"), "handovers_total"))
                .isZero();

        a.disk().recover();
        cluster.runFor(ofSeconds(8));
        assertThat(stream.inspectOn("a").leading()).isTrue();
        traffic.finishWithNothingLost();
        assertThat(traffic.slowest()).isLessThan(ofSeconds(2));
    }

    @Test
    void aLeaderThatStaysSlowYieldsToAMemberThatIsOnlyBusy() {
        keepAllBusy();
        var traffic = new Traffic(cluster, stream, ofMillis(20));

        a.disk().slowTo(ofMillis(400));
        cluster.runFor(ofSeconds(8));

        assertThat(count(cluster.node("b"), "fitness")).isEqualTo(Fitness.BUSY.ordinal());
        assertThat(count(cluster.node("c"), "fitness")).isEqualTo(Fitness.BUSY.ordinal());
        assertThat(count(a, "handovers_when_slow_total")).isOne();
        traffic.finishWithNothingLost();
    }

    @Test
    void busyNodesThatEachBecomeSlowAsTheyLeadSeldomTradeAStream() {
        keepAllBusy();
        var traffic = new Traffic(cluster, stream, ofMillis(20));
        List<SimNode> leaders = new ArrayList<>(List.of(a));
        long endNanos = cluster.world().nowNanos() + ofMinutes(2).toNanos();

        while (cluster.world().nowNanos() < endNanos) {
            for (SimNode node : cluster.nodes()) {
                if (stream.inspectOn(node.name()).leading()) {
                    if (!node.equals(leaders.getLast())) {
                        leaders.add(node);
                    }
                    node.disk().slowTo(ofMillis(400));
                } else {
                    node.disk().recover();
                }
            }
            cluster.runFor(ofSeconds(1));
        }

        assertThat(leaders.size()).isBetween(3, 12);
        traffic.finishWithNothingLost();
    }

    /** Calls that wait for a late registry do that. */
    private void keepAllBusy() {
        cluster.registry().lagBy(ofSeconds(2));
        AtomicLong created = new AtomicLong();
        cluster.world().every(ofMillis(40), () -> {
            for (SimNode node : cluster.nodes()) {
                SimStream fresh = cluster.stream("new/" + created.incrementAndGet());
                var _ = node.door().append(fresh, fresh.prepare(Request.ANY_POSITION, "first"), true);
            }
        });
        cluster.runFor(ofSeconds(3));
    }

    @Test
    void nothingIsHandedOverWhenEveryMemberIsSlow() {
        var traffic = new Traffic(cluster, stream, ofMillis(20));

        cluster.nodes().forEach(node -> node.disk().slowTo(ofMillis(300)));
        cluster.runFor(ofSeconds(20));

        assertThat(count(a, "fitness")).isEqualTo(Fitness.SLOW.ordinal());
        assertThat(count(a, "handovers_total")).isZero();
        traffic.finishWithNothingLost();
    }

    @Test
    void norIsAClientSentAwayToMembersThatAreAsSlow() {
        SimStream cold = cluster.createStreamOn("a");
        cold.moveAndAwaitSettled("a", "b", "c");
        cold.appendAndAwaitAck("before");
        cluster.runFor(ofSeconds(100));
        var traffic = new Traffic(cluster, stream, ofMillis(20));
        cluster.nodes().forEach(node -> node.disk().slowTo(ofMillis(200)));
        cluster.runUntil(
                () -> cluster.nodes().stream().allMatch(node -> count(node, "fitness") == Fitness.SLOW.ordinal()));
        cluster.runFor(ofSeconds(2));

        var answer = cluster.await(a.door().append(cold, cold.prepare(Request.ANY_POSITION, "after"), false));

        assertThat(answer).isInstanceOf(Response.Appended.class);
        traffic.finishWithNothingLost();
    }

    /** Its clients try the other members by the thousand, and a round for each would keep it slow. */
    @Test
    void aSlowLeaderThatKeepsItsStreamDeniesAPreVoteWithNoRound() {
        stream.appendAndAwaitAck("before");
        SimStream busy = cluster.createStreamOn("a");
        busy.moveAndAwaitSettled("a", "b", "c");
        var traffic = new Traffic(cluster, busy, ofMillis(20));
        cluster.runFor(ofSeconds(5));
        cluster.nodes().forEach(node -> node.disk().slowTo(ofMillis(300)));
        cluster.runUntil(
                () -> cluster.nodes().stream().allMatch(node -> count(node, "fitness") == Fitness.SLOW.ordinal()));
        cluster.runFor(ofSeconds(2));
        List<StreamMessage.Body> sent = new ArrayList<>();
        cluster.onSentTo((_, message) -> {
            if (message.stream().equals(stream.name())) {
                sent.add(message.body());
            }
        });
        long resumed = count(a, "ballots_resumed_total");

        var answer = cluster.await(
                cluster.node("b").door().append(stream, stream.prepare(Request.ANY_POSITION, "never"), true));
        cluster.runFor(ofSeconds(1));

        assertThat(answer)
                .isInstanceOfSatisfying(
                        Response.Redirect.class,
                        redirect -> assertThat(redirect.leader()).isEqualTo(a.id()));
        assertThat(sent)
                .hasOnlyElementsOfTypes(StreamMessage.PreVoteRequest.class, StreamMessage.PreVoteResponse.class)
                .isNotEmpty();
        assertThat(count(a, "ballots_resumed_total")).isEqualTo(resumed);
        traffic.finishWithNothingLost();
    }

    @Test
    void aNodeThatHasJustReturnedLeavesTheElectionToAFitMember() {
        // Once it is sealed as settled, nothing but a request makes anyone lead it.
        cluster.runFor(ofSeconds(20));
        a.kill();
        a.start();
        cluster.runUntil(a::isServing);
        cluster.runFor(ofSeconds(1));

        stream.appendAndAwaitAck("after the restart");

        assertThat(count(a, "elections_won_total")).isZero();
    }

    /** It may take the lead back unasked, while the stream is not yet sealed. Nobody waits for that. */
    @Test
    void aStreamThatHasJustBeenMovedDoesNotWaitForANodeThatHasJustReturned() {
        a.kill();
        a.start();
        cluster.runUntil(a::isServing);
        cluster.runFor(ofSeconds(1));

        var append = stream.append("after the restart");
        cluster.runFor(ofMillis(100));

        assertThat(append).isCompletedWithValue(SimClient.Outcome.STORED);
    }

    @Test
    void aWaveOntoASlowNodeIsATrickleAndStillEnds() {
        IntStream.range(0, 600)
                .mapToObj(number -> cluster.stream("idle/" + number).append("hello"))
                .toList()
                .forEach(cluster::await);
        var traffic = new Traffic(cluster, stream, ofMillis(20));
        a.disk().slowTo(ofMillis(200));
        cluster.runUntil(() -> count(a, "fitness") == Fitness.SLOW.ordinal());

        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        cluster.runFor(ofSeconds(3));
        assertThat(cluster.wave(wave).upgraded()).isLessThan(300);

        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        traffic.finishWithNothingLost();
    }

    @Test
    void anAppendGoesAheadOfSubscriptionsThatCameBeforeIt() {
        List<Response> answers = new ArrayList<>();
        List<Request> requests = new ArrayList<>();
        IntStream.rangeClosed(1, 5_000)
                .forEach(id -> requests.add(new Request.Subscribe(id, stream.name(), 0, false, 0, 1 << 20, false)));
        a.door().connect(answers::add).accept(requests);

        Response appended =
                cluster.await(a.door().append(stream, stream.prepare(Request.ANY_POSITION, "urgent"), false));

        assertThat(appended).isInstanceOf(Response.Appended.class);
        assertThat(answers).hasSizeLessThan(2_500);
        cluster.runFor(ofSeconds(1));
        assertThat(answers).filteredOn(Response.Subscribed.class::isInstance).hasSize(5_000);
    }

    /** One of Hearthline's hot streams, on nodes that take a tenth of a second for each read. */
    @Test
    void aTailThatIsBehindAHotStreamGainsOnItThoughEachReadIsSlow() {
        String text = "x".repeat(18_000);
        cluster.world().every(ofMillis(10), () -> {
            var _ = stream.append(text);
        });
        cluster.runFor(ofSeconds(3));
        cluster.nodes().forEach(node -> node.disk().slowTo(ofMillis(180)));
        AtomicLong delivered = new AtomicLong();
        a.door()
                .connect(answer -> delivered.addAndGet(
                        answer instanceof Response.Delivery delivery
                                ? delivery.events().count()
                                : 0))
                .accept(List.of(new Request.Subscribe(1, stream.name(), 0, false, 0, Integer.MAX_VALUE, false)));

        cluster.runFor(ofSeconds(10));

        assertThat(stream.inspectOn("a").committedEnd() - delivered.get())
                .as("events behind, of 300 at first")
                .isLessThan(150);
    }

    /** A node starts by granting the least window, and opens it because such calls cost its loop nothing. */
    @Test
    void callsThatWaitForTheRegistryDoNotHoldUpALightLoad() {
        a.stop();
        cluster.runUntil(() -> !a.isRunning());
        a.start();
        cluster.runUntil(a::isServing);
        cluster.registry().lagBy(ofMillis(900));
        var traffic = new Traffic(cluster, stream, ofMillis(30));

        for (int number = 0; number < 6_000; number++) {
            var _ = cluster.stream("new/" + number).append("hello");
            cluster.runFor(ofMillis(1));
        }

        traffic.finishWithNothingLost();
        assertThat(traffic.slowest()).isLessThan(ofMillis(500));
    }

    /** Peers hear of its fitness only while they have dealings with it. Otherwise they find out from this request. */
    @ParameterizedTest
    @CsvSource({"true, 100", "false, 200"})
    void aStreamDoesNotWaitForASlowLeaderToLoadItsReplica(boolean peersHaveHeard, int limitMillis) {
        SimStream other = cluster.createStreamOn("a");
        other.moveAndAwaitSettled("a", "b", "c");
        other.appendAndAwaitAck("before");
        SimStream busy = peersHaveHeard ? stream : cluster.createStreamOn("a");

        cluster.runFor(ofSeconds(100));
        var traffic = new Traffic(cluster, busy, ofMillis(20));
        AtomicLong loads = new AtomicLong();
        cluster.world()
                .every(ofMillis(50), () -> a.door().readLast(cluster.stream("cold/" + loads.incrementAndGet()), true));
        a.disk().slowTo(ofMillis(500));
        cluster.runFor(ofSeconds(5));

        var append = other.append("after");
        cluster.runFor(ofMillis(limitMillis));

        assertThat(append).isCompletedWithValue(SimClient.Outcome.STORED);
        a.disk().recover();
        traffic.finishWithNothingLost();
    }

    @Test
    void anAppendDoesNotWaitForItsReplicaToBeLoadedFromAStalledDisk() {
        a.stop();
        cluster.runUntil(() -> !a.isRunning());
        cluster.runFor(ofSeconds(30));
        a.start();
        cluster.runUntil(a::isServing);
        a.disk().stall();

        var answer = a.door().append(stream, stream.prepare(Request.ANY_POSITION, "never"), true);
        cluster.runFor(ofSeconds(2));

        assertThat(answer.getNow(null)).isInstanceOf(Response.Redirect.class);
        cluster.healAndVerify();
        assertThat(stream.readAll()).doesNotContain("never");
    }

    @Test
    void norDoesAConflictWaitForItsPlaceToBeReadFromOne() {
        stream.appendAndAwaitAck("x".repeat(20_000));
        cluster.runFor(ofSeconds(30));
        stream.appendAndAwaitAck("recent");
        a.disk().stall();

        var answer = a.door().append(stream, stream.prepare(0, "rival"), true);
        cluster.runFor(ofSeconds(2));

        assertThat(answer.getNow(null)).isInstanceOf(Response.Redirect.class);
        cluster.healAndVerify();
    }

    @Test
    void norDoesAReadWaitForOneForEver() {
        stream.appendAndAwaitAck("x".repeat(20_000));
        cluster.runFor(ofSeconds(30));
        stream.appendAndAwaitAck("recent");
        a.disk().stall();

        List<Response> answers = new ArrayList<>();
        a.door().connect(answers::add).accept(List.of(new Request.Read(1, stream.name(), 0, true, 0, 1, false)));
        cluster.runFor(ofSeconds(9));

        assertThat(answers).singleElement().isInstanceOf(Response.Redirect.class);
        cluster.healAndVerify();
    }

    private static long count(SimNode node, String name) {
        return node.stats().getOrDefault(name, 0L);
    }
}
