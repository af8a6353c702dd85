package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import io.streamlift.sim.world.Wire;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** What a client suffers though every node is sound. */
@ExtendWith(ExpectedToFail.class)
class ClientIssues {
    private static final int PROBES = 100;

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b");

    @Test
    void aQuietStreamsNextEventDoesNotWaitBehindIdleTailsThatAreBeingReopened() {
        SimStream crowded = cluster.createStreamOn("a");
        List<SimStream> quiet =
                Stream.generate(() -> cluster.createStreamOn("a")).limit(PROBES).toList();
        Wire direct = cluster.client().endpoint().to(cluster.node("a").endpoint());
        direct.cut(Wire.Cut.DROPS);
        crowded.appendAndAwaitAck("first");
        IntStream.range(0, 20_000).forEach(_ -> crowded.subscribe(1));
        List<SimTail> tails = quiet.stream().map(stream -> stream.subscribe(0)).toList();
        SimTail witness = crowded.subscribe(0);
        cluster.runFor(ofSeconds(10));
        assumeTrue(witness.nextPosition() == 1, "on the relay");

        direct.mend();
        // With this round trip the client reopens about 10,000 tails a second.
        direct.lagBy(ofMillis(100));

        for (int probe = 0; probe < PROBES; probe++) {
            var _ = quiet.get(probe).append("x");
            cluster.runFor(ofMillis(100));
            if (probe >= 9) {
                assertThat(tails.get(probe - 9).nextPosition())
                        .as("a second after append %d", probe - 9)
                        .isEqualTo(1);
            }
        }
    }
}
