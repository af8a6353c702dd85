package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A stream is lost, and two running nodes hold all of it. One of the two has damage that nobody has met. After the forced
 * recovery the stream must be readable. In the controls neither is damaged.
 */
class RecoveryDropsTest {
    private static final int EVENTS = 10;

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, false", "1, true", "2, true", "3, true", "4, true"})
    void aRecoveryDoesNotDeleteTheSoundSurvivorForADamagedOne(long seed, boolean damaged) {
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b", "c", "d", "e");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c", "d", "e");
        for (int i = 0; i < EVENTS; i++) {
            stream.appendAndAwaitAck("x".repeat(40_000));
        }
        cluster.runFor(ofSeconds(30));
        List<String> quorum = stream.quorum();
        quorum.subList(0, 3).forEach(node -> cluster.node(node).wipeDisk());
        quorum.subList(0, 3).forEach(node -> cluster.node(node).retire());
        cluster.runFor(ofSeconds(10));
        for (int flips = 0; damaged && flips < 5; flips++) {
            cluster.node(quorum.get(3)).rotHistory();
        }

        stream.recover(stream.planRecovery(List.of()), cluster.node(quorum.get(3)));
        cluster.runFor(ofSeconds(10));

        assertThat(stream.readAll()).hasSize(EVENTS);
    }
}
