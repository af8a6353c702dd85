package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The first append of each stream whose leader is lost, while all the tails of those streams move too. */
class FailoverLatencyTest {
    private static final int STREAMS = 6_000;
    private static final int APPENDS_PER_MILLI = 2;

    private final SimulatedCluster cluster = SimulatedCluster.of(13, "a", "b", "c");
    private final SimNode leader = cluster.node("c");

    @Test
    void takesAQuarterOfASecondAfterAKill() {
        assertThat(p99MillisAfter(leader::killProcess)).isLessThanOrEqualTo(250);
    }

    @Test
    void takesASecondAfterAPause() {
        assertThat(p99MillisAfter(leader::pause)).isLessThanOrEqualTo(1_000);
    }

    @Test
    void takesASecondAfterACut() {
        assertThat(p99MillisAfter(() -> cluster.isolate("c"))).isLessThanOrEqualTo(1_000);
    }

    @Test
    void aPauseIsNoticedAsSoonIfTheSlotsWereDealtWhileAMemberWasDown() {
        SimNode absent = cluster.node("a");
        absent.killProcess();
        cluster.registry().administer(new AdminRequest.SetGracePeriod(2_000));
        cluster.runFor(ofSeconds(30));
        cluster.registry().administer(new AdminRequest.Rebalance(new UUID(1, 1), 0));
        absent.start();
        cluster.runFor(ofSeconds(10));
        cluster.registry().administer(new AdminRequest.SetDefaultFactor(3));
        SimStream stream = cluster.createStreamOn("c");
        stream.appendAndAwaitAck("first");
        assertThat(cluster.registry().view().slotOf(stream.name()).size()).isEqualTo(2);
        assertThat(stream.quorum()).hasSize(3);

        leader.pause();

        assertThat(cluster.world().runUntil(stream.append("next")::isDone, ofMillis(550)))
                .isTrue();
    }

    private long p99MillisAfter(Runnable fault) {
        List<SimStream> led = createTailedStreamsOnLeader();
        fault.run();
        List<CompletableFuture<Long>> waits = new ArrayList<>();
        for (SimStream stream : led) {
            long began = cluster.world().nowNanos();
            waits.add(stream.append("next")
                    .thenApply(outcome -> outcome == SimClient.Outcome.STORED
                            ? cluster.world().nowNanos() - began
                            : Long.MAX_VALUE));
            if (waits.size() % APPENDS_PER_MILLI == 0) {
                cluster.runFor(ofMillis(1));
            }
        }
        List<Long> nanos = waits.stream().map(cluster::await).sorted().toList();
        assertThat(nanos).as("an append that failed").doesNotContain(Long.MAX_VALUE);
        return nanos.get(nanos.size() * 99 / 100) / 1_000_000;
    }

    private List<SimStream> createTailedStreamsOnLeader() {
        cluster.runFor(ofSeconds(2));
        cluster.registry().administer(new AdminRequest.SetDefaultFactor(3));
        List<SimStream> streams = IntStream.range(0, STREAMS)
                .mapToObj(number -> cluster.stream("s/" + number))
                .toList();
        streams.stream().map(stream -> stream.append("first")).toList().forEach(cluster::await);
        List<SimStream> led = streams.stream()
                .filter(stream -> stream.record().quorum().get(0) == leader.id())
                .toList();
        led.forEach(stream -> stream.subscribe(0));
        cluster.runFor(ofSeconds(5));
        return led;
    }
}
