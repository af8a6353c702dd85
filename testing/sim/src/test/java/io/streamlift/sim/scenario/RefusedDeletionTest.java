package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A call that every node has turned down must not end "unknown" because its deadline caught one more attempt on the way. */
class RefusedDeletionTest {
    @Test
    void everyConditionalDeletionIsRefusedWhileTheRegistryIsSilent() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        SimClient deleter = cluster.addPatientClient();
        cluster.runFor(ofSeconds(2));
        cluster.nodes()
                .forEach(node ->
                        node.endpoint().to(cluster.registry().endpoint()).cut(Wire.Cut.HOLDS));
        cluster.runFor(ofSeconds(10));

        List<ErrorCode> codes = new ArrayList<>();
        for (int call = 1; call <= 40; call++) {
            deleter.retain(
                    stream,
                    1,
                    new RetentionChange(1, null, false),
                    answer -> codes.add(((Response.Failure) answer).code()));
            cluster.runFor(ofMillis(5_100));
        }
        cluster.runFor(ofSeconds(20));

        assertThat(codes).hasSize(40).containsOnly(ErrorCode.REFUSED);
    }
}
