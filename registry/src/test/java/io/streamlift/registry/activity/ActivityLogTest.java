package io.streamlift.registry.activity;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Activity;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.Latencies;
import io.streamlift.protocol.registry.Timeline;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ActivityLogTest {
    private static final long START_MILLIS = 1_800_000_000_000L;

    private final ActivityLog log = new ActivityLog();
    private long nowMillis = START_MILLIS;
    private long sequence;

    ActivityLogTest() {
        log.tick(nowMillis, List::of, Map::of);
    }

    @Test
    void thePercentileIsThatOfAllAppendsAndNotAnAverageOverNodes() {
        beat(1, 995, 1);
        beat(2, 5, 500);
        pass(1_000);
        beat(1, 980, 1);
        beat(2, 20, 500);
        pass(1_000);

        List<Timeline.Point> points = log.last(1, _ -> true).points();

        assertThat(points).extracting(Timeline.Point::appends).containsExactly(1000L, 1000L);
        assertThat(points.get(0).p99Micros()).isBetween(800, 1_000);
        assertThat(points.get(1).p99Micros()).isBetween(400_000, 500_000);
        assertThat(points.get(1).p50Micros()).isBetween(800, 1_000);
    }

    @Test
    void aRepeatedHeartbeatCountsOnce() {
        beat(1, 10, 1);
        sequence--;
        beat(1, 10, 1);
        pass(1_000);

        assertThat(log.last(60, _ -> true).points().getLast().appends()).isEqualTo(10);
    }

    @Test
    void aLongWaveIsSeenFromItsStartInCoarserSteps() {
        for (int second = 1; second <= 3 * 3600; second++) {
            beat(1, 100, 2);
            pass(1_000);
        }

        Timeline whole = log.last(3 * 3600, _ -> true);

        assertThat(whole.stepMillis()).isEqualTo(120_000);
        assertThat(whole.points().get(1).waves()).containsExactly(new Timeline.Progress(7, 120));
        assertThat(whole.points().get(1).appends()).isEqualTo(12_000);
        assertThat(log.last(720, _ -> true).points()).hasSize(720);
        assertThat(whole.loads()).extracting(Timeline.Load::appendsPerSecond).containsExactly(100L);
        assertThat(log.last(1, _ -> false).loads()).isEmpty();
    }

    @Test
    void timeNeverRunsBackwardsUnderALeaderWhoseClockIsBehind() {
        for (long millis : new long[] {1_000, 1_000, 1_000, -2_000, 1_000}) {
            pass(millis);
        }

        assertThat(log.last(60, _ -> true).points())
                .extracting(point -> point.endMillis() - START_MILLIS)
                .containsExactly(0L, 1_000L, 2_000L);
    }

    private void beat(int node, int appends, long millisEach) {
        Latencies one = new Latencies();
        one.record(millisEach * 1_000_000);
        int bucket = IntStream.range(0, Latencies.BUCKETS)
                .filter(each -> one.count(each) > 0)
                .findFirst()
                .orElseThrow();
        Activity activity = new Activity(1_000, List.of(new Activity.Bucket(bucket, appends)), 0, 0);
        log.take(new DiskWatermark(node, 1, 0), ++sequence, activity);
    }

    private void pass(long millis) {
        nowMillis += millis;
        log.tick(nowMillis, () -> List.of(new Timeline.Progress(7, (nowMillis - START_MILLIS) / 1000)), Map::of);
    }
}
