package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What the timers alone make a writer wait when its leader goes without a word, in simulated time. */
class FailoverTimeTest {
    private static final long SEED = 5;

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void theMembersOfABusyStreamMissItsLeaderAsSoonAsTheClientDoes() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("lately");

        assertThat(slowestAfterPowerCut()).isLessThan(ofSeconds(1));
    }

    @Test
    void membersThatHadStoppedWatchingTheLeaderStillTakeOverWithinTwoSeconds() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("long ago");
        cluster.runFor(ofSeconds(40));

        assertThat(slowestAfterPowerCut()).isLessThan(ofSeconds(2));
    }

    private Duration slowestAfterPowerCut() {
        cluster.node("a").crash();
        var traffic = new Traffic(cluster, stream, ofMillis(100));
        cluster.runFor(ofSeconds(3));
        traffic.finishWithNothingLost();
        return traffic.slowest();
    }
}
