package io.streamlift.node.replica;

import static io.streamlift.node.log.Logs.term;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.log.Births;
import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.Logs;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.Run;
import io.streamlift.node.peer.Connectivity;
import io.streamlift.node.peer.Sender;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.Fitness;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Heard;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The peer's timer and this node's clock agree at first. Then an event arrives at 5,000, in a frame that the peer's timer dates 2,000. */
class LateArrivalsTest {
    private static final StreamName STREAM = StreamName.of("s");
    private static final Run RUN = new Run(term(1), 0, Logs.events(1, 0, 1, 3));

    private long nowMillis = 1_000;
    private final LateArrivals arrivals = new LateArrivals(() -> nowMillis);

    LateArrivalsTest() {
        hear(1_000);
        nowMillis = 5_000;
        Sender late = hear(2_000);
        assertThat(arrivals.isLate(late)).isTrue();
        arrivals.note(
                late, STREAM, StreamRecord.NONE, new LogSlice(Point.START, List.of(RUN), Point.START), Births.NONE);
    }

    @Test
    void theEventGainsWhatThePeersTimerHasCountedSince() {
        assertThat(arrivals.takeDue()).isEmpty();

        hear(5_000);

        assertThat(birth()).isBetween(2_000L, 2_100L);
    }

    @Test
    void butNoMoreThanThisNodeHasWaited() {
        hear(60_000);

        assertThat(birth()).isBetween(2_000L, 2_100L);
    }

    @Test
    void andNothingIfThatTimerHadStoodStill() {
        nowMillis += 30_000;
        hear(32_000);

        assertThat(birth()).isGreaterThanOrEqualTo(5_000);
    }

    @Test
    void evenIfItCatchesUpJustAfterAPong() {
        arrivals.ponged(hear(2_000), 0);
        hear(5_000);

        assertThat(birth()).isGreaterThanOrEqualTo(5_000);
    }

    @Test
    void anEventThatTakesItsPositionGainsNothing() {
        arrivals.forgetFrom(STREAM, 0);
        hear(5_000);

        assertThat(arrivals.takeDue()).singleElement().matches(span -> span.toExclusive <= span.from);
    }

    private long birth() {
        return RUN.events().timeMillis(0) + arrivals.takeDue().getFirst().offsetMillis;
    }

    private Sender hear(long timerMillis) {
        var sender = new Sender(
                2,
                1,
                0,
                0,
                1,
                Fitness.FIT,
                false,
                timerMillis,
                false,
                true,
                Connectivity.SOUND,
                0,
                0,
                new Heard(0, 0, 0, 0, 0));
        arrivals.heard(sender);
        return sender;
    }
}
