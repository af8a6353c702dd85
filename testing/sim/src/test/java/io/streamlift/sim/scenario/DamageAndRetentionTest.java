package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** Events that are both damaged and gone: damage hides their ages, and a peer may have nothing to mend them with. */
class DamageAndRetentionTest {
    private static final long SEED = 8;
    private static final RetentionChange KEEP_ALL = maxAge(Retention.UNLIMITED);

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void aFollowerMendsAChunkThatBeginsWithADeletedEvent() {
        stream.moveAndAwaitSettled("a", "b");
        // Small appends share a chunk.
        for (int i = 0; i < 10; i++) {
            stream.appendAndAwaitAck("x".repeat(150));
        }
        cluster.runFor(ofMinutes(4));
        stream.retainAndAwait(new RetentionChange(1, null, false));
        cluster.runFor(ofMinutes(4));

        rot("b");
        assertThat(cluster.node("b").canRead(stream, 1)).isFalse();
        cluster.runFor(ofMinutes(20));

        assertThat(cluster.node("b").canRead(stream, 1)).isTrue();
    }

    @Test
    void damageToExpiredEventsThatThePeerHasFreedDoesNotBlockReads() {
        stream.moveAndAwaitSettled("a", "b");
        String leader = stream.quorum().getFirst();
        stream.appendAndAwaitAck("x".repeat(20_000));
        stream.retainAndAwait(maxAge(ofMinutes(10).toMillis()));
        cluster.runFor(ofMinutes(4));
        // The other copy expires and is freed before the two can speak again.
        cluster.cut(cluster.node("a").endpoint(), cluster.node("b").endpoint());
        rot(leader);
        cluster.runFor(ofMinutes(8));
        cluster.network().heal();
        cluster.runFor(ofSeconds(5));

        stream.appendAndAwaitAck("fresh");

        assertThat(stream.readAll()).containsExactly("fresh");
        cluster.healAndVerify();
    }

    @Test
    void damageBeforeAnExpiredEventHidesNothing() {
        writeAndDamage();
        stream.appendAndAwaitAck("expired");
        stream.retainAndAwait(maxAge(ofSeconds(40).toMillis()));
        cluster.runFor(ofSeconds(90));
        stream.appendAndAwaitAck("fresh");

        assertThat(stream.readAll()).containsExactly("fresh");
        assertThat(stream.retainAndAwait(KEEP_ALL).firstPosition()).isEqualTo(2);
    }

    @Test
    void anAgeIsNotLiftedWhileDamageHidesWhatItTook() {
        writeAndDamage();
        stream.retainAndAwait(maxAge(ofSeconds(40).toMillis()));
        cluster.runFor(ofSeconds(90));
        stream.appendAndAwaitAck("fresh");

        assertThat(cluster.await(stream.retain(Request.ANY_POSITION, KEEP_ALL))).isInstanceOf(Response.Failure.class);

        stream.retainAndAwait(new RetentionChange(1, null, false));
        assertThat(stream.retainAndAwait(KEEP_ALL).firstPosition()).isEqualTo(1);
    }

    @Test
    void aBusyOnlyCopyCanGrowOnceItsDamageIsTruncated() {
        writeAndDamage();
        stream.retainAndAwait(new RetentionChange(1, null, false));
        Traffic traffic = new Traffic(cluster, stream, ofSeconds(1));
        cluster.runFor(ofMinutes(4));

        stream.moveAndAwaitSettled("a", "b");

        traffic.finishWithNothingLost();
    }

    /** This holds the simulator's own subscriber to P7. */
    @Test
    void aTailThatWasToldOfDamageGetsTheRestOnceThatHasGone() {
        writeAndDamage();
        SimTail tail = stream.subscribe(0);
        cluster.runFor(ofSeconds(30));
        assertThat(tail.nextPosition()).isZero();
        stream.retainAndAwait(new RetentionChange(1, null, false));
        cluster.runFor(ofMinutes(2));
        stream.moveAndAwaitSettled("a", "b");

        cluster.healAndVerify();

        assertThat(tail.nextPosition()).isEqualTo(2);
    }

    private void writeAndDamage() {
        stream.appendAndAwaitAck("x".repeat(20_000));
        cluster.runFor(ofMinutes(4));
        rot("a");
    }

    private void rot(String node) {
        for (int flips = 0; flips < 5; flips++) {
            cluster.node(node).rotHistory();
        }
    }

    private static RetentionChange maxAge(long millis) {
        return new RetentionChange(0, new RetentionChange.Limits(millis, Retention.UNLIMITED), false);
    }
}
