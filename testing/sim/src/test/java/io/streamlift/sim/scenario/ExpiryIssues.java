package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.node.clock.AgeClock;
import io.streamlift.node.clock.ClockHistory;
import io.streamlift.node.clock.UpgradeDoubts;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.FirstReleaseEnd;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** An event that has expired never shows again. */
@ExtendWith(ExpectedToFail.class)
class ExpiryIssues {
    private static final long AGE_MILLIS = 600_000;

    @Test
    void afterARecoveryFromACopyThatMissedItsExpiry() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c", "d", "e");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.retainAndAwait(
                new RetentionChange(0, new RetentionChange.Limits(AGE_MILLIS, Retention.UNLIMITED), false));
        stream.appendAndAwaitAck("expires");
        cluster.runFor(ofSeconds(5));
        SimNode survivor = cluster.node("c");
        List<SimNode> lost = List.of(cluster.node("a"), cluster.node("b"));
        lost.forEach(node -> cluster.cut(node.endpoint(), survivor.endpoint()));
        survivor.pause();
        survivor.runTimerAt(0);
        cluster.runFor(ofMinutes(11));
        assumeTrue(stream.readAll().isEmpty());

        lost.forEach(SimNode::crash);
        survivor.runTimerAt(1);
        survivor.resume();
        cluster.runFor(ofSeconds(30));
        lost.forEach(SimNode::retire);
        cluster.runFor(ofSeconds(30));
        stream.salvageOnto("d");

        assertThat(stream.readAll()).isEmpty();
    }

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
