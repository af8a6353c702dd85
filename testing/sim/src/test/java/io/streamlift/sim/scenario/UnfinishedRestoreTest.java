package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.Checkpoint;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An application appends all through a restore, while nodes fail and the stream moves. The restore ends, or is given up. */
class UnfinishedRestoreTest {
    private static final StreamName STREAM = StreamName.of("restored");
    private static final int SAVED_EVENTS = 6;
    private static final int PATIENT_MILLIS = 60_000;
    private static final int HASTY_MILLIS = 1_500;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 24));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void itTakesNoAppendUntilItIsWholeOrGivenUpAndThenDoes(long seed) {
        var cluster = SimulatedCluster.of(seed, "a", "b", "c", "d");
        SplittableRandom random = new SplittableRandom(seed);
        SimStream stream = beginRestore(cluster, random.nextBoolean() ? 1 : 3);
        int restored = random.nextBoolean() ? SAVED_EVENTS : random.nextInt(SAVED_EVENTS);
        List<String> expected = new ArrayList<>();

        for (int position = 0; position <= restored; position++) {
            AtomicBoolean mended = failSomething(cluster, random);
            if (random.nextInt(6) == 0 && stream.record().factor() < 3 && !stream.isMoving()) {
                cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
            }
            if (position < SAVED_EVENTS) {
                long condition = random.nextBoolean() ? position : Request.ANY_POSITION;
                assertThat(append(cluster, condition, "early", HASTY_MILLIS)).isInstanceOf(Response.Failure.class);
            }
            if (position < restored) {
                assertThat(importAt(cluster, position)).isInstanceOf(Response.Appended.class);
                expected.add("saved");
            }
            cluster.runUntil(() -> mended.get() && cluster.nodes().stream().allMatch(SimNode::isServing));
            // An idle stream is folded into a row, which has its own way to take an append.
            cluster.runFor(ofSeconds(random.nextBoolean() ? 0 : 40));
        }
        if (restored < SAVED_EVENTS) {
            giveUp(cluster, stream, restored, random.nextBoolean());
        }

        assertThat(append(cluster, restored, "new", PATIENT_MILLIS)).isInstanceOf(Response.Appended.class);
        expected.add("new");
        var page = (Response.Page) cluster.client()
                .callUnchecked((core, to) -> core.read(STREAM, 0, 100, false, 1 << 20, PATIENT_MILLIS, to));
        assertThat(page.events().toEvents(0))
                .map(StoredEvent::event)
                .map(Event::type)
                .isEqualTo(expected);
    }

    @Test
    void aCheckpointWaitsForTheRestoreToBringItsEvent() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = beginRestore(cluster, 3);
        Checkpoint stored = Checkpoint.after(new StoredEvent(1, 1_001, event("saved", 1)));
        List<Response> heard = cluster.addPatientClient().resume(stream, stored);

        for (int position = 0; position < 3; position++) {
            cluster.runFor(ofSeconds(1));
            assertThat(importAt(cluster, position)).isInstanceOf(Response.Appended.class);
        }
        cluster.runFor(ofSeconds(3));

        assertThat(heard).hasExactlyElementsOfTypes(Response.Subscribed.class, Response.Delivery.class);
    }

    /** With more nodes, the client would bring the leader the new epoch from another. */
    @Test
    void aNodeThatWasNotToldOfTheResetFindsOutByItself() {
        var cluster = SimulatedCluster.of(1, "a");
        SimStream stream = beginRestore(cluster, 1);
        assertThat(importAt(cluster, 0)).isInstanceOf(Response.Appended.class);

        giveUp(cluster, stream, 1, true);

        assertThat(append(cluster, 1, "new", HASTY_MILLIS)).isInstanceOf(Response.Appended.class);
    }

    private static SimStream beginRestore(SimulatedCluster cluster, int factor) {
        SimStream stream = cluster.stream(STREAM);
        stream.history().keeping().restoredWith(Retention.EVERYTHING);
        var restore = ForcedRecovery.NONE.thenRestored(1_000, SAVED_EVENTS, GoneIds.NONE);
        cluster.registry()
                .administer(new AdminRequest.CreateStreams(
                        List.of(new NewStream(STREAM, factor, Retention.EVERYTHING, restore))));
        return stream;
    }

    /** The command tells only the registry, as if it had died before it told the nodes. */
    private static void giveUp(SimulatedCluster cluster, SimStream stream, long end, boolean confirmsReset) {
        cluster.runUntil(() -> !stream.isMoving());
        cluster.registry()
                .administer(new AdminRequest.RecordRestore(
                        STREAM,
                        stream.record().epoch(),
                        stream.record().recovery().givenUpAt(end)));
        if (confirmsReset) {
            stream.confirmReset();
        }
    }

    private static AtomicBoolean failSomething(SimulatedCluster cluster, SplittableRandom random) {
        SimNode victim = cluster.nodes().get(random.nextInt(4));
        int kind = random.nextInt(4);
        Runnable fail = List.<Runnable>of(victim::crash, victim::pause, cluster.registry()::stop, () -> {})
                .get(kind);
        Runnable mend = List.<Runnable>of(victim::start, victim::resume, cluster.registry()::start, () -> {})
                .get(kind);
        AtomicBoolean mended = new AtomicBoolean();
        cluster.world()
                .after(Duration.ofNanos(random.nextLong(random.nextBoolean() ? 5_000_000 : 2_000_000_000)), () -> {
                    fail.run();
                    cluster.world().after(ofSeconds(2), () -> {
                        mend.run();
                        mended.set(true);
                    });
                });
        return mended;
    }

    private static Response append(SimulatedCluster cluster, long expected, String type, int timeoutMillis) {
        EventBlock events = EventBlock.of(List.of(event(type, cluster.world().nowNanos())));
        return cluster.client().callUnchecked((core, to) -> core.append(STREAM, expected, events, timeoutMillis, to));
    }

    private static Response importAt(SimulatedCluster cluster, long position) {
        EventBlock events = EventBlock.timed(event("saved", position), 1_000 + position);
        return cluster.client()
                .callUnchecked((core, to) -> core.append(
                        STREAM, position, events, Limits.MAX_TIME_MILLIS, ImportedBirths.NONE, PATIENT_MILLIS, to));
    }

    private static Event event(String type, long number) {
        return new Event(new UUID(type.hashCode(), number), type, new byte[0], new byte[100], false);
    }
}
