package io.streamlift.sim.cluster;

import static io.streamlift.sim.cluster.TwoClusters.retain;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a mirror notes on a standby guards its streams when that mirror is dead or late, or the source has been down. */
class StandbyNotesTest {
    private final TwoClusters clusters = new TwoClusters(1, ofHours(1));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStreamInTheMiddleOfALargeGapNeverPassesForEmpty(boolean mirrorGoesOn) {
        MirroredStream stream = new MirroredStream(clusters, "gap", clusters.world.forkDice());
        stream.append(1, 1);
        MirrorProcess mirror = follow();
        mirror.pause();
        for (int count : List.of(60_000, 60_000, 1)) {
            stream.append(count, 1);
            clusters.source.runUntil(stream::isIdle);
        }
        stream.truncate(120_001);
        clusters.source.runUntil(stream::isIdle);
        SimStream copy = clusters.standby.stream(stream.name);

        mirror.resume();
        clusters.standby.runUntil(() -> copy.record().retention().firstPosition() > 0);
        mirror.kill();
        clusters.world.runFor(ofSeconds(1));

        Response read = clusters.standby.await(
                TwoClusters.call(clusters.standby, (core, to) -> core.read(stream.name, 0, 1, false, 1, 2_000, to)));
        assertThat(TwoClusters.is(ErrorCode.REFUSED, read)).as("%s", read).isTrue();
        if (mirrorGoesOn) {
            follow();
            assertThat(promote(false)).isTrue();
            assertThat(shown(stream.name)).map(StoredEvent::position).containsExactly(120_001L);
        } else {
            assertThat(promote(false)).isFalse();
            assertThat(copy.record().recovery().isStandby()).isTrue();
            assertThat(promote(true)).isTrue();
            assertThat(shown(stream.name)).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eventsThatTheSourceHasLostOutlastARecoveryOnTheStandby(boolean mirrorHasSeenTheLoss) {
        SimStream stream = clusters.source.createStreamOn("d");
        stream.appendAndAwaitAck("first", "second", "third");
        MirrorProcess mirror = follow();
        if (!mirrorHasSeenTheLoss) {
            mirror.kill();
        }
        loseAllThree(stream);
        mirror.kill();
        SimStream copy = clusters.standby.stream(stream.name());
        SimNode holder = clusters.standby.node(copy.quorum().getFirst());
        holder.restore(holder.backUp());
        holder.crash();
        holder.retire();
        clusters.standby.heal();
        clusters.world.runFor(ofSeconds(10));
        String heir = holder.name().equals("x") ? "y" : "x";
        copy.salvageOnto(heir, requireNonNull(holder.oldDisks().getLast().copyOf(copy, 1 << 10)));
        assertThat(shown(stream.name())).hasSize(3);

        follow();

        assertThat(shown(stream.name())).hasSize(3);
        assertThat(clusters.report().count(true)).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void eventsThatTheSourceHasLostGoOnceItTruncatesThem(int before) {
        SimStream stream = clusters.source.createStreamOn("d");
        stream.appendAndAwaitAck("first", "second", "third");
        follow();
        loseAllThree(stream);

        retain(clusters.source, stream.name(), new RetentionChange(before, null, false));
        clusters.awaitCaughtUp();

        assertThat(shown(stream.name())).hasSize(3 - before).allMatch(event -> event.position() == 2);
    }

    @Test
    void anAgeLimitThatArrivesAfterTheSourceHasLiftedItTakesNoEvent() {
        SimStream stream = clusters.source.stream("late");
        stream.appendAndAwaitAck("first");
        MirrorProcess first = follow();
        List<Runnable> held = first.holdChangesOfRetention();
        limitAge(stream, 30_000);
        clusters.standby.runUntil(() -> !held.isEmpty());
        first.pause();
        limitAge(stream, 0);
        MirrorProcess spare = follow();
        clusters.world.runFor(ofSeconds(40));
        spare.kill();

        first.resume();
        held.forEach(Runnable::run);
        clusters.world.runFor(ofSeconds(5));

        assertThat(shown(stream.name())).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOutageOfTheSourceCountsTowardsNoAgeOnTheStandby(boolean mirrorIsDownToo) {
        SimStream stream = clusters.source.stream("jobs");
        stream.appendAndAwaitAck("before");
        limitAge(stream, 60_000);
        MirrorProcess mirror = follow();
        clusters.source.nodes().forEach(SimNode::crash);
        clusters.source.registry().stop();
        if (mirrorIsDownToo) {
            mirror.kill();
        }
        clusters.world.runFor(ofSeconds(90));
        clusters.source.heal();
        clusters.world.runFor(ofSeconds(5));
        stream.appendAndAwaitAck("after");
        long appendedMillis = clusters.wallMillis();
        if (mirrorIsDownToo) {
            follow();
        }

        clusters.world.runFor(ofMillis(appendedMillis + 30_000 - clusters.wallMillis()));
        assertThat(clusters.source
                        .await(TwoClusters.read(clusters.source, stream.name()))
                        .orElseThrow())
                .hasSize(2);
        assertThat(shown(stream.name())).hasSize(2);

        clusters.world.runFor(ofSeconds(50));
        assertThat(shown(stream.name())).isEmpty();
    }

    @Test
    void nothingExpiresEarlyAfterAnOutageDuringTheFirstCopy() {
        SimStream stream = clusters.source.stream("jobs");
        stream.appendAndAwaitAck("before");
        limitAge(stream, 200_000);
        for (int i = 0; i < 1_500; i++) {
            clusters.source.stream("later/" + i).appendAndAwaitAck("event");
        }
        var _ = clusters.newProcess().mirror("");
        while (clusters.standby
                .await(TwoClusters.read(clusters.standby, stream.name()))
                .orElse(List.of())
                .isEmpty()) {
            clusters.world.runFor(ofMillis(10));
        }
        assertThat(clusters.standby.stream("later/999").record().exists())
                .as("the copy has ended")
                .isFalse();
        clusters.source.nodes().forEach(SimNode::crash);
        clusters.source.registry().stop();
        clusters.world.runFor(ofSeconds(200));
        clusters.source.heal();
        clusters.world.runFor(ofMinutes(2));

        assertThat(clusters.source
                        .await(TwoClusters.read(clusters.source, stream.name()))
                        .orElseThrow())
                .hasSize(1);
        assertThat(shown(stream.name())).hasSize(1);
    }

    private void loseAllThree(SimStream stream) {
        SimNode owner = clusters.source.node("d");
        owner.crash();
        owner.retire();
        clusters.world.runFor(ofSeconds(10));
        stream.recoverOn("a", 3);
        clusters.world.runFor(ofSeconds(15));
    }

    private void limitAge(SimStream stream, long millis) {
        retain(clusters.source, stream.name(), new RetentionChange(0, new RetentionChange.Limits(millis, 0), false));
    }

    private MirrorProcess follow() {
        MirrorProcess mirror = clusters.newProcess();
        var _ = mirror.mirror("");
        clusters.awaitCaughtUp();
        return mirror;
    }

    private boolean promote(boolean acceptsIncomplete) {
        return clusters.standby.await(clusters.newProcess().promote(acceptsIncomplete));
    }

    private List<StoredEvent> shown(StreamName stream) {
        return clusters.standby
                .await(TwoClusters.read(clusters.standby, stream))
                .orElseThrow();
    }
}
