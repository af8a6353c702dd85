package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** P7: the member that holds an idle tail after a failover may lack the last event of its stream. */
class HeldTailTest {
    @Test
    void oneOfManyIdleTailsGetsItsEventSoonAfterTheLeaderDies() {
        var cluster = SimulatedCluster.of(3, "a", "b", "c");
        SimNode a = cluster.node("a");
        cluster.runFor(ofSeconds(2));
        cluster.registry().administer(new AdminRequest.SetDefaultFactor(3));
        List<SimStream> streams = new ArrayList<>();
        for (int number = 0; streams.size() < 5_000; number++) {
            StreamName name = StreamName.of("idle/" + number);
            if (cluster.registry().view().slotOf(name).get(0) == a.id()) {
                streams.add(cluster.stream(name));
            }
        }
        streams.stream().map(stream -> stream.append("first")).toList().forEach(cluster::await);
        List<SimTail> tails =
                streams.stream().map(stream -> stream.subscribe(0)).toList();
        cluster.runUntil(() -> tails.getLast().nextPosition() == 1);
        cluster.runFor(ofSeconds(5));
        SimStream stream = streams.getLast();
        SimNode holder = cluster.machineOf(stream.record().quorum().get(1));
        a.endpoint().to(holder.endpoint()).cut(Wire.Cut.DROPS);
        a.endpoint().to(cluster.client().endpoint()).cut(Wire.Cut.DROPS);
        cluster.await(a.door().append(stream, stream.prepare(1, "second"), false));

        a.kill();
        long killedNanos = cluster.world().nowNanos();
        cluster.runUntil(() -> tails.getLast().nextPosition() == 2);

        assertThat((cluster.world().nowNanos() - killedNanos) / 1_000_000)
                .as("milliseconds until it was delivered, of the 5 s that the fault runs allow")
                .isLessThan(5_000);
    }
}
