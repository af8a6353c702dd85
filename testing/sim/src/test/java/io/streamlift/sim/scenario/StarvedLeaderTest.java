package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Fitness;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/**
 * A stream takes 4,000 appends a second from a client that refuses what its node cannot take. Node a leads it, and loses most of its
 * time to its host, though never so much at once that it would count as slow.
 */
class StarvedLeaderTest {
    private static final Duration TIME_TO_RELIEVE = ofSeconds(8);
    private static final int SLOWDOWN = 16;

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d", "e", "f", "g");
    private final SimNode a = cluster.node("a");
    private final List<SimNode> followers = List.of(cluster.node("b"), cluster.node("c"));
    private final SimStream stream = cluster.createStreamOn("a");
    private long stored;
    private long failed;
    private long slowestNanos;

    StarvedLeaderTest() {
        stream.moveAndAwaitSettled("a", "b", "c");
        // So that each member has peers to compare itself with.
        for (String member : List.of("a", "b", "c")) {
            cluster.createStreamOn(member).moveAndAwaitSettled(member, "d", "e", "f", "g");
        }
    }

    @Test
    void itIsRelievedThoughItsPeersAreTooLateForItToStandOut() {
        disturbAll();

        starveAndRequireRelief();
    }

    @Test
    void andThoughNoMemberIsFit() {
        disturbAll();
        // Calls that wait for a late registry make them busy.
        cluster.registry().lagBy(ofSeconds(2));
        AtomicLong created = new AtomicLong();
        cluster.world().every(ofMillis(20), () -> {
            for (SimNode node : followers) {
                SimStream fresh = cluster.stream("new/" + created.incrementAndGet());
                var _ = node.door().append(fresh, fresh.prepare(Request.ANY_POSITION, "first"), true);
            }
        });

        starveAndRequireRelief();

        assertThat(followers).allMatch(node -> count(node, "fitness") == Fitness.BUSY.ordinal());
    }

    @Test
    void andThoughBothMembersAreDemoted() {
        followers.forEach(node -> node.stutter(ofMillis(20), 0.25));
        cluster.runFor(ofSeconds(35));
        assertThat(followers).allMatch(node -> count(node, "demoted") == 1);

        starveAndRequireRelief();
    }

    @Test
    void andInTheMiddleOfALongMove() {
        Traffic.fill(stream, 2_000);
        disturbAll();
        long wave = stream.moveTo("b", "c", "d");
        var _ = cluster.registry().administer(new AdminRequest.SetWaveCap(wave, 20_000));
        cluster.runUntil(stream::isMoving);
        cluster.node("d").disk().slowTo(ofMillis(50));

        starveAndRequireRelief();
    }

    @Test
    void theAppendsThatHaveQueuedUpForItFollowTheStream() {
        disturbAll();
        write();

        starve(2 * SLOWDOWN);
        cluster.runUntil(() -> followers.stream()
                .anyMatch(node -> stream.inspectOn(node.name()).leading()));
        cluster.runFor(ofSeconds(2));

        requireAllServedPromptlyFor(ofSeconds(5));
    }

    @Test
    void aStreamThatIsTooMuchForAnyMemberIsSeldomPassedOn() {
        cluster.runFor(ofSeconds(35));
        write();

        long before = elections();
        cluster.nodes().forEach(node -> node.process().slowDown(3 * SLOWDOWN));
        cluster.runFor(ofSeconds(25));

        assertThat(failed).isPositive();
        assertThat(elections() - before).as("twice a minute for each").isLessThanOrEqualTo(6);
    }

    private long elections() {
        return cluster.counters().getOrDefault("elections_won_total", 0L);
    }

    private void disturbAll() {
        cluster.nodes().forEach(node -> node.stutter(ofMillis(20), 0.25));
        cluster.runFor(ofSeconds(35));
    }

    private void starveAndRequireRelief() {
        write();
        assertThat(stream.inspectOn("a").leading()).isTrue();

        starve(SLOWDOWN);
        cluster.runFor(TIME_TO_RELIEVE);

        requireAllServedPromptlyFor(ofSeconds(5));
        assertThat(stream.inspectOn("a").leading()).isFalse();
    }

    private void write() {
        SimClient client = cluster.addPatientClient();
        client.beImpatient();
        String text = "x".repeat(300);
        cluster.world().every(ofMillis(5), () -> {
            long beganNanos = cluster.world().nowNanos();
            for (int i = 0; i < 20; i++) {
                client.append(stream, stream.prepare(Request.ANY_POSITION, text), outcome -> {
                    stored += outcome == SimClient.Outcome.STORED ? 1 : 0;
                    failed += outcome == SimClient.Outcome.STORED ? 0 : 1;
                    slowestNanos = Math.max(slowestNanos, cluster.world().nowNanos() - beganNanos);
                });
            }
        });
        cluster.runFor(ofSeconds(2));
    }

    private void starve(int slowdown) {
        a.stutter(ofMillis(60), 0.6);
        a.process().slowDown(slowdown);
    }

    private void requireAllServedPromptlyFor(Duration time) {
        stored = 0;
        failed = 0;
        slowestNanos = 0;
        cluster.runFor(time);
        assertThat(failed).isZero();
        assertThat(stored).isGreaterThan(3_800 * time.toSeconds());
        assertThat(Duration.ofNanos(slowestNanos)).isLessThan(ofMillis(500));
    }

    private static long count(SimNode node, String name) {
        return node.stats().getOrDefault(name, 0L);
    }
}
