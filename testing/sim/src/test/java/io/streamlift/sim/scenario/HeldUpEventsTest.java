package io.streamlift.sim.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Events that were held up on their way to a replica expire in time under its lead, and none early. */
class HeldUpEventsTest {
    private static final Duration AGE = ofSeconds(30);
    private static final Duration HOLDUP = ofSeconds(3);

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final Wire toB = a.endpoint().to(b.endpoint());
    private final SimStream stream = cluster.createStreamOn("a");
    private final Map<String, Long> storedNanos = new LinkedHashMap<>();

    @ParameterizedTest
    @ValueSource(ints = {250, 1_100, 3_000, 12_000})
    void byACut(int millis) {
        replicate(true);
        toB.cut(Wire.Cut.HOLDS);
        appendSome();
        cluster.runFor(ofMillis(millis - 200));
        toB.mend();

        requireTimelyExpiryOnB();
    }

    @Test
    void byAPauseOfTheReplica() {
        replicate(true);
        b.pause();
        appendSome();
        cluster.runFor(HOLDUP);
        b.resume();

        requireTimelyExpiryOnB();
    }

    @Test
    void beforeTheLimitWasSet() {
        replicate(false);
        holdUp(this::appendSome);
        cluster.runFor(ofSeconds(2));
        limitAge();

        requireTimelyExpiryOnB();
    }

    @Test
    void whileTheLeadersTimeOfDaySteps() {
        replicate(true);
        holdUp(() -> {
            append();
            a.skewClock(ofDays(-2));
            append();
            a.skewClock(ofDays(2));
            append();
        });
        a.skewClock(Duration.ZERO);

        requireTimelyExpiryOnB();
    }

    @Test
    void toBothFollowersOfALeaderThatLaterDies() {
        replicate(true);
        SimNode c = cluster.node("c");
        List.of(b, c).forEach(SimNode::pause);
        storedNanos.put("held", cluster.world().nowNanos());
        var _ = a.door().append(stream, stream.prepare(storedNanos.size() - 1, "held"), true);
        cluster.runFor(HOLDUP);
        List.of(b, c).forEach(SimNode::resume);
        cluster.runFor(ofSeconds(3));
        a.crash();
        assertThat(stream.readAll()).contains("held");

        requireTimelyExpiry();
    }

    /** Only c, which had the events in time, can say how old they are. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void byALeaderThatIsNeverHeardAgain(boolean replicaCrashesToo) {
        limitAge();
        stream.moveAndAwaitSettled("a", "b", "c");
        append();
        cluster.runFor(ofSeconds(3));
        toB.cut(Wire.Cut.HOLDS);
        appendSome();
        a.pause();
        cluster.runFor(HOLDUP);
        toB.mend();
        cluster.runFor(ofMillis(100));
        assertThat(stream.inspectOn("b").end()).isEqualTo(storedNanos.size());
        if (replicaCrashesToo) {
            b.killProcess();
            b.start();
            cluster.runUntil(b::isServing);
            cluster.runFor(ofSeconds(1));
        }

        cluster.await(b.door().append(stream, stream.prepare(storedNanos.size(), "makes b lead"), true));

        assertThat(stream.inspectOn("b").leading()).isTrue();
        requireTimelyExpiry();
    }

    @Test
    void asACopyInAMove() {
        limitAge();
        appendSome();
        Traffic.fill(stream, 500);
        cluster.runFor(ofSeconds(12));
        long[] holdups = {0};
        cluster.onSentTo((node, message) -> {
            if (node.equals(b) && message.eventBytes() > 0 && holdups[0]++ == 0) {
                b.pause();
                cluster.world().after(ofMillis(1_500), b::resume);
            }
        });
        stream.moveAndAwaitSettled("b");

        assertThat(holdups[0]).isPositive();
        requireTimelyExpiry();
    }

    /** Its frames then look just as if they had been held up. */
    @Test
    void butNotWhenTheLeadersTimerHasOnlyStoodStill() {
        replicate(true);
        a.runTimerAt(0);
        cluster.runFor(ofMillis(450));
        a.runTimerAt(1);
        appendSome();

        requireTimelyExpiryOnB();
    }

    /** The lag of its frames then rises and falls as in a holdup. Only the round trips of pings show that there was none. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norWhenItCatchesUpAfterwards(boolean suspended) {
        replicate(true);
        a.runTimerAt(0);
        if (suspended) {
            a.pause();
        }
        cluster.runFor(HOLDUP);
        storedNanos.put("first", cluster.world().nowNanos());
        var answer = a.door().append(stream, stream.prepare(storedNanos.size() - 1, "first"), true);
        a.resume();
        assertThat(cluster.await(answer)).isInstanceOf(Response.Appended.class);
        appendSome();
        a.runTimerAt(1);
        a.gainTime(HOLDUP);

        requireTimelyExpiryOnB();
    }

    @Test
    void andALeadersTimerThatRacesMeanwhileMakesNoneOlder() {
        replicate(true);
        holdUp(() -> {
            appendSome();
            a.gainTime(ofSeconds(20));
        });

        requireTimelyExpiryOnB();
    }

    private void replicate(boolean limited) {
        if (limited) {
            limitAge();
        }
        append();
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(3));
        append();
        cluster.runFor(ofSeconds(3));
    }

    private void limitAge() {
        stream.retainAndAwait(
                new RetentionChange(0, new RetentionChange.Limits(AGE.toMillis(), Retention.UNLIMITED), false));
    }

    private void holdUp(Runnable appends) {
        toB.cut(Wire.Cut.HOLDS);
        appends.run();
        cluster.runFor(HOLDUP);
        toB.mend();
    }

    private void appendSome() {
        for (int i = 0; i < 3; i++) {
            append();
            cluster.runFor(ofMillis(60));
        }
    }

    private void append() {
        String text = "event " + storedNanos.size();
        storedNanos.put(text, cluster.world().nowNanos());
        stream.appendAndAwaitAck(text);
    }

    private void requireTimelyExpiryOnB() {
        cluster.runFor(ofSeconds(2));
        append();
        cluster.runFor(ofSeconds(3));
        stream.moveAndAwaitSettled("b");
        requireTimelyExpiry();
    }

    private void requireTimelyExpiry() {
        for (List<String> shown = List.copyOf(storedNanos.keySet());
                shown.stream().anyMatch(storedNanos::containsKey); ) {
            cluster.runFor(ofMillis(100));
            long beganNanos = cluster.world().nowNanos();
            shown = stream.readAll();
            for (var event : storedNanos.entrySet()) {
                if (shown.contains(event.getKey())) {
                    assertThat(Duration.ofNanos(beganNanos - event.getValue()))
                            .as("the age of %s, which is shown", event.getKey())
                            .isLessThan(AGE.plusSeconds(1));
                } else {
                    assertThat(Duration.ofNanos(cluster.world().nowNanos() - event.getValue()))
                            .as("the age of %s, which is hidden", event.getKey())
                            .isGreaterThan(AGE);
                }
            }
        }
    }
}
