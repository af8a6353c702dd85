package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault;
import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault.Action;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RetentionDefault;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One change of retention for all the streams that exist under a prefix. */
class RetentionRolloutTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyStreamGetsTheLimitsThroughACrashAndAWaveAndLiftingThemBringsNothingBack(long seed) {
        var cluster = SimulatedCluster.of(seed, "a", "b", "c", "d");
        List<SimStream> streams = streamsOfThreeEvents(cluster, seed % 2 == 0 ? 1 : 3);
        SimStream busy = cluster.stream("chat/busy");
        busy.appendAndAwaitAck("first");
        SplittableRandom random = new SplittableRandom(seed);
        crashDuringChange(cluster, cluster.nodes().get(random.nextInt(4)), random);
        if (seed % 4 < 2) {
            cluster.startWave(WaveSpec.of(Selection.ofPrefix("chat/"), 3).withOnto(List.of("b", "c", "d")));
        }

        setForAll(cluster, 2);
        for (int count = 0; !isDone(cluster); count++) {
            assertThat(count).isLessThan(1_000);
            busy.appendAndAwaitAck("more " + count);
            cluster.runFor(Duration.ofMillis(30));
        }
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(streams).allSatisfy(stream -> assertThat(stream.readAll()).containsExactly("two", "three"));

        setForAll(cluster, Retention.UNLIMITED);
        awaitEnd(cluster);
        for (SimStream stream : streams) {
            stream.appendAndAwaitAck("four");
            assertThat(stream.readAll()).containsExactly("two", "three", "four");
        }
        cluster.healAndVerify();
        cluster.verifySpaceComesBack();
    }

    @Test
    void itEndsWhileOneNodeOfThreeStaysDown() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        List<SimStream> streams = streamsOfThreeEvents(cluster, 3);
        cluster.node("a").crash();

        setForAll(cluster, 2);
        awaitEnd(cluster);

        assertThat(streams).allSatisfy(stream -> assertThat(stream.readAll()).containsExactly("two", "three"));
    }

    @Test
    void itWaitsForAStreamWhoseOnlyNodeIsDownAndUndoesNoLaterChange() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        List<SimStream> streams = streamsOfThreeEvents(cluster, 1);
        SimStream exempt = streams.stream()
                .filter(stream -> stream.isSettledOn("b"))
                .findFirst()
                .orElseThrow();
        cluster.node("a").crash();

        setForAll(cluster, 2);
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(isDone(cluster)).isFalse();
        assertThat(streams)
                .allMatch(stream -> stream.record().retention().maxCount()
                        == (stream.quorum().contains("a") ? 0 : 2));
        exempt.retainAndAwait(limit(50));
        cluster.node("a").start();
        awaitEnd(cluster);

        assertThat(streams)
                .allMatch(stream -> stream.record().retention().maxCount() == (stream.equals(exempt) ? 50 : 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void itIsNotDoneWhileTheSuccessorOfAKilledLeaderShowsWhatItDeleted(long seed) {
        var cluster = SimulatedCluster.of(seed, "a", "b", "c");
        SimStream stream = cluster.stream("chat/1");
        stream.appendAndAwaitAck("one", "two", "three");
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(Duration.ofSeconds(5));
        SimNode leader = cluster.node(stream.quorum().getFirst());

        setForAll(cluster, 1);
        cluster.runUntil(() -> stream.record().retention().maxCount() == 1);
        leader.crash();
        cluster.runUntil(() -> isDone(cluster));
        cluster.registry().stop();

        assertThat(stream.readAll()).containsExactly("three");
    }

    @Test
    void itEndsOnASlowNode() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        cluster.keepCachesFull();
        streamsOfThreeEvents(cluster, 1);
        SimStream busy = cluster.createStreamOn("a");
        // So that its streams must be loaded.
        cluster.runFor(Duration.ofMinutes(5));
        cluster.node("a").disk().slowTo(Duration.ofMillis(370), Duration.ofMillis(380));

        for (int round = 0; round < 200; round++) {
            busy.appendAndAwaitAck("keeps the disk busy");
            if (round == 50) {
                setForAll(cluster, 2);
            }
        }

        assertThat(isDone(cluster)).isTrue();
    }

    @Test
    void aStreamOnADeadNodeHoldsUpNoneWhoseFirstNodeIsCutOffFromItsPeers() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
        SimStream stranded = cluster.stream("chat/1");
        SimStream other = cluster.stream("chat/2");
        stranded.appendAndAwaitAck("one");
        other.appendAndAwaitAck("one");
        stranded.moveAndAwaitSettled("d");
        other.moveAndAwaitSettled("a", "b", "c");
        cluster.node("d").crash();
        String first = other.quorum().getFirst();
        cluster.nodes().stream()
                .filter(node -> !node.name().equals(first))
                .forEach(
                        node -> cluster.cut(node.endpoint(), cluster.node(first).endpoint()));
        other.appendAndAwaitAck("two");

        setForAll(cluster, 1);
        cluster.runFor(Duration.ofSeconds(40));

        assertThat(other.readAll()).containsExactly("two");
    }

    /** A wave gives the streams new epochs meanwhile, in which they stand as wanted though the change was not made. */
    @ParameterizedTest
    @MethodSource("seeds")
    void settingTheLimitsThatAStreamHasSavesItButATruncationDoesNot(long seed) {
        var cluster = SimulatedCluster.of(seed, "a", "b", "c", "d");
        List<SimStream> streams = streamsOfThreeEvents(cluster, seed % 2 == 0 ? 1 : 3);
        SimStream truncated = streams.getFirst();
        List<SimStream> saved = streams.subList(1, streams.size());
        if (seed % 4 < 2) {
            cluster.startWave(WaveSpec.of(Selection.ofPrefix("chat/"), 3).withOnto(List.of("b", "c", "d")));
            cluster.runUntil(() -> streams.stream().anyMatch(SimStream::isMoving));
        }

        setForAll(cluster, 1);
        var answers = saved.stream()
                .map(stream -> stream.retain(Request.ANY_POSITION, limit(Retention.UNLIMITED)))
                .toList();
        truncated.retainAndAwait(new RetentionChange(1, null, false));
        answers.forEach(answer -> assertThat(cluster.await(answer)).isInstanceOf(Response.Retained.class));
        awaitEnd(cluster);

        assertThat(saved).allMatch(stream -> stream.record().retention().maxCount() == Retention.UNLIMITED);
        assertThat(truncated.readAll()).containsExactly("three");
    }

    private static List<SimStream> streamsOfThreeEvents(SimulatedCluster cluster, int factor) {
        cluster.registry().administer(new AdminRequest.SetDefaultFactor(factor));
        List<SimStream> streams = IntStream.range(0, 20)
                .mapToObj(index -> cluster.stream("chat/" + index))
                .toList();
        streams.forEach(stream -> stream.appendAndAwaitAck("one", "two", "three"));
        return streams;
    }

    private static void crashDuringChange(SimulatedCluster cluster, SimNode victim, SplittableRandom random) {
        AtomicInteger left = new AtomicInteger(1 + random.nextInt(15));
        cluster.registry().onAsked(change -> {
            if (change instanceof RecordChange.ApplyDefault && left.decrementAndGet() == 0) {
                cluster.world().after(Duration.ofNanos(random.nextLong(5_000_000)), () -> {
                    victim.crash();
                    cluster.world().after(Duration.ofSeconds(2), victim::start);
                });
            }
        });
    }

    /** To the check of P8, a rollout is a call to each stream that never ends. */
    private static void setForAll(SimulatedCluster cluster, long maxCount) {
        cluster.streams().forEach(stream -> stream.history().keeping().called(limit(maxCount), Request.ANY_POSITION));
        var wanted = new RetentionDefault("chat/", Retention.UNLIMITED, maxCount, 0);
        cluster.registry()
                .administer(new SetRetentionDefault(wanted, Action.SET_FOR_ALL, SetRetentionDefault.ANY_VERSION));
    }

    private static RetentionChange limit(long maxCount) {
        return new RetentionChange(0, new RetentionChange.Limits(Retention.UNLIMITED, maxCount), false);
    }

    private static void awaitEnd(SimulatedCluster cluster) {
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(isDone(cluster)).isTrue();
    }

    private static boolean isDone(SimulatedCluster cluster) {
        var all = (RegistryReply.RetentionDefaults)
                cluster.registry().administer(new AdminRequest.ListRetentionDefaults());
        return all.rollouts().getFirst().done();
    }
}
