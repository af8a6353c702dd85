package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The three ways in which growing streams live is known to go wrong in production. */
class FailuresAtScaleTest {
    private static final long SEED = 3;

    @Test
    void aWaveDoesNotFloodTheNodeThatItDrawsFrom() {
        int streams = 12_000;
        var cluster = SimulatedCluster.of(SEED, "a");
        var chat = cluster.createStreamOn("a");
        for (int batch = 0; batch < streams; batch += 500) {
            IntStream.range(batch, batch + 500)
                    .mapToObj(number -> cluster.stream("idle/" + number).append("hello"))
                    .toList()
                    .forEach(cluster::await);
        }
        cluster.addNode("b", Hardware.ordinary("zone", 1));
        cluster.addNode("c", Hardware.ordinary("zone", 1));
        cluster.startAll();
        var traffic = new Traffic(cluster, chat, ofMillis(10));

        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        long mostInMidMove = 0;
        for (int look = 0; look < 6_000 && !cluster.wave(wave).hasEnded(); look++) {
            cluster.runFor(ofMillis(10));
            mostInMidMove = Math.max(mostInMidMove, cluster.registry().status().syncing());
        }

        assertThat(cluster.wave(wave).upgraded()).isEqualTo(streams + 1);
        assertThat(mostInMidMove).isBetween(1L, streams / 2L);
        traffic.finishWithNothingLost();
        assertThat(traffic.slowest()).isLessThan(ofSeconds(2));
    }

    @Test
    void aHotStreamIsPromotedWhileItsSlowestSyncNodeIsAlwaysBehind() {
        var cluster = SimulatedCluster.of(SEED, "a", "b", "c");
        var stream = cluster.createStreamOn("a");
        Traffic.fill(stream, 200);
        cluster.node("c").disk().slowTo(ofMillis(10));
        var traffic = new Traffic(cluster, stream, Duration.ofNanos(250_000));
        var move = new Move(cluster, stream, "a", "b", "c");

        // The worst moment: the registry has only just promoted, and nobody knows it yet.
        move.runTo(Move.Step.SETTLE);
        assertThat(traffic.slowest()).isLessThan(ofSeconds(2));
        cluster.node("a").wipeDisk();
        cluster.runFor(ofMillis(50));

        traffic.finishWithNothingLost();
        cluster.healAndVerify();
    }

    @Test
    void aMemberThatIsFarBehindLeavesTheLeadToOneThatIsNot() {
        var cluster = SimulatedCluster.of(SEED, "a", "b", "c");
        var stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        var behind = cluster.machineOf(stream.record().quorum().get(1));
        cluster.runFor(ofSeconds(1));
        cluster.isolate(behind.name());
        Traffic.fill(stream, 3_000);
        cluster.runFor(ofSeconds(1));

        cluster.node("a").kill();
        cluster.network().heal();
        // The client could as well ask the other member first, and then there would be nothing to yield.
        cluster.runFor(ofSeconds(1));
        behind.door().readLast(stream, true);
        cluster.runFor(ofMillis(200));
        var append = stream.append("after the failover");
        cluster.runFor(ofMillis(800));

        assertThat(append).as("a second after the first request").isCompletedWithValue(SimClient.Outcome.STORED);
        assertThat(stream.inspectOn(stream.quorum().get(2)).leading()).isTrue();

        assertThat(behind.stats().get("elections_yielded_total")).isPositive();
        cluster.healAndVerify();
    }

    @Test
    void aMemberThatIsBehindByFewButLargeEventsLeavesTheLeadToo() {
        var cluster = SimulatedCluster.of(SEED, "a", "b", "c");
        var stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        var behind = cluster.machineOf(stream.record().quorum().get(1));
        cluster.runFor(ofSeconds(1));
        cluster.isolate(behind.name());
        for (int i = 0; i < 40; i++) {
            stream.appendAndAwaitAck("x".repeat(500_000));
        }
        cluster.runFor(ofSeconds(1));

        cluster.node("a").kill();
        cluster.network().heal();
        cluster.runFor(ofSeconds(1));
        behind.door().readLast(stream, true);
        cluster.runFor(ofSeconds(1));

        assertThat(behind.stats().get("elections_yielded_total")).isPositive();
        stream.appendAndAwaitAck("after the failover");
        cluster.healAndVerify();
    }

    @Test
    void aStaleOwnerAnswersNothingAgainstTheNewQuorum() {
        var cluster = SimulatedCluster.of(SEED, "a", "b", "c", "d");
        var stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("old");
        var owner = cluster.node("a");
        var staleClient = cluster.addClient();
        new Move(cluster, stream, "b", "c", "d").runTo(Move.Step.SETTLE);

        // The owner never hears of its promotion, and one client can reach nobody else.
        cluster.isolate("a");
        cluster.cut(owner.endpoint(), cluster.registry().endpoint());
        cluster.cut(owner.endpoint(), cluster.client().endpoint());
        List.of("b", "c", "d")
                .forEach(name ->
                        cluster.cut(staleClient.endpoint(), cluster.node(name).endpoint()));
        stream.appendAndAwaitAck("new");
        var write = new CompletableFuture<SimClient.Outcome>();
        var read = new CompletableFuture<Optional<List<StoredEvent>>>();
        staleClient.append(stream, stream.prepare(1, "rival"), write::complete);
        staleClient.read(stream, 0, 10, false, read::complete);

        assertThat(cluster.await(write)).isIn(SimClient.Outcome.REFUSED, SimClient.Outcome.UNKNOWN);
        assertThat(cluster.await(read)).isEmpty();
        cluster.healAndVerify();
        assertThat(stream.readAll()).startsWith("old", "new").doesNotContain("rival");
    }
}
