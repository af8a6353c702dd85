package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lifting an age limit brings nothing back that a reader has seen to be gone. */
class LiftedAgeTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");

    /** The event expires during the change, or after it. */
    @ParameterizedTest
    @ValueSource(ints = {200, 500, 900, 1_300, 1_700, 2_100})
    void aReadDuringTheChangeShowsWhatIsShownAfterIt(int ageMillis) {
        cluster.runFor(ofSeconds(5));
        stream.retainAndAwait(keepFor(ageMillis));
        stream.appendAndAwaitAck("expiring");
        cluster.registry().slowBy(ofSeconds(1));
        var lifting = stream.retain(Request.ANY_POSITION, keepFor(Retention.UNLIMITED));
        cluster.runFor(ofMillis(ageMillis + 200));

        List<String> during = stream.readAll();
        cluster.await(lifting);

        assertThat(stream.readAll()).isEqualTo(during);
        cluster.healAndVerify();
    }

    private static RetentionChange keepFor(long ageMillis) {
        return new RetentionChange(0, new RetentionChange.Limits(ageMillis, Retention.UNLIMITED), false);
    }
}
