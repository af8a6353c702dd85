package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The operator's tools give up a disk that may be needed, without asking. */
@ExtendWith(ExpectedToFail.class)
class RetirementIssues {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("b");

    @Test
    void aNodeThatServedOnWithoutTheRegistryIsNotRetiredUnforcedOnceItHasDiedWithItsPeer() {
        stream.moveAndAwaitSettled("b", "c", "a");
        cluster.cut(cluster.node("c").endpoint(), cluster.registry().endpoint());
        cluster.runFor(ofSeconds(7));
        cluster.isolate("a");
        stream.appendAndAwaitAck("only on b and c");
        cluster.node("b").crash();
        cluster.node("c").crash();

        // The simulator's check of each retirement is what fails.
        assertThatCode(() -> cluster.registry().administer(new AdminRequest.Retire("c", false)))
                .doesNotThrowAnyException();
    }
}
