package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import io.streamlift.sim.world.Wire;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The owner of a stream at factor 1 comes back on a disk from when the registry could not hear it. */
@ExtendWith(ExpectedToFail.class)
class OldDiskIssues {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimStream stream = cluster.createStreamOn("a");

    /** The events cannot be saved. But the stream may say "lost", or they may have been refused. */
    @Test
    void aStreamThatLacksAcknowledgedEventsDoesNotPassForWhole() {
        Backup backup = cutOffAndBackUp();
        List<String> acknowledged = new ArrayList<>(List.of("base"));
        for (int second = 1; second <= 15; second++) {
            if (cluster.await(stream.append("old " + second)) == SimClient.Outcome.STORED) {
                acknowledged.add("old " + second);
            }
            cluster.runFor(ofSeconds(1));
        }

        comeBackOn(backup);

        assertThat(stream.tryReadAll().orElse(acknowledged))
                .as("what a read shows")
                .hasSameSizeAs(acknowledged);
    }

    private Backup cutOffAndBackUp() {
        stream.appendAndAwaitAck("base");
        cluster.runFor(ofSeconds(2));
        a.endpoint().to(cluster.registry().endpoint()).cut(Wire.Cut.DROPS);
        cluster.runFor(ofSeconds(3));
        return a.backUp();
    }

    private void comeBackOn(Backup backup) {
        a.restore(backup);
        cluster.network().heal();
        a.start();
        cluster.runFor(ofSeconds(6));
    }
}
