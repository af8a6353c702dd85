package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A client that finds a direct path again must reopen all its tails there. */
class LeavingARelayTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b");
    private final SimNode owner = cluster.node("a");
    private final SimStream stream = cluster.createStreamOn("a");
    private final SimStream crowded = cluster.createStreamOn("a");

    @Test
    void noDeliveryWaitsBehindIdleTailsWhenItsClientLeavesARelay() {
        Wire direct = cluster.client().endpoint().to(owner.endpoint());
        direct.cut(Wire.Cut.DROPS);
        crowded.appendAndAwaitAck("first");
        IntStream.range(0, 20_000).forEach(_ -> crowded.subscribe(1));
        SimTail tail = stream.subscribe(0);
        cluster.runFor(ofSeconds(10));
        assertThat(deliversPromptly(tail)).as("on the relay").isTrue();

        direct.mend();
        // With this round trip the client reopens about 10,000 tails a second.
        direct.lagBy(ofMillis(100));

        assertThat(deliversPromptly(tail))
                .as("every delivery comes within a second")
                .isTrue();
    }

    /** Appends for ten seconds, and says whether each event reached the tail within one. */
    private boolean deliversPromptly(SimTail tail) {
        long first = tail.nextPosition();
        boolean prompt = true;
        for (int sent = 1; sent <= 100; sent++) {
            var _ = stream.append("x");
            cluster.runFor(ofMillis(100));
            prompt &= tail.nextPosition() > first + sent - 10;
        }
        return prompt;
    }
}
