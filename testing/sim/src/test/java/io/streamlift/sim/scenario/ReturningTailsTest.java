package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node that returns gets its streams back no faster than their subscribers can follow. */
class ReturningTailsTest {
    private static final int STREAMS = 3_000;
    private static final int TAILS_EACH = 8;

    private final SimulatedCluster cluster = SimulatedCluster.of(3, "a", "b", "c");
    private final SimNode home = cluster.node("a");
    private final List<SimStream> streams = new ArrayList<>();
    private final List<List<SimTail>> tails = new ArrayList<>();

    @Test
    void noDeliveryWaitsBehindTheTailsOfOtherStreams() {
        subscribeToStreamsOfHome();
        home.kill();
        cluster.runFor(ofSeconds(15));
        // With this round trip the client reopens about 3,000 tails a second, as a busy node does.
        cluster.client().endpoint().to(home.endpoint()).lagBy(ofMillis(300));

        home.start();
        for (int probe = 0; probe < 200; probe++) {
            var _ = streams.get(probed(probe)).append("second");
            cluster.runFor(ofMillis(100));
            if (probe >= 19) {
                assertThat(tails.get(probed(probe - 19)))
                        .as("2 s after append %d", probe - 19)
                        .allMatch(tail -> tail.nextPosition() == 2);
            }
        }

        assertThat(home.stats()).containsEntry("subscriptions", (long) STREAMS * TAILS_EACH);
    }

    private static int probed(int probe) {
        return probe * 1_237 % STREAMS;
    }

    private void subscribeToStreamsOfHome() {
        cluster.runFor(ofSeconds(2));
        for (int number = 0; streams.size() < STREAMS; number++) {
            StreamName name = StreamName.of("room/" + number);
            if (cluster.registry().view().slotOf(name).get(0) == home.id()) {
                streams.add(cluster.stream(name));
            }
        }
        streams.stream().map(stream -> stream.append("first")).toList().forEach(cluster::await);
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        for (SimStream stream : streams) {
            tails.add(
                    Stream.generate(() -> stream.subscribe(0)).limit(TAILS_EACH).toList());
        }
        cluster.runFor(ofSeconds(5));
    }
}
