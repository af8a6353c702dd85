package io.streamlift.sim.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a wrong clock, and its correction, may and may not do to retries (P6) and to a maximum age. */
class ClocksTest {
    private static final long SEED = 4;

    /** Large enough to be sealed, and that a search by time takes several steps. */
    private static final String LARGE = "x".repeat(20_000);

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void aNodeThatBootedWithAWrongClockIsRightAsSoonAsTheSystemIs() {
        stream.moveAndAwaitSettled("a", "b", "c");
        keepFor(ofMinutes(30));
        a.kill();
        a.skewClock(ofHours(-1));
        a.start();
        cluster.runFor(ofSeconds(5));
        a.skewClock(Duration.ZERO);
        cluster.runFor(ofSeconds(20));

        Append payment = stream.prepare(Request.ANY_POSITION, "pay");
        cluster.await(stream.send(payment));
        assertThat(stream.inspectOn("a").leading()).isTrue();
        a.kill();
        cluster.await(stream.send(payment));

        assertThat(stream.readAll()).containsExactly("pay");
    }

    @Test
    void aStepForwardDoesNotMakeARunningNodeForgetIdsEvenOfADeletedAppend() {
        Append payment = stream.prepare(Request.ANY_POSITION, LARGE);
        cluster.await(stream.send(payment));
        stream.retainAndAwait(new RetentionChange(Request.END, null, false));
        a.skewClock(ofHours(1));
        // By then the replica has been evicted, and the ids must be read from the disk.
        cluster.runFor(ofSeconds(100));
        cluster.await(stream.send(payment));

        assertThat(stream.inspectOn("a").committedEnd()).isEqualTo(1);
    }

    @Test
    void aStampFromTheFutureDoesNotStopEventsFromExpiring() {
        keepFor(ofMinutes(1));
        a.skewClock(ofDays(365));
        write(10, LARGE);
        a.skewClock(Duration.ZERO);
        write(10, LARGE);
        cluster.runFor(ofSeconds(45));
        stream.appendAndAwaitAck("young");
        assertThat(stream.readAll()).hasSize(21);

        cluster.runFor(ofSeconds(20));

        assertThat(stream.readAll()).containsExactly("young");
        cluster.healAndVerify();
        cluster.verifySpaceComesBack();
    }

    @Test
    void aStampFromTheFutureAtTheEndOfAStreamDoesNotKeepDeletedEventsOnDisk() {
        a.skewClock(ofDays(365));
        stream.appendAndAwaitAck(LARGE);
        a.skewClock(Duration.ZERO);
        stream.retainAndAwait(new RetentionChange(Request.END, null, false));

        cluster.verifySpaceComesBack();
    }

    @Test
    void aStepBackDoesNotMakeARunningNodeForgetIdsEvenOfADeletedAppend() {
        Append payment = stream.prepare(Request.ANY_POSITION, LARGE);
        cluster.await(stream.send(payment));
        stream.retainAndAwait(new RetentionChange(Request.END, null, false));
        a.skewClock(ofHours(-1));
        cluster.runFor(ofSeconds(100));
        cluster.await(stream.send(payment));

        assertThat(stream.inspectOn("a").committedEnd()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void aStepThatIsUndoneBetweenTwoTicksDoesNotMakeARunningNodeForgetIds(int hours) {
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofMinutes(3));
        Append payment = stream.prepare(Request.ANY_POSITION, LARGE);
        a.skewClock(ofHours(hours));
        cluster.await(stream.send(payment));
        a.skewClock(Duration.ZERO);
        stream.retainAndAwait(new RetentionChange(Request.END, null, false));
        cluster.runFor(ofSeconds(100));
        cluster.await(stream.send(payment));

        assertThat(stream.inspectOn("a").committedEnd()).isEqualTo(2);
    }

    @Test
    void aRestartAfterAllClocksSteppedBackTogetherDoesNotForgetIds() {
        Append payment = stream.prepare(Request.ANY_POSITION, LARGE);
        cluster.await(stream.send(payment));
        stream.retainAndAwait(new RetentionChange(Request.END, null, false));
        a.kill();
        cluster.nodes().forEach(node -> node.skewClock(ofHours(-1)));
        a.start();
        cluster.runFor(ofSeconds(100));
        cluster.await(stream.send(payment));

        assertThat(stream.inspectOn("a").committedEnd()).isEqualTo(1);
    }

    @Test
    void aStampThatALeaderTookOverFromAnEarlierEventIsNotFromTheFuture() {
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofMinutes(3));
        a.skewClock(ofSeconds(58));
        stream.appendAndAwaitAck("first");
        a.skewClock(ofSeconds(29));
        Append payment = stream.prepare(Request.ANY_POSITION, LARGE);
        cluster.await(stream.send(payment));
        stream.retainAndAwait(new RetentionChange(Request.END, null, false));
        assertThat(stream.inspectOn("a").leading()).isTrue();
        cluster.runFor(ofSeconds(60));
        a.kill();
        cluster.await(stream.send(payment));
        cluster.runFor(ofSeconds(1));

        assertThat(stream.inspectOn("b").committedEnd()).isEqualTo(2);
    }

    @Test
    void stampsFromThePastDoNotTakeTheYoungEventsBeforeThem() {
        keepFor(ofMinutes(10));
        write(3, LARGE);
        cluster.runFor(ofMinutes(8));
        write(2, LARGE);
        // Only a node that boots while most clocks are slow stamps in the past.
        a.kill();
        cluster.nodes().forEach(node -> node.skewClock(ofDays(-365)));
        cluster.registry().skewClock(ofDays(-365));
        a.start();
        write(20, LARGE);
        cluster.heal();

        cluster.runFor(ofMinutes(6));

        assertThat(stream.readAll()).hasSize(22);
    }

    @Test
    void aStepForwardThatIsSoonUndoneDeletesNothing() {
        keepFor(ofMinutes(30));
        stream.appendAndAwaitAck(LARGE);
        cluster.runFor(ofSeconds(20));
        a.skewClock(ofDays(1));
        cluster.runFor(ofSeconds(140));
        a.skewClock(Duration.ZERO);

        assertThat(stream.readAll()).hasSize(1);
    }

    @Test
    void aLeaderWhoseClockIsFarBehindDoesNotLoadTheIdsOfTheWholeHistory() {
        String[] texts = {LARGE, "2", "3", "4", "5", "6", "7", "8"};
        for (int i = 0; i < 100; i++) {
            stream.appendAndAwaitAck(texts);
            cluster.runFor(ofSeconds(11));
        }
        a.kill();
        a.skewClock(ofDays(-365));
        a.start();

        stream.appendAndAwaitAck("after");
        cluster.runFor(ofSeconds(1));

        assertThat(a.stats().get("id_bytes")).as("of 800 ids").isBetween(1L, 10L * 300);
    }

    private void write(int appends, String text) {
        for (int i = 0; i < appends; i++) {
            stream.appendAndAwaitAck(text);
        }
    }

    private void keepFor(Duration age) {
        stream.retainAndAwait(
                new RetentionChange(0, new RetentionChange.Limits(age.toMillis(), Retention.UNLIMITED), false));
    }
}
