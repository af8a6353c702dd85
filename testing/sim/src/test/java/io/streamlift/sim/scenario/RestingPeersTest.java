package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One node shares an idle stream with each of 80 others, as after many repairs. */
class RestingPeersTest {
    private static final int PEERS = 80;

    private final SimulatedCluster cluster = SimulatedCluster.of(1);
    private final SimNode hub = cluster.addNode("hub", Hardware.ordinary("zone", 1));
    private final List<SimStream> streams = new ArrayList<>();

    @Test
    void theyArePingedSeldomAndYetACutShowsAndAFailoverIsPrompt() {
        spreadStreams();
        long[] frames = {0};
        cluster.onFrame((from, _) -> frames[0] += from == hub.id() ? 1 : 0);
        cluster.runFor(ofSeconds(4));
        // Over 500 are answers, since each of those has few peers and pings at full pace.
        assertThat(frames[0] / 4).as("frames a second").isLessThan(800);

        SimNode far = cluster.node("n40");
        hub.endpoint().to(far.endpoint()).cut(Wire.Cut.DROPS);
        cluster.runFor(ofSeconds(3));
        assertThat(cluster.registry().status().nodes())
                .filteredOn(node -> node.info().id() == hub.id())
                .singleElement()
                .matches(node -> node.unreachable().contains(far.id()));
        cluster.network().heal();

        SimStream stream = streams.get(30);
        cluster.machineOf(stream.record().quorum().get(0)).pause();
        var append = stream.append("after");
        cluster.runFor(ofSeconds(1));
        assertThat(append).isCompletedWithValue(SimClient.Outcome.STORED);
    }

    private void spreadStreams() {
        for (int i = 0; i < PEERS; i++) {
            cluster.addNode("n" + i, Hardware.ordinary("zone", 1));
        }
        cluster.startAll();
        for (int i = 0; i < PEERS; i += 2) {
            SimStream stream = cluster.createStreamOn("n" + i);
            stream.appendAndAwaitAck("first");
            stream.moveTo("n" + i, "n" + (i + 1), "hub");
            streams.add(stream);
        }
        cluster.runFor(ofSeconds(40));
        assertThat(streams).allMatch(stream -> stream.quorum().contains("hub"));
    }
}
