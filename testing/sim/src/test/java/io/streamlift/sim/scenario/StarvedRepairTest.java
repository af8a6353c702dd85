package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes keep no more moves open than they finish. */
class StarvedRepairTest {
    private static final int STREAMS = 2_000;

    private final SimulatedCluster cluster = SimulatedCluster.of(5, "a", "b", "c", "d");

    @Test
    void aRepairOnStarvedNodesOpensFewMovesAndGoesOnEndingThem() {
        var _ = cluster.registry().administer(new AdminRequest.SetDefaultFactor(3));
        cluster.runFor(ofSeconds(2));
        List<SimStream> streams = IntStream.range(0, STREAMS)
                .mapToObj(number -> cluster.stream("s/" + number))
                .toList();
        streams.stream().map(stream -> stream.append("first")).toList().forEach(cluster::await);
        cluster.node("d").crash();
        List.of("a", "b", "c").forEach(name -> cluster.node(name).disk().slowTo(ofMillis(700)));
        cluster.runFor(ofSeconds(10));
        cluster.node("d").retire();

        long promoted = 0;
        for (int look = 0; look < 4; look++) {
            for (int second = 0; second < 10; second++) {
                cluster.runFor(ofSeconds(1));
                assertThat(cluster.registry().status().syncing()).isLessThan(300);
            }
            long soFar = cluster.counters().getOrDefault("moves_promoted_total", 0L);
            assertThat(soFar).isGreaterThan(promoted);
            promoted = soFar;
        }

        List.of("a", "b", "c").forEach(name -> cluster.node(name).disk().recover());
        cluster.runFor(ofSeconds(15));
        assertThat(streams).noneMatch(stream -> stream.quorum().contains("d"));
    }
}
