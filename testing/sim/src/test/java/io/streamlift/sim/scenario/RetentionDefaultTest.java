package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault;
import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault.Action;
import io.streamlift.protocol.registry.RetentionDefault;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams that are created with the limits of their prefix, which no leader has ever set. */
class RetentionDefaultTest {
    private static final Retention LIMITS = new Retention(0, 600_000, 2, false);

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theyHideAndFreeEventsThoughNodesCrashAndTheStreamMoves(long seed) {
        var cluster = SimulatedCluster.of(seed, "a", "b", "c", "d");
        cluster.registry().administer(new AdminRequest.SetDefaultFactor(seed % 2 == 0 ? 1 : 3));
        SimStream stream = streamWithDefault(cluster);
        SplittableRandom random = new SplittableRandom(seed);
        SimNode victim = cluster.nodes().get(random.nextInt(4));
        cluster.world().after(Duration.ofNanos(random.nextLong(20_000_000)), () -> {
            victim.crash();
            cluster.world().after(Duration.ofSeconds(2), victim::start);
        });

        stream.appendAndAwaitAck("one", "two", "three");
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(stream.readAll()).containsExactly("two", "three");
        if (seed % 4 < 2) {
            stream.moveAndAwaitSettled("b", "c", "d");
        }
        cluster.runFor(Duration.ofMinutes(11));

        assertThat(stream.readAll()).isEmpty();
        cluster.healAndVerify();
        cluster.verifySpaceComesBack();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, Request.END})
    void aDeletionThatCreatesTheStreamDoesNotLiftThem(long before) {
        SimStream stream = streamWithDefault(SimulatedCluster.of(1, "a", "b", "c"));

        stream.retainAndAwait(new RetentionChange(before, null, false));

        assertThat(stream.record().retention()).isEqualTo(LIMITS);
    }

    @Test
    void aDeletionThatMeetsAConflictCreatesNothing() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = streamWithDefault(cluster);

        assertThat(cluster.await(stream.retain(5, new RetentionChange(Request.END, null, false))))
                .isInstanceOf(Response.WrongPosition.class);

        assertThat(stream.record().exists()).isFalse();
    }

    @Test
    void aStreamsOwnLimitsReplaceThem() {
        SimStream stream = streamWithDefault(SimulatedCluster.of(1, "a", "b", "c"));

        stream.retainAndAwait(
                new RetentionChange(0, new RetentionChange.Limits(Retention.UNLIMITED, Retention.UNLIMITED), false));
        stream.appendAndAwaitAck("one", "two", "three");

        assertThat(stream.readAll()).hasSize(3);
    }

    private static SimStream streamWithDefault(SimulatedCluster cluster) {
        var wanted = new RetentionDefault("chat/", LIMITS.maxAgeMillis(), LIMITS.maxCount(), 0);
        cluster.registry().administer(new SetRetentionDefault(wanted, Action.SET, SetRetentionDefault.ANY_VERSION));
        SimStream stream = cluster.stream("chat/1");
        stream.history().keeping().restoredWith(LIMITS);
        return stream;
    }
}
