package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams that a restore creates at a position above 0, and fills with events that keep their own times. */
class ImportTest {
    private static final StreamName STREAM = StreamName.of("restored");
    private static final long FIRST = 5_000_000_000L;
    private static final long HOUR = 3_600_000;
    private static final int TIMEOUT_MILLIS = 60_000;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachEventIsStoredOnceWhileNodesCrashAndTheStreamMoves(long seed) {
        var cluster = SimulatedCluster.of(seed, "a", "b", "c", "d");
        SplittableRandom random = new SplittableRandom(seed);
        create(cluster, seed % 3 == 0 ? 1 : 3, Retention.UNLIMITED);
        List<EventBlock> imported = new ArrayList<>();

        for (int part = 0; part < 6; part++) {
            SimNode victim = cluster.nodes().get(random.nextInt(4));
            AtomicBoolean restarted = new AtomicBoolean();
            cluster.world().after(Duration.ofNanos(random.nextLong(part == 0 ? 40_000_000 : 4_000_000)), () -> {
                victim.crash();
                cluster.world().after(Duration.ofSeconds(2), () -> {
                    victim.start();
                    restarted.set(true);
                });
            });
            if (part == 3) {
                cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 4));
            }
            // A history may use an id again, once it has been forgotten.
            imported.add(EventBlock.concat(List.of(event(0, 1_000 + part), event(part, 2_000 + part))));

            assertThat(importAt(cluster, FIRST + 2L * part, imported.getLast())).isInstanceOf(Response.Appended.class);
            cluster.runUntil(() -> restarted.get() && victim.isServing());
        }

        assertThat(importAt(cluster, FIRST + 2, imported.get(1))).as("a retry").isInstanceOf(Response.Appended.class);
        assertThat(importAt(cluster, FIRST + 2, imported.get(2))).isInstanceOf(Response.WrongPosition.class);
        assertThat(cluster.client()
                        .callUnchecked((core, to) -> core.append(STREAM, 0, event(9, 0), TIMEOUT_MILLIS, to)))
                .as("an append that expects no stream")
                .isInstanceOf(Response.WrongPosition.class);
        Response.Page page = read(cluster, STREAM);
        assertThat(page.firstPosition()).isEqualTo(FIRST);
        assertThat(page.events().bytes()).isEqualTo(EventBlock.concat(imported).bytes());
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "true, 3"})
    void oldEventsThatFollowYoungOnesMakeThoseNoOlder(boolean restarts, int factor) {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        long now = timeOfDay(cluster);
        create(cluster, factor, HOUR);
        // Enough for them to be sealed into history.
        assertThat(appendAnywhere(cluster, appendOf(100, 200, 0))).isInstanceOf(Response.Appended.class);
        if (restarts) {
            cluster.runFor(Duration.ofMinutes(6));
            cluster.nodes().forEach(SimNode::crash);
            cluster.heal();
        }

        var births = new ImportedBirths(0, List.of(now - 48 * HOUR));
        Response imported = cluster.client()
                .callUnchecked((core, to) -> core.append(
                        STREAM,
                        FIRST + 200,
                        event(1, now - 48 * HOUR),
                        Limits.MAX_TIME_MILLIS,
                        births,
                        TIMEOUT_MILLIS,
                        to));

        assertThat(imported).isInstanceOf(Response.Appended.class);
        for (SimNode node : cluster.nodes()) {
            assertThat(read(cluster, STREAM).firstPosition()).isEqualTo(FIRST);
            node.crash();
            cluster.heal();
        }
    }

    @Test
    void agesCountFromTheEventsOwnTimesThoughEveryNodesClockIsADayFast() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        long now = timeOfDay(cluster);
        cluster.nodes().forEach(node -> node.skewClock(Duration.ofDays(1)));
        create(cluster, 3, HOUR);

        EventBlock events = EventBlock.concat(List.of(
                event(0, 1),
                event(1, now - 2 * HOUR),
                event(2, now - HOUR + 20_000),
                event(3, now - 5 * HOUR),
                event(4, now)));
        cluster.client()
                .callUnchecked(
                        (core, to) -> core.append(STREAM, FIRST, events, now, ImportedBirths.NONE, TIMEOUT_MILLIS, to));
        assertThat(read(cluster, STREAM).firstPosition()).isEqualTo(FIRST + 2);

        var state = retain(cluster, RetentionChange.NONE);
        cluster.machineOf(state.record().quorum().get(0)).crash();
        cluster.runFor(Duration.ofSeconds(22));
        assertThat(read(cluster, STREAM).firstPosition()).isEqualTo(FIRST + 4);
    }

    /** In each period, the last so many events have times from before the first. */
    @ParameterizedTest
    @CsvSource({"2, 1", "10, 1", "50, 1", "20, 19"})
    void anAgeTakesExactlyWhatIsDueThoughTimesFallAgainAndAgain(int period, int fallen) {
        var cluster = SimulatedCluster.of(period, "a", "b", "c");
        SplittableRandom random = new SplittableRandom(period);
        int count = 8_000;
        long start = timeOfDay(cluster) - count * HOUR;
        create(cluster, 1, Retention.UNLIMITED);
        List<EventBlock> events = LongStream.range(0, count)
                .mapToObj(i -> event(i, i % period < period - fallen ? start + i * HOUR : random.nextLong(1, start)))
                .toList();
        for (int from = 0; from < count; from += 37) {
            assertThat(importAt(
                            cluster, FIRST + from, EventBlock.concat(events.subList(from, Math.min(count, from + 37)))))
                    .isInstanceOf(Response.Appended.class);
        }

        for (int due = 1_000; due < count; due += 1_000) {
            if (due == 3_000) {
                SimNode first = cluster.machineOf(
                        retain(cluster, RetentionChange.NONE).record().quorum().get(0));
                cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
                cluster.runFor(Duration.ofSeconds(30));
                first.crash();
            }
            var limits = new RetentionChange.Limits((count - due) * HOUR + HOUR / 2, Retention.UNLIMITED);
            retain(cluster, new RetentionChange(0, limits, false));
            assertThat(read(cluster, STREAM).firstPosition()).isEqualTo(FIRST + due);
        }
        long fallenPosition = FIRST + 7_499;
        retain(cluster, new RetentionChange(fallenPosition, null, false));
        cluster.runFor(Duration.ofSeconds(90));
        assertThat(read(cluster, STREAM).firstPosition())
                .as("no older than those before it")
                .isEqualTo(fallenPosition);
        retain(cluster, new RetentionChange(0, new RetentionChange.Limits(HOUR / 2, Retention.UNLIMITED), false));
        assertThat(read(cluster, STREAM).events().count()).isZero();
    }

    /** The larger import is too large for its ids to be held one by one. Its parts of 1,000 events cut appends in two. */
    @ParameterizedTest
    @CsvSource({"30, false", "30, true", "30000, false", "30000, true"})
    void aRetryOfAnAppendThatHasSinceBeenImportedGetsItsFirstAnswer(int count, boolean restarted) {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        long now = timeOfDay(cluster);
        create(cluster, 3, Retention.UNLIMITED);
        List<EventBlock> appends = new ArrayList<>();
        for (int id = 0; id < count; id += 15) {
            appends.add(appendOf(id, 1, now - 10_000));
            appends.add(appendOf(id + 1, 14, now - 10_000));
        }
        EventBlock history = EventBlock.concat(appends);
        importAt(cluster, FIRST, event(-1, now - HOUR));
        for (int from = 0; from < count; from += 1_000) {
            assertThat(importAt(cluster, FIRST + 1 + from, history.slice(from, Math.min(count, from + 1_000))))
                    .isInstanceOf(Response.Appended.class);
        }
        if (restarted) {
            cluster.nodes().forEach(SimNode::kill);
            cluster.nodes().forEach(SimNode::start);
        }
        cluster.runFor(Duration.ofSeconds(60));

        for (int id : count == 30 ? List.of(0, 15) : List.of(0, 990, 20_985, 24_990, count - 15)) {
            assertThat(appendAnywhere(cluster, appendOf(id, 1, 0)))
                    .isInstanceOfSatisfying(
                            Response.Appended.class,
                            answer -> assertThat(answer.firstPosition()).isEqualTo(FIRST + 1 + id));
            assertThat(appendAnywhere(cluster, appendOf(id + 1, 14, 0)))
                    .isInstanceOfSatisfying(
                            Response.Appended.class,
                            answer -> assertThat(answer.firstPosition()).isEqualTo(FIRST + 2 + id));
            EventBlock mixed = EventBlock.concat(List.of(appendOf(id + 5, 1, 0), appendOf(count, 1, 0)));
            assertThat(appendAnywhere(cluster, mixed).toString()).contains("INVALID", "used by another append");
        }
        assertThat(appendAnywhere(cluster, appendOf(count, 1, 0)))
                .isInstanceOfSatisfying(
                        Response.Appended.class,
                        answer -> assertThat(answer.firstPosition()).isEqualTo(FIRST + 1 + count));
    }

    /** An export gives the births. Another system's file has none, and its events are as old as their times say. */
    @ParameterizedTest
    @CsvSource({"true, false, 1", "true, true, 1", "false, false, 20"})
    void aRetryOfAnEventThatASlowClockStampedIsRecognisedByItsMeasuredBirth(
            boolean measured, boolean restarted, int position) {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        long now = timeOfDay(cluster);
        create(cluster, 3, Retention.UNLIMITED);
        EventBlock history = EventBlock.concat(LongStream.range(0, 20)
                .mapToObj(id -> appendOf(id, 1, now - HOUR))
                .toList());
        ImportedBirths births = measured ? new ImportedBirths(0, Collections.nCopies(20, now)) : ImportedBirths.NONE;
        cluster.client()
                .callUnchecked((core, to) -> core.append(STREAM, FIRST, history, now, births, TIMEOUT_MILLIS, to));
        if (restarted) {
            cluster.nodes().forEach(SimNode::kill);
            cluster.nodes().forEach(SimNode::start);
        }

        assertThat(appendAnywhere(cluster, appendOf(1, 1, 0)))
                .isInstanceOfSatisfying(
                        Response.Appended.class,
                        answer -> assertThat(answer.firstPosition()).isEqualTo(FIRST + position));
    }

    @Test
    void anImportNeedsAPositionAndTimes() {
        var cluster = SimulatedCluster.of(1, "a");

        assertThat(importAt(cluster, Request.ANY_POSITION, event(0, 1)).toString())
                .contains("INVALID", "needs the position");
        assertThat(importAt(cluster, 0, event(0, 0)).toString()).contains("INVALID", "needs a time");
        assertThat(importAt(cluster, 0, event(0, Long.MAX_VALUE)).toString()).contains("INVALID", "needs a time");
    }

    private static void create(SimulatedCluster cluster, int factor, long maxAgeMillis) {
        var stream = new NewStream(STREAM, factor, new Retention(FIRST, maxAgeMillis, Retention.UNLIMITED, false));
        cluster.stream(STREAM).history().keeping().restoredWith(stream.retention());
        assertThat(cluster.registry().administer(new AdminRequest.CreateStreams(List.of(stream))))
                .isEqualTo(new RegistryReply.Streams(List.of(), null));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneSlowClockBringsNoEventBackThatHasJustExpired(boolean isTheLeaders) {
        var cluster = SimulatedCluster.of(1, "a");
        long now = timeOfDay(cluster);
        create(cluster, 1, 40_000);
        cluster.node("a").skewClock(Duration.ofHours(isTheLeaders ? -1 : 0));
        long senderMillis = isTheLeaders ? now : now - HOUR;
        EventBlock events = EventBlock.concat(List.of(event(1, now - 50_000), event(2, now - 10_000)));

        assertThat(cluster.client()
                        .callUnchecked((core, to) -> core.append(
                                STREAM, FIRST, events, senderMillis, ImportedBirths.NONE, TIMEOUT_MILLIS, to)))
                .isInstanceOf(Response.Appended.class);

        assertThat(read(cluster, STREAM).firstPosition()).isEqualTo(FIRST + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anImportIsRefusedIfASlowClockWouldMakeOlderEventsYounger(boolean isTheLeaders) {
        var cluster = SimulatedCluster.of(1, "a");
        long now = timeOfDay(cluster);
        create(cluster, 1, 24 * HOUR);
        cluster.node("a").skewClock(Duration.ofHours(isTheLeaders ? -1 : 0));
        EventBlock events = EventBlock.concat(List.of(event(1, now - 24 * HOUR - HOUR / 2), event(2, now - 2 * HOUR)));
        LongFunction<Response> send = senderMillis -> cluster.client()
                .callUnchecked((core, to) ->
                        core.append(STREAM, FIRST, events, senderMillis, ImportedBirths.NONE, TIMEOUT_MILLIS, to));

        assertThat(send.apply(isTheLeaders ? now : now - HOUR))
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        refusal -> assertThat(refusal.message()).contains("clock"));

        cluster.node("a").skewClock(Duration.ZERO);
        assertThat(send.apply(now)).isInstanceOf(Response.Appended.class);
        assertThat(read(cluster, STREAM).firstPosition()).isEqualTo(FIRST + 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {-60, 60})
    void aLeaderWithAWrongClockStillKnowsTheRetryOfAnEventThatWasGoneBeforeTheBackup(int minutes) {
        var cluster = SimulatedCluster.of(1, "a");
        EventBlock retry = appendOf(7, 1, 0);
        GoneIds gone = GoneIds.NONE.with(retry, 0).seenAt(timeOfDay(cluster));
        cluster.stream(STREAM).history().keeping().restoredWith(Retention.EVERYTHING);
        cluster.registry()
                .administer(new AdminRequest.CreateStreams(List.of(
                        new NewStream(STREAM, 1, Retention.EVERYTHING, ForcedRecovery.NONE.thenRestored(9, 0, gone)))));
        cluster.node("a").skewClock(Duration.ofMinutes(minutes));

        // The refusal may come only at the call's deadline, which is as long as the simulator waits for an answer.
        List<Response> answers = new ArrayList<>();
        cluster.client().callUnchecked((core, to) -> {
            core.append(STREAM, Request.ANY_POSITION, retry, TIMEOUT_MILLIS, answers::add);
            core.fetchView(TIMEOUT_MILLIS, to);
        });
        cluster.runFor(Duration.ofMinutes(5));
        assertThat(answers).singleElement().isInstanceOf(Response.Failure.class);
        assertThat(appendAnywhere(cluster, retry)).isInstanceOf(Response.Appended.class);
    }

    private static Response.Retained retain(SimulatedCluster cluster, RetentionChange change) {
        cluster.stream(STREAM).history().keeping().called(change, Request.ANY_POSITION);
        return (Response.Retained) cluster.client()
                .callUnchecked((core, to) -> core.retain(STREAM, Request.ANY_POSITION, change, TIMEOUT_MILLIS, to));
    }

    private static Response appendAnywhere(SimulatedCluster cluster, EventBlock events) {
        return cluster.client()
                .callUnchecked((core, to) -> core.append(STREAM, Request.ANY_POSITION, events, TIMEOUT_MILLIS, to));
    }

    private static EventBlock appendOf(long firstId, int count, long timeMillis) {
        EventBlock events = EventBlock.of(LongStream.range(firstId, firstId + count)
                .mapToObj(id -> new Event(new UUID(1, id), "", new byte[0], new byte[0], false))
                .toList());
        events.stamp(timeMillis, 0);
        return events;
    }

    private static long timeOfDay(SimulatedCluster cluster) {
        StreamName clock = StreamName.of("clock");
        cluster.client().callUnchecked((core, to) -> core.append(clock, 0, event(0, 0), TIMEOUT_MILLIS, to));
        return read(cluster, clock).events().timeMillis(0);
    }

    private static Response importAt(SimulatedCluster cluster, long position, EventBlock events) {
        return cluster.client()
                .callUnchecked((core, to) -> core.append(
                        STREAM, position, events, Limits.MAX_TIME_MILLIS, ImportedBirths.NONE, TIMEOUT_MILLIS, to));
    }

    private static Response.Page read(SimulatedCluster cluster, StreamName stream) {
        return (Response.Page) cluster.client()
                .callUnchecked((core, to) -> core.read(stream, 0, 100, false, 1 << 20, TIMEOUT_MILLIS, to));
    }

    private static EventBlock event(long id, long timeMillis) {
        return EventBlock.timed(new Event(new UUID(1, id), "imported", new byte[0], new byte[600], false), timeMillis);
    }
}
