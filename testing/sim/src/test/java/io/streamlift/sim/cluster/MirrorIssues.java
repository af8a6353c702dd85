package io.streamlift.sim.cluster;

import static java.time.Duration.ofHours;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The known issues of mirrors and imports. */
@ExtendWith(ExpectedToFail.class)
class MirrorIssues {
    private final TwoClusters clusters = new TwoClusters(1, ofHours(1));

    @Test
    void aPromotionInTheMiddleOfALargeGapLeavesTheStreamItsOldEvent() {
        MirroredStream stream = new MirroredStream(clusters, "gap", clusters.world.forkDice());
        MirrorProcess mirror = clusters.newProcess();
        var _ = mirror.mirror("");
        stream.append(1, 1);
        clusters.awaitCaughtUp();
        mirror.pause();
        for (int count : List.of(60_000, 60_000, 1)) {
            stream.append(count, 1);
            clusters.source.runUntil(stream::isIdle);
        }
        stream.truncate(120_001);
        clusters.source.runUntil(stream::isIdle);
        SimStream copy = clusters.standby.stream(stream.name);
        int epoch = copy.record().epoch();

        mirror.resume();
        clusters.standby.runUntil(() -> copy.record().epoch() > epoch);
        mirror.kill();
        assumeTrue(clusters.standby.await(clusters.newProcess().promote(false)));

        assertThat(clusters.standby
                        .await(TwoClusters.read(clusters.standby, stream.name))
                        .orElseThrow())
                .isNotEmpty();
    }

    @Test
    void anImportOntoANodeWithASlowClockShowsNoExpiredEvent() {
        SimulatedCluster cluster = clusters.source;
        StreamName name = cluster.createStreamOn("a").name();
        cluster.node("a").skewClock(ofHours(-1));
        TwoClusters.retain(cluster, name, new RetentionChange(0, new RetentionChange.Limits(60_000, 0), false));
        long nowMillis = clusters.wallMillis();
        Event event = new Event(new UUID(1, 1), "e", new byte[0], new byte[0], false);
        EventBlock expired = EventBlock.timed(event, nowMillis - 120_000);

        Response imported = cluster.await(TwoClusters.call(
                cluster, (core, to) -> core.append(name, 0, expired, nowMillis, ImportedBirths.NONE, 9_000, to)));
        assumeTrue(imported instanceof Response.Appended);

        assertThat(cluster.await(TwoClusters.read(cluster, name)).orElseThrow()).isEmpty();
    }
}
