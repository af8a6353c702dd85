package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.sim.cluster.OldDisk;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Violation;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A lost stream is restored from a directory. An attempt to send its first part, which had timed out, arrives after the
 * heir has trimmed that part away. In the controls there is no such late attempt.
 */
class LateRestorePartTest {
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, false", "1, true", "2, true", "3, true", "4, true"})
    void aLateCopyOfAPartChangesNothing(long seed, boolean late) {
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b");
        SimNode heir = cluster.node("b");
        SimStream stream = cluster.createStreamOn("a");
        for (int i = 0; i < 6; i++) {
            stream.appendAndAwaitAck("x".repeat(40_000));
        }
        stream.retainAndAwait(new RetentionChange(1, null, false));
        cluster.runFor(ofSeconds(20));
        cluster.node("a").crash();
        cluster.node("a").retire();
        cluster.healAndVerify();
        cluster.runFor(ofMinutes(3));
        OldDisk.Copy copy = requireNonNull(stream.oldDisks().getFirst().copyOf(stream, 1));
        var plan = stream.planRecovery(List.of(copy));
        assertThat(copy.parts()).hasSize(6);

        copy.parts().subList(0, 5).forEach(part -> OldDisk.send(stream, plan.rank(), part, heir));
        cluster.runFor(ofSeconds(65));
        if (late) {
            try {
                OldDisk.send(stream, plan.rank(), copy.parts().getFirst(), heir);
            } catch (Violation refused) {
                // That is as good as ignoring it.
            }
        }
        OldDisk.send(stream, plan.rank(), copy.parts().getLast(), heir);
        cluster.registry().administer(plan.request(stream.name(), "b"));
        cluster.runFor(ofSeconds(5));

        assertThat(stream.readAll().size()).isEqualTo(5);
    }
}
