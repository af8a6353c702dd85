package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.recovery.RecoveryPlan;
import io.streamlift.sim.cluster.CopyHolder;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A stream is lost, and two running nodes hold all of it. The one that a recovery has chosen loses its disk before the
 * registry is asked, and the registry knows that it is down. The other copy must still be there. In the controls the chosen
 * node only loses power, and comes back.
 */
class RecoveryOntoDeadTest {
    private static final int EVENTS = 10;

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, false", "1, true", "2, true", "3, true", "4, true"})
    void aRecoveryOntoADeadNodeDoesNotDeleteTheLastCopy(long seed, boolean diskLost) {
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b", "c", "d", "e");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c", "d", "e");
        for (int i = 0; i < EVENTS; i++) {
            stream.appendAndAwaitAck("event " + i);
        }
        cluster.runFor(ofSeconds(5));
        List<String> quorum = stream.quorum();
        quorum.subList(0, 3).forEach(node -> cluster.node(node).wipeDisk());
        quorum.subList(0, 3).forEach(node -> cluster.node(node).retire());
        cluster.runFor(ofSeconds(10));
        RecoveryPlan<CopyHolder> plan = stream.planRecovery(List.of());
        SimNode chosen = (SimNode) requireNonNull(plan.best()).holder();
        String other = quorum.get(chosen.name().equals(quorum.get(3)) ? 4 : 3);

        if (diskLost) {
            chosen.wipeDisk();
        } else {
            chosen.crash();
        }
        cluster.runFor(ofSeconds(10));
        cluster.registry().administer(plan.request(stream.name(), chosen.name()));
        cluster.runFor(ofSeconds(20));
        if (!diskLost) {
            chosen.start();
            cluster.runFor(ofSeconds(10));
        }

        if (diskLost || stream.tryReadAll().map(List::size).orElse(0) != EVENTS) {
            assertThat(stream.inspectOn(other).end())
                    .as("the events on the last survivor")
                    .isEqualTo(EVENTS);
        }
    }
}
