package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Restored events that count as younger than they are. */
@ExtendWith(ExpectedToFail.class)
class RestoredAgeIssues {
    private static final StreamName STREAM = StreamName.of("restored");
    private static final long HOUR = 3_600_000;
    private static final int TIMEOUT_MILLIS = 60_000;

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a");

    @Test
    void aRestoreWhoseClockIsAnHourSlowBringsNoExpiredEventBack() {
        StreamName clock = StreamName.of("clock");
        cluster.client().callUnchecked((core, to) -> core.append(clock, 0, eventAt(0), TIMEOUT_MILLIS, to));
        long now = read(clock).events().timeMillis(0);
        Retention aDay = new Retention(0, 24 * HOUR, Retention.UNLIMITED, false);
        cluster.stream(STREAM).history().keeping().restoredWith(aDay);
        cluster.registry().administer(new AdminRequest.CreateStreams(List.of(new NewStream(STREAM, 1, aDay))));
        EventBlock expired = eventAt(now - 24 * HOUR - HOUR / 2);

        cluster.client()
                .callUnchecked((core, to) ->
                        core.append(STREAM, 0, expired, now - HOUR, ImportedBirths.NONE, TIMEOUT_MILLIS, to));

        assertThat(read(STREAM).events().count()).as("expired events that show").isZero();
    }

    private Response.Page read(StreamName stream) {
        return (Response.Page) cluster.client()
                .callUnchecked((core, to) -> core.read(stream, 0, 1, false, 1 << 20, TIMEOUT_MILLIS, to));
    }

    private static EventBlock eventAt(long timeMillis) {
        return EventBlock.timed(new Event(new UUID(1, 1), "", new byte[0], new byte[0], false), timeMillis);
    }
}
