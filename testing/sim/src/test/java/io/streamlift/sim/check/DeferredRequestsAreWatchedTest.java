package io.streamlift.sim.check;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.Violation;
import io.streamlift.sim.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** "Deferred" is not an answer, so it must not end the checks of P4 and P7 for its request. */
class DeferredRequestsAreWatchedTest implements SessionWatch.Surroundings {
    private final World world = new World(1, Trace.OFF);

    /** A request that was not deferred is the control. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSubscriptionThatIsNeverOpenedIsNoticed(boolean deferred) {
        var watch = new SessionWatch(world, "a", this);
        watch.received(new Request.Subscribe(1, StreamName.of("s"), 0, false, 0, 1_000, false));
        if (deferred) {
            watch.answered(new Response.Deferred(1, false));
        }

        world.runFor(ofSeconds(60));

        assertThatThrownBy(() -> watch.patrol(true)).isInstanceOf(Violation.class);
    }

    @Override
    public long healthySinceNanos() {
        return 0;
    }

    @Override
    public boolean wasMovingSince(StreamName stream, long sinceNanos) {
        return false;
    }

    @Override
    public StreamHistory history(StreamName stream) {
        return new StreamHistory(world, stream, Timing.SOUND);
    }
}
