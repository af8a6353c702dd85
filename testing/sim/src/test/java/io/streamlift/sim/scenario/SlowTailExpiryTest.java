package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Events expire while a tail has no credit for them, and nobody else reads the stream. */
class SlowTailExpiryTest {
    private static final long TAIL = 7;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itGoesOnAtTheFirstEventThatIsKept(boolean replicated) {
        SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        if (replicated) {
            stream.moveAndAwaitSettled("a", "b", "c");
        }
        stream.retainAndAwait(new RetentionChange(0, new RetentionChange.Limits(10_000, Retention.UNLIMITED), false));
        stream.appendAndAwaitAck("sent", "expires", "expires");
        List<Response> answers = new ArrayList<>();
        var connection = cluster.node("a").door().connect(answers::add);
        connection.accept(List.of(new Request.Subscribe(TAIL, stream.name(), 0, true, 0, 1, false)));
        cluster.runFor(ofSeconds(6));
        stream.appendAndAwaitAck("kept");
        cluster.runFor(ofSeconds(6));

        connection.accept(List.of(new Request.Credit(TAIL, stream.name(), 100_000)));
        cluster.runFor(ofSeconds(1));

        assertThat(answers)
                .filteredOn(Response.Delivery.class::isInstance)
                .map(answer -> ((Response.Delivery) answer).firstPosition())
                .containsExactly(0L, 3L);
    }
}
