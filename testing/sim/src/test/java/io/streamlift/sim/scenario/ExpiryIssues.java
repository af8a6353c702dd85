package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.clock.AgeClock;
import io.streamlift.node.clock.ClockHistory;
import io.streamlift.node.clock.UpgradeDoubts;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.FirstReleaseEnd;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** An event that has expired never shows again. */
@ExtendWith(ExpectedToFail.class)
class ExpiryIssues {
    private static final long AGE_MILLIS = 600_000;

    @Test
    void afterAnUpgradeWithAClockThatIsSlowByLessThanTheOutage() {
        long lastAgreedMillis = 1_800_000_000_000L;
        long stoppedMillis = lastAgreedMillis + 3_600_000;
        var clock = new AgeClock(() -> 0, () -> 0, new ClockHistory(lastAgreedMillis, lastAgreedMillis, List.of()));

        var doubts = new UpgradeDoubts(clock, new FirstReleaseEnd(stoppedMillis, 0), () -> stoppedMillis - 300_000);

        assertThat(doubts.mayHaveHidden(
                        new Retention(0, AGE_MILLIS, Retention.UNLIMITED, false), stoppedMillis - AGE_MILLIS - 1))
                .as("an event that was due is in doubt")
                .isTrue();
    }
}
