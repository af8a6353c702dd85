package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Seconds of a hot stream's appends were stored and never acknowledged. Their retries come in no order, and new appends wait behind them. */
class PiledUpRetriesTest {
    private final SimulatedCluster cluster = new SimulatedCluster(new World(1, Trace.OFF));

    @Test
    void theyReadEachChunkOfIdsOnce() {
        cluster.addNode("a", Hardware.ordinary("zone", 1));
        cluster.startAll();
        SimStream stream = cluster.createStreamOn("a");
        List<Append> stored = new ArrayList<>();
        for (int i = 0; i < 8_000; i++) {
            stored.add(stream.prepare(Request.ANY_POSITION, i + "x".repeat(500)));
            assertThat(cluster.await(stream.send(stored.getLast()))).isEqualTo(SimClient.Outcome.STORED);
        }
        cluster.runFor(ofSeconds(1));
        cluster.node("a").disk().slowReadsTo(ofMillis(30));
        Collections.shuffle(stored, new Random(1));
        SimClient client = cluster.addPatientClient();
        List<SimClient.Outcome> outcomes = new ArrayList<>();

        stored.forEach(append -> client.append(stream, append, outcomes::add));
        cluster.runFor(ofSeconds(2));

        assertThat(Collections.frequency(outcomes, SimClient.Outcome.STORED)).isEqualTo(stored.size());
    }
}
