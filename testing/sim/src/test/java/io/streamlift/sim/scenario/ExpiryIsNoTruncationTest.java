package io.streamlift.sim.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tails and groups hear only of the truncations that somebody has ordered. */
class ExpiryIsNoTruncationTest {
    @ParameterizedTest
    @CsvSource({"0, 1", "2000, 0"})
    void aLiftedLimitAnnouncesNothingAndALaterTruncationOnlyItsOwnPosition(long maxAgeMillis, long maxCount) {
        SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d", "e", "f");
        SimStream stream = cluster.createStreamOn("a");
        List<FeedItem> items = new ArrayList<>();
        FeedTest.start(cluster, 1, ofDays(1), items::add);
        SimTail tail = stream.subscribe(0);
        stream.appendAndAwaitAck("0", "1", "2", "3");
        stream.retainAndAwait(limits(maxAgeMillis, maxCount));
        cluster.runFor(ofSeconds(5));

        stream.retainAndAwait(limits(0, 0));
        stream.appendAndAwaitAck("4");
        cluster.runFor(ofSeconds(5));

        assertThat(stream.readAll()).doesNotContain("2");
        assertThat(tail.firstKept()).isZero();
        assertThat(items).noneMatch(FeedItem.Truncated.class::isInstance);

        stream.retainAndAwait(new RetentionChange(2, null, false));
        cluster.runFor(ofSeconds(5));

        assertThat(tail.firstKept()).isEqualTo(2);
        assertThat(items)
                .filteredOn(FeedItem.Truncated.class::isInstance)
                .containsExactly(new FeedItem.Truncated(stream.toString(), 2));
        cluster.healAndVerify();
    }

    @Test
    void aRecoveryThatBeginsAfterExpiredEventsTruncatesNothing() {
        SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = cluster.createStreamOn("a");
        stream.retainAndAwait(limits(0, 1));
        stream.appendAndAwaitAck("0", "1", "2");
        cluster.node("a").crash();
        cluster.node("a").retire();
        cluster.runFor(ofSeconds(10));

        stream.recoverOn("b", 2);

        assertThat(stream.record().retention()).isEqualTo(new Retention(2, 0, 1, false, 0));
    }

    @Test
    void aRecordHasOnePositionUntilTheClusterIsFinalized() {
        SimulatedCluster cluster = new SimulatedCluster(new World(1, Trace.OFF));
        cluster.registry().foundAtVersion(ClusterVersion.FOURTH);
        cluster.addNode("a", Hardware.ordinary("zone", 1));
        cluster.startAll();
        SimStream stream = cluster.createStreamOn("a");
        stream.retainAndAwait(limits(0, 1));
        stream.appendAndAwaitAck("0", "1", "2");

        assertThat(stream.retainAndAwait(limits(0, 2)).record().retention()).isEqualTo(new Retention(2, 0, 2, false));

        cluster.registry().finalizeVersion();
        cluster.runFor(ofSeconds(10));
        stream.appendAndAwaitAck("3", "4", "5");

        assertThat(stream.retainAndAwait(limits(0, 0)).record().retention())
                .isEqualTo(new Retention(4, 0, 0, false, 2));
        cluster.healAndVerify();
    }

    private static RetentionChange limits(long maxAgeMillis, long maxCount) {
        return new RetentionChange(0, new RetentionChange.Limits(maxAgeMillis, maxCount), false);
    }
}
