package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.peer.StreamMessage;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stream has so many recent ids, on disks that read so slowly, that a leader without them takes no append for most of a second. */
class HeirsTest {
    private static final Duration READ = ofMillis(150);
    private static final Duration PROMPTLY = ofMillis(300);

    private final SimulatedCluster cluster = new SimulatedCluster(new World(1, Trace.OFF));
    private final List<Append> sent = new ArrayList<>();

    @Test
    void aMoveOntoNewNodesWaitsForItsHeir() {
        SimStream stream = fillOn("a");
        Traffic traffic = write(stream);

        stream.moveAndAwaitSettled("b", "c", "d");

        requireNobodyWaited(stream, traffic);
    }

    @Test
    void soDoesTheHandingBackToANodeThatReturns() {
        SimStream stream = fillOn("a", "b", "c");
        SimNode preferred = member(stream, 0);
        preferred.kill();
        stream.appendAndAwaitAck("under another leader");
        Traffic traffic = write(stream);

        preferred.start();
        cluster.runFor(ofSeconds(1));
        cluster.runUntil(() -> count(preferred, "appends_total") > 0);

        requireNobodyWaited(stream, traffic);
    }

    @Test
    void andANodeInMaintenanceWhichKeepsItsIdsForTheWayBack() {
        SimStream stream = fillOn("a", "b", "c");
        SimNode preferred = member(stream, 0);
        Traffic traffic = write(stream);

        var _ = cluster.registry().administer(new AdminRequest.SetMaintenance(preferred.name(), 600_000));
        cluster.runUntil(() -> count(preferred, "handovers_total") == 1);
        var _ = cluster.registry().administer(new AdminRequest.SetMaintenance(preferred.name(), 0));
        cluster.runFor(ofSeconds(4));

        assertThat(stream.inspectOn(preferred.name()).leading()).isTrue();
        requireNobodyWaited(stream, traffic);
    }

    @Test
    void aMemberThatClientsAskInPlaceOfADemotedLeaderGetsReadyToo() {
        SimStream stream = fillOn("a", "b", "c");
        SimNode preferred = member(stream, 0);
        Traffic traffic = write(stream);

        preferred.stutter(ofMillis(10), 0.25);
        cluster.runUntil(() -> count(preferred, "demoted") == 1);
        cluster.runFor(ofSeconds(5));

        assertThat(stream.inspectOn(preferred.name()).leading()).isFalse();
        requireNobodyWaited(stream, traffic);
    }

    @Test
    void aDemotedOwnerIsRelievedAsSoonAsItsStreamIsPromoted() {
        SimStream stream = fillOn("a");
        SimNode owner = cluster.node("a");
        owner.stutter(ofMillis(10), 0.25);
        cluster.runUntil(() -> count(owner, "demoted") == 1);
        Traffic traffic = write(stream);

        stream.moveTo("a", "b", "c");
        cluster.runUntil(() -> stream.quorum().size() == 3);
        cluster.runFor(PROMPTLY);

        assertThat(count(owner, "handovers_total")).isOne();
        requireNobodyWaited(stream, traffic);
    }

    @Test
    void aNodeThatIsToldToStopWaitsForItsHeir() {
        SimStream stream = fillOn("a", "b", "c");
        Traffic traffic = write(stream);

        member(stream, 0).stop();
        cluster.runFor(ofSeconds(4));

        requireNobodyWaited(stream, traffic);
    }

    /** Both members are asked, and the one that is not chosen must make room for the ids of its own streams. */
    @Test
    void anHeirThatIsPassedOverSoonFreesItsIdsIfMemoryIsShort() {
        SimStream stream = createWithSmallLastMember();
        SimNode small = cluster.node("c");
        storeSmallAppends(stream, 31_000);
        cluster.runFor(ofSeconds(1));
        small.disk().slowReadsTo(ofMillis(2));

        cluster.node("a").stop();
        cluster.runUntil(() -> count(small, "id_bytes") > 2 << 20);
        var _ = new Traffic(cluster, stream, ofSeconds(1));
        cluster.runFor(ofSeconds(3));

        assertThat(stream.inspectOn("b").leading()).isTrue();
        assertThat(count(small, "id_bytes")).isZero();
    }

    @Test
    void andUntilThenRefusesNoAppendOfItsOwnStreams() {
        SimStream stream = createWithSmallLastMember();
        SimNode small = cluster.node("c");
        SimStream own = cluster.createStreamOn("c");
        storeSmallAppends(own, 22_000);
        storeSmallAppends(stream, 22_000);
        cluster.runFor(ofSeconds(1));
        Traffic traffic = write(own);
        long ownBytes = count(small, "id_bytes");
        long refused = count(small, "requests_overloaded_total");
        small.disk().slowReadsTo(ofMillis(2));

        cluster.node("a").stop();
        cluster.runUntil(() -> count(small, "id_bytes") > ownBytes + (1 << 20));
        cluster.runFor(ofSeconds(3));

        assertThat(stream.inspectOn("b").leading())
                .as("it has been passed over")
                .isTrue();
        assertThat(count(small, "requests_overloaded_total")).isEqualTo(refused);
        traffic.finishWithNothingLost();
    }

    @Test
    void butNotForEver() {
        SimStream stream = fillOn("a", "b", "c");
        cluster.nodes().forEach(node -> node.disk().slowReadsTo(ofSeconds(2)));
        SimNode preferred = member(stream, 0);
        var _ = write(stream);

        preferred.stop();
        cluster.runFor(ofSeconds(4));

        assertThat(preferred.isRunning()).isFalse();
    }

    @Test
    void norDoesAMove() {
        SimStream stream = fillOn("a");
        cluster.node("b").disk().slowReadsTo(ofSeconds(15));
        var _ = write(stream);

        stream.moveTo("b");
        cluster.runFor(ofSeconds(35));

        assertThat(stream.quorum()).containsExactly("b");
    }

    @Test
    void theWinnerOfAFailoverPassesTheStreamToAMemberThatHasTheIds() {
        SimStream stream = fillOn(270, "a", "b", "c");
        SimNode first = member(stream, 1);
        SimNode last = member(stream, 2);
        // Every follower of a hot stream gathers them.
        while (cluster.nodes().stream()
                        .filter(node -> count(node, "id_bytes") > 200_000)
                        .count()
                < 3) {
            store(stream, 200, 1);
            cluster.runFor(ofSeconds(1));
        }
        cluster.runFor(ofSeconds(8));
        first.stop();
        cluster.runUntil(() -> !first.isRunning());
        first.disk().slowReadsTo(READ.multipliedBy(2));
        first.start();
        cluster.runFor(ofSeconds(3));
        Traffic traffic = write(stream);

        member(stream, 0).kill();
        cluster.runFor(ofSeconds(3));

        assertThat(traffic.slowest()).isLessThan(ofSeconds(1));
        assertThat(count(first, "handovers_for_ids_total")).isOne();
        assertThat(stream.inspectOn(last.name()).leading()).isTrue();
        requireEveryRetryKnown(stream, traffic);
    }

    @Test
    void aDeposedLeaderKeepsIdsThatWereCutFromItsLogAndIsNotMisledByThem() {
        SimStream stream = fillOn("a", "b", "c");
        SimNode preferred = member(stream, 0);
        cluster.nodes().stream()
                .filter(node -> node != preferred)
                .forEach(node -> cluster.cut(node.endpoint(), preferred.endpoint()));
        List<Append> cut = new ArrayList<>();
        for (int i = 0; i < 5; i++) {
            cut.add(stream.prepare(Request.ANY_POSITION, "cut " + i));
            var _ = preferred.door().append(stream, cut.getLast(), false);
        }
        cluster.runFor(ofSeconds(2));
        assertThat(cluster.await(stream.send(cut.get(3)))).isEqualTo(SimClient.Outcome.STORED);
        assertThat(count(preferred, "id_bytes")).isGreaterThan(100_000);

        cluster.heal();
        for (int i = 0; i < 10; i++) {
            // A retry has the stream handed back, and leaves its log shorter than the one that was cut.
            var _ = stream.send(cut.get(3));
            cluster.runFor(ofSeconds(1));
        }
        assertThat(stream.inspectOn(preferred.name()).leading()).isTrue();
        long end = stream.inspectOn(preferred.name()).end();
        cut.reversed()
                .forEach(
                        append -> assertThat(cluster.await(stream.send(append))).isEqualTo(SimClient.Outcome.STORED));

        assertThat(stream.inspectOn(preferred.name()).end()).isEqualTo(end + 4);
        requireEveryRetryKnown(stream, write(stream));
    }

    @Test
    void appendsThatWaitForTheIdsLeaveTheWindowToOtherStreams() {
        SimStream stream = fillOn("a");
        SimStream other = cluster.createStreamOn("a");
        SimNode owner = cluster.node("a");
        owner.stop();
        cluster.runUntil(() -> !owner.isRunning());
        owner.start();
        cluster.runUntil(owner::isServing);
        SimClient client = cluster.addPatientClient();
        client.keepToTheLeastWindow();
        List<SimClient.Outcome> others = new ArrayList<>();
        client.append(other, other.prepare(Request.ANY_POSITION, "before"), others::add);
        cluster.runFor(ofSeconds(3));

        for (int i = 0; i < 200; i++) {
            client.append(stream, stream.prepare(Request.ANY_POSITION, "waits"), _ -> {});
        }
        client.append(other, other.prepare(Request.ANY_POSITION, "behind them"), others::add);
        cluster.runFor(PROMPTLY);

        assertThat(others).containsExactly(SimClient.Outcome.STORED, SimClient.Outcome.STORED);
        assertThat(count(owner, "appends_total")).as("the others still wait").isEqualTo(2);
    }

    @Test
    void beforeTheUpgradeIsFinalizedNoHeirIsAskedAndStreamsChangeHandsAllTheSame() {
        cluster.registry().foundAtVersion(ClusterVersion.FOURTH);
        cluster.onSentTo((_, message) -> assertThat(message.body())
                .isNotInstanceOfAny(StreamMessage.PrepareToLead.class, StreamMessage.ReadyToLead.class));
        SimStream stream = fillOn("a");
        Traffic traffic = write(stream);
        stream.moveAndAwaitSettled("b", "c", "d");
        SimNode preferred = member(stream, 0);

        preferred.stop();
        cluster.runUntil(() -> !preferred.isRunning());
        preferred.start();
        cluster.runFor(ofSeconds(12));

        assertThat(stream.inspectOn(preferred.name()).leading()).isTrue();
        requireEveryRetryKnown(stream, traffic);
    }

    private SimStream createWithSmallLastMember() {
        cluster.addNode("a", Hardware.ordinary("zone", 1));
        cluster.addNode("b", Hardware.ordinary("zone", 1));
        cluster.addNode("c", new Hardware("zone", 1, 8 << 20, false));
        cluster.startAll();
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        return stream;
    }

    /** Every id of such an append is remembered. */
    private void storeSmallAppends(SimStream stream, int appends) {
        String[] texts = Collections.nCopies(8, "x").toArray(String[]::new);
        for (int i = 0; i < appends; i++) {
            var stored = stream.append(texts);
            if (i % 250 == 249) {
                assertThat(cluster.await(stored)).isEqualTo(SimClient.Outcome.STORED);
            }
        }
    }

    private SimStream fillOn(String... members) {
        return fillOn(1, members);
    }

    private SimStream fillOn(int eventBytes, String... members) {
        for (String name : List.of("a", "b", "c", "d")) {
            cluster.addNode(name, Hardware.ordinary("zone", 1));
        }
        cluster.startAll();
        SimStream stream = cluster.createStreamOn("a");
        if (members.length > 1) {
            stream.moveAndAwaitSettled(members);
            cluster.runFor(ofSeconds(5));
        }
        for (int i = 0; i < 64; i++) {
            store(stream, 1_000, eventBytes);
        }
        cluster.runFor(ofSeconds(1));
        cluster.nodes().forEach(node -> node.disk().slowReadsTo(READ));
        return stream;
    }

    private void store(SimStream stream, int events, int eventBytes) {
        String[] texts = Collections.nCopies(events, "x".repeat(eventBytes)).toArray(String[]::new);
        sent.add(stream.prepare(Request.ANY_POSITION, texts));
        assertThat(cluster.await(stream.send(sent.getLast()))).isEqualTo(SimClient.Outcome.STORED);
    }

    private Traffic write(SimStream stream) {
        Traffic traffic = new Traffic(cluster, stream, ofMillis(20));
        cluster.runFor(ofMillis(200));
        return traffic;
    }

    private void requireNobodyWaited(SimStream stream, Traffic traffic) {
        cluster.runFor(ofSeconds(2));
        assertThat(traffic.slowest()).isLessThan(PROMPTLY);
        requireEveryRetryKnown(stream, traffic);
    }

    /** The simulator fails as soon as an event has two positions. */
    private void requireEveryRetryKnown(SimStream stream, Traffic traffic) {
        cluster.nodes().forEach(node -> node.disk().recover());
        sent.forEach(append -> assertThat(cluster.await(stream.send(append))).isEqualTo(SimClient.Outcome.STORED));
        traffic.finishWithNothingLost();
    }

    private SimNode member(SimStream stream, int index) {
        return cluster.machineOf(stream.record().quorum().get(index));
    }

    private static long count(SimNode node, String name) {
        return node.stats().getOrDefault(name, 0L);
    }
}
