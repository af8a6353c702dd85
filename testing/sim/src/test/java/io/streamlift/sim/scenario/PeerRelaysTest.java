package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.Readiness;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replication goes round a link that stays cut. Each link is named by its two ends, in the direction that it loses. */
class PeerRelaysTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d", "e");
    private final SimStream stream = cluster.createStreamOn("a");

    @ParameterizedTest
    @ValueSource(strings = {"ab ba", "ab", "ba", "ab ac db", "ab bc ea"})
    void aLongWrittenStreamMovesToANodeThatOnlyItsOwnersPeersReach(String links) {
        Traffic.fill(stream, 2_048);
        cut(links);
        var traffic = new Traffic(cluster, stream, ofMillis(100));

        stream.moveAndAwaitSettled("b");

        traffic.finishWithNothingLost();
        assertThat(traffic.slowest()).isLessThan(ofSeconds(2));
        cluster.healAndVerify();
    }

    @Test
    void anIdleOneMovesWithinHalfAMinute() {
        cluster.cut(cluster.node("a").endpoint(), cluster.node("b").endpoint());
        stream.moveTo("b");
        cluster.runFor(ofSeconds(30));

        assertThat(stream.isSettledOn("b")).isTrue();
    }

    @Test
    void aNodeThatReachesOnlyOnePeerKeepsItsStreamsAtFactorOneUntilItIsDrained() {
        cut("ab ac ad");
        cluster.createStreamOn("a").moveTo("b", "c", "d");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(80));
        assertThat(cluster.node("a").stats()).containsEntry("peer_cut", 2L);
        assertThat(stream.isSettledOn("a")).isTrue();

        var _ = cluster.registry().administer(new AdminRequest.Drain(new UUID(1, 1), "a", 0));
        cluster.runUntil(() -> !stream.quorum().contains("a"));

        assertThat(stream.readAll()).containsExactly("first");
        cluster.healAndVerify();
    }

    @Test
    void aMemberThatItsLeaderCannotReachIsKeptUpToDateThoughARelayDies() {
        stream.moveAndAwaitSettled("a", "b", "c");
        cut("ab ba");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(70));
        assertThat(stream.inspectOn("b").end()).isEqualTo(1);
        assertThat(cluster.registry().status().nodes().subList(0, 2))
                .map(ClusterStatus.NodeStatus::readiness)
                .containsOnly(Readiness.UNREACHABLE);

        List.of("c", "d").forEach(name -> cluster.node(name).crash());

        stream.appendAndAwaitAck("second");
        cluster.healAndVerify();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aStreamThatServesThroughARelayIsDegradedAndDoesNotWait(int factor) {
        stream.moveAndAwaitSettled(List.of("a", "b", "c").subList(0, factor).toArray(String[]::new));
        cut("ab ba");
        var _ = stream.append("first");
        cluster.runFor(ofSeconds(70));
        cluster.node("c").crash();
        cluster.runFor(ofSeconds(10));
        stream.appendAndAwaitAck("through a relay");

        assertThat(cluster.registry().status().waiting()).isZero();
        assertThat(cluster.registry().status().degraded()).isOne();

        List.of("d", "e").forEach(name -> cluster.node(name).crash());
        cluster.runFor(ofSeconds(10));
        assertThat(cluster.registry().status().waiting()).isOne();
    }

    private void cut(String links) {
        for (String link : links.split(" ", -1)) {
            cluster.node(link.substring(0, 1))
                    .endpoint()
                    .to(cluster.node(link.substring(1)).endpoint())
                    .cut(Wire.Cut.DROPS);
        }
    }
}
