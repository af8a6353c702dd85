package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Node a is the preferred leader of a busy stream, and returns after it has missed much. It is fit long before it has caught up, since
 * the others have slow disks. Node b has taken the stream over, and is demoted, so clients ask a first.
 */
class LaggingCandidateTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d", "e", "f", "g");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");
    private final SimStream stream = cluster.createStreamOn("a");

    LaggingCandidateTest() {
        stream.moveAndAwaitSettled("a", "b", "c");
        // So that each member has peers to compare itself with.
        for (String member : List.of("b", "c")) {
            cluster.createStreamOn(member).moveAndAwaitSettled(member, "d", "e", "f", "g");
        }
        a.killProcess();
        Traffic.fill(stream, 24_000);
        b.stutter(ofMillis(20), 0.25);
        c.stutter(ofMillis(20), 0.25);
        cluster.runUntil(() -> count(b, "demoted") == 1 && count(c, "demoted") == 1);
        b.disk().slowTo(ofMillis(40), ofMillis(50));
        c.disk().slowTo(ofMillis(40), ofMillis(50));
    }

    @Test
    void itTakesTheStreamFromADemotedLeaderOnlyOnceItHasCaughtUp() {
        // Its answers to a pre-vote queue behind the history that it sends.
        b.endpoint().to(a.endpoint()).lagBy(ofMillis(20));
        Traffic traffic = new Traffic(cluster, stream, ofMillis(5));

        a.start();
        cluster.runFor(ofSeconds(6));
        assertThat(count(a, "elections_yielded_total")).isZero();
        assertThat(stream.inspectOn("a").leading()).as("it is still behind").isFalse();
        cluster.runUntil(() -> stream.inspectOn("a").leading());
        cluster.runFor(ofSeconds(1));

        assertThat(count(a, "elections_yielded_total")).isZero();
        assertThat(traffic.slowest()).isLessThan(ofSeconds(1));
        traffic.finishWithNothingLost();
    }

    private static long count(SimNode node, String name) {
        return node.stats().getOrDefault(name, 0L);
    }
}
