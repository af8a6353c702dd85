package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of retention ends a move. However often they come, the stream must get its copies, and they must get their turn. */
class TruncatedWhileMovingTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
    private final SimStream stream = cluster.createStreamOn("a");
    private int first;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStreamThatIsTruncatedTwiceASecondGetsItsCopies(boolean conditional) {
        fill();

        stream.moveTo("a", "b", "c");
        truncateTwiceASecond(60, conditional);

        assertThat(stream.isSettledOn("a", "b", "c")).isTrue();
        assertThat(stream.retainAndAwait(truncation()).firstPosition()).isEqualTo(first);
    }

    /** The attempts double in length, and that is all the time that is lost. */
    @Test
    void itsMoveDoesNotRestBetweenAttempts() {
        fill();
        cluster.registry().slowBy(ofMillis(100));

        cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3).withCap(2 << 20));
        for (int turn = 0; turn < 60; turn++) {
            var _ = stream.retain(Request.ANY_POSITION, new RetentionChange(1, null, false));
            cluster.runFor(ofMillis(350));
        }

        assertThat(stream.quorum()).hasSize(3);
    }

    /** Each truncation that such a leader takes is left in doubt, and settling that takes an epoch. */
    @Test
    void itMovesThoughItsLeaderIsCutOffFromTheRegistry() {
        fill();
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.moveTo("a", "b", "d");
        cluster.runUntil(stream::isMoving);

        cluster.cut(cluster.node("a").endpoint(), cluster.registry().endpoint());
        for (int turn = 0; turn < 180; turn++) {
            var _ = stream.retain(Request.ANY_POSITION, truncation());
            cluster.runFor(ofMillis(500));
        }

        assertThat(stream.quorum()).contains("d");
    }

    @Test
    void itIsRepairedToo() {
        fill();
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.registry().administer(new AdminRequest.SetGracePeriod(10_000));

        cluster.node("c").kill();
        truncateTwiceASecond(90, false);

        assertThat(stream.quorum()).containsExactlyInAnyOrder("a", "b", "d");
    }

    @Test
    void aChangeWaitsForOnlySoLongBehindACopyThatCrawls() {
        beginACopyThatCrawls();
        stream.retainAndAwait(truncation());
        cluster.runUntil(stream::isMoving);

        assertThat(stream.retainAndAwait(truncation()).firstPosition()).isEqualTo(first);
        assertThat(stream.quorum()).containsExactly("a");
    }

    @Test
    void aChangeThatIsRefusedHasNoEffectAndADeletionForGoodIsNeverRefused() {
        beginACopyThatCrawls();
        cluster.runFor(ofSeconds(60));
        stream.retainAndAwait(truncation());
        cluster.runUntil(stream::isMoving);

        assertThat(cluster.await(stream.retain(Request.ANY_POSITION, truncation())))
                .isInstanceOf(Response.Failure.class)
                .asString()
                .contains("REFUSED", "being copied");
        assertThat(stream.record().retention().firstPosition()).isOne();

        stream.retainAndAwait(new RetentionChange(Request.END, null, true));
        assertThat(stream.isDeleted()).isTrue();
    }

    @Test
    void norIsTheLiftingOfALimit() {
        beginACopyThatCrawls();
        cluster.runFor(ofSeconds(60));
        stream.retainAndAwait(new RetentionChange(0, new RetentionChange.Limits(0, 1_000_000), false));
        cluster.runUntil(stream::isMoving);

        stream.retainAndAwait(new RetentionChange(0, new RetentionChange.Limits(0, 0), false));

        assertThat(stream.record().retention().keepsEverything()).isTrue();
    }

    @Test
    void aLimitThatIsRaisedAgainAndAgainDoesNotStarveTheMove() {
        fill();

        stream.moveTo("a", "b", "c");
        for (long count = 1_000_000; count < 1_000_120; count++) {
            var _ = stream.retain(
                    Request.ANY_POSITION, new RetentionChange(0, new RetentionChange.Limits(0, count), false));
            cluster.runFor(ofMillis(500));
        }

        assertThat(stream.quorum()).hasSize(3);
    }

    /** Each has been truncated since the registry handed it out. */
    @Test
    void streamsThatWaitTheirTurnUnderACapAreMovedInOnePass() {
        List<SimStream> streams = IntStream.range(0, 40)
                .mapToObj(_ -> cluster.createStreamOn("a"))
                .toList();
        streams.forEach(each -> Traffic.fill(each, 256));
        cluster.runFor(ofSeconds(15));
        long plannedBefore = cluster.counters().getOrDefault("moves_planned_total", 0L);

        cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3).withCap(1 << 20));
        for (first = 1; first <= 120; first++) {
            for (SimStream each : streams) {
                if (each.quorum().size() == 1 && !each.isMoving()) {
                    var _ = each.retain(Request.ANY_POSITION, new RetentionChange(first, null, false));
                }
            }
            cluster.runFor(ofMillis(500));
        }

        assertThat(streams).allMatch(each -> each.quorum().size() == 3);
        assertThat(cluster.counters().getOrDefault("moves_planned_total", 0L) - plannedBefore)
                .isLessThan(2L * streams.size());
    }

    private void fill() {
        Traffic.fill(stream, 4_096);
        cluster.runFor(ofSeconds(15));
    }

    private void beginACopyThatCrawls() {
        fill();
        cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3).withCap(16 << 10));
        cluster.runUntil(stream::isMoving);
    }

    private void truncateTwiceASecond(int seconds, boolean conditional) {
        long end = stream.inspectOn("a").end();
        for (int turn = 0; turn < 2 * seconds; turn++) {
            stream.appendAndAwaitAck("next");
            end++;
            var _ = stream.retain(conditional ? end : Request.ANY_POSITION, truncation());
            cluster.runFor(ofMillis(500));
        }
    }

    private RetentionChange truncation() {
        return new RetentionChange(++first, null, false);
    }
}
