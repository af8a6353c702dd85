package io.streamlift.sim.cluster;

import static java.time.Duration.ofHours;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.sim.known.ExpectedToFail;
import java.util.List;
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
}
