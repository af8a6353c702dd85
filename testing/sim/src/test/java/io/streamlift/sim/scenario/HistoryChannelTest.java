package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.node.peer.PeerFrame;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.Weather;
import io.streamlift.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream with a long sealed history moves from a to b, which must then serve all of it alone. */
class HistoryChannelTest {
    private static final int EVENT_BYTES = 20_000;
    private static final int EVENTS = 150;
    private static final long HISTORY_BYTES = (long) EVENTS * EVENT_BYTES;

    private final List<String> appended = new ArrayList<>();
    private final List<StreamMessage.History> pieces = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyIsNotThrownAwayWhileItsTargetStoresIt(boolean slowFromTheStart) {
        SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = longStreamOnA(cluster);
        stream.moveTo("b");
        cluster.runUntil(() -> slowFromTheStart || pieces.stream().anyMatch(StreamMessage.History::last));

        cluster.node("b").disk().slowSpillsTo(ofSeconds(3));
        cluster.runFor(ofSeconds(15));
        assertThat(stream.isMoving()).isTrue();
        cluster.runFor(ofSeconds(15));
        cluster.node("b").disk().recover();
        cluster.runFor(ofSeconds(20));

        assertThat(stream.isSettledOn("b")).isTrue();
        assertThat(cluster.node("a").stats()).containsEntry("moves_aborted_total", 0L);
    }

    @Test
    void aCopyIsGivenUpIfItsTargetsDiskHangsAtTheLastPiece() {
        SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = longStreamOnA(cluster);
        cluster.node("b").disk().slowSpillsTo(ofSeconds(5));
        stream.moveTo("b");
        cluster.runUntil(() -> pieces.stream().anyMatch(StreamMessage.History::last));
        cluster.runFor(ofSeconds(1));

        cluster.node("b").disk().stall();
        cluster.runFor(ofSeconds(20));

        assertThat(cluster.node("a").stats().get("moves_aborted_total")).isPositive();
    }

    @Test
    void allTheHistoryGoesPastTheJournalHoweverManySpillsOvertakeIt() {
        SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = longStreamOnA(cluster);

        stream.moveAndAwaitSettled("b");

        assertThat(importedBy(cluster)).isGreaterThan(HISTORY_BYTES);
        assertThat(cluster.node("a").stats()).containsEntry("follower_mismatches_total", 0L);
        assertThat(pieces).filteredOn(StreamMessage.History::last).containsExactly(pieces.getLast());
        assertThat(stream.readAll()).isEqualTo(appended);
    }

    @Test
    void soDoesThatOfAStreamWhoseStartIsDeleted() {
        SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = longStreamOnA(cluster);
        // Recent events are kept for their ids.
        cluster.runFor(ofMillis(Limits.ID_MEMORY_MILLIS));
        stream.retainAndAwait(new RetentionChange(10, null, false));
        cluster.runUntil(() -> cluster.node("a").stats().getOrDefault("replicas_trimmed_total", 0L) > 0);

        stream.moveAndAwaitSettled("b");

        assertThat(importedBy(cluster)).isBetween(HISTORY_BYTES * 8 / 10, HISTORY_BYTES);
        assertThat(stream.readAll()).isEqualTo(appended.subList(10, EVENTS));
    }

    @Test
    void whatIsStoredCompressedTravelsSo() {
        SimulatedCluster cluster = new SimulatedCluster(new World(1, Trace.OFF));
        cluster.addNode("a", new Hardware("zone", 1, 256 << 20, false, true));
        cluster.addNode("b", Hardware.ordinary("zone", 1));
        cluster.startAll();
        SimStream stream = longStreamOnA(cluster);

        stream.moveAndAwaitSettled("b");

        WireWriter sent = new WireWriter();
        pieces.forEach(each -> PeerFrame.add(new StreamMessage(stream.name(), StreamRecord.NONE, each), sent));
        assertThat(importedBy(cluster)).isGreaterThan(HISTORY_BYTES);
        assertThat((long) sent.size()).isLessThan(HISTORY_BYTES / 20);
        assertThat(stream.readAll()).isEqualTo(appended);
        cluster.healAndVerify();
    }

    @Test
    void eachPieceIsReadOnceForAllTargetsThoughOneLagsBehind() {
        SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
        SimStream stream = longStreamOnA(cluster);
        cluster.node("d").disk().slowTo(ofMillis(20), ofMillis(40));

        stream.moveAndAwaitSettled("b", "c", "d");

        assertThat(cluster.node("a").stats()).containsEntry("pieces_from_history_total", pieces.size() / 3L);
        assertThat(stream.readAll()).isEqualTo(appended);
        cluster.healAndVerify();
    }

    @Test
    void aTargetThatLagsIsNotSentAnEventThatHasBeenErasedSinceItWasRead() {
        SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = longStreamOnA(cluster);
        cluster.node("c").disk().slowTo(ofMillis(200), ofMillis(300));
        stream.moveTo("a", "b", "c");
        cluster.runUntil(() -> pieces.stream().anyMatch(StreamMessage.History::last));
        long position = EVENTS - 1;

        cluster.runUntil(stream.erase(position)::isDone);
        pieces.clear();
        cluster.runUntil(() -> stream.isSettledOn("a", "b", "c"));

        assertThat(pieces.stream()
                        .flatMap(each -> each.piece().slice().runs().stream())
                        .flatMap(run -> run.events().toEvents(run.firstPosition()).stream())
                        .filter(event -> event.position() == position))
                .singleElement()
                .matches(StoredEvent::erased);
    }

    @Test
    void aHotStreamWaitsForOneSpillOnly() {
        SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = longStreamOnA(cluster);

        stream.moveTo("b");
        while (!stream.isSettledOn("b")) {
            assertThat(appended).hasSizeLessThan(20 * EVENTS);
            append(stream);
            cluster.runFor(ofMillis(10));
        }

        assertThat(pieces).filteredOn(StreamMessage.History::last).hasSize(1);
        assertThat(stream.readAll()).isEqualTo(appended);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void piecesThatAreLostRepeatedOrLateAreStoredOnce(long seed) {
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b");
        SimStream stream = longStreamOnA(cluster);
        cluster.node("a")
                .endpoint()
                .to(cluster.node("b").endpoint())
                .setWeather(new Weather(0.1, 0.1, 0.1, ofMillis(30)));

        stream.moveTo("b");
        cluster.runUntil(() -> importedBy(cluster) > HISTORY_BYTES);
        long imported = importedBy(cluster);
        cluster.heal();
        cluster.runUntil(() -> stream.isSettledOn("b"));

        assertThat(imported).isLessThan(HISTORY_BYTES + EVENT_BYTES);
        assertThat(stream.readAll()).isEqualTo(appended);
        cluster.healAndVerify();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5, 7, 9, 10})
    void theTargetMayLosePowerAtAnyPoint(int tenths) {
        SimulatedCluster cluster = SimulatedCluster.of(tenths, "a", "b");
        SimStream stream = longStreamOnA(cluster);

        stream.moveTo("b");
        cluster.runUntil(() -> importedBy(cluster) > HISTORY_BYTES * tenths / 10);
        cluster.node("b").crash();
        cluster.node("b").start();
        cluster.runUntil(() -> stream.isSettledOn("b"));

        assertThat(stream.readAll()).isEqualTo(appended);
        cluster.healAndVerify();
    }

    private SimStream longStreamOnA(SimulatedCluster cluster) {
        SimStream stream = cluster.createStreamOn("a");
        appended.addAll(stream.readAll());
        while (appended.size() < EVENTS) {
            append(stream);
        }
        cluster.runFor(ofSeconds(30));
        cluster.onSentTo((_, message) -> {
            if (message.body() instanceof StreamMessage.History piece) {
                pieces.add(piece);
            }
        });
        return stream;
    }

    private void append(SimStream stream) {
        appended.add(appended.size() + "x".repeat(EVENT_BYTES));
        stream.appendAndAwaitAck(appended.getLast());
    }

    private static long importedBy(SimulatedCluster cluster) {
        return cluster.node("b").stats().getOrDefault("imported_bytes_total", 0L);
    }
}
