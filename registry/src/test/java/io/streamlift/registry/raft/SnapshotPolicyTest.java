package io.streamlift.registry.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SnapshotPolicyTest {
    private static final long COMMAND_GAP_MILLIS = 100;

    @Test
    void aLightlyLoadedMemberHasLittleToReplay() {
        assertThat(snapshotSeconds(2, 10, 30)).containsExactly(10L, 20L, 30L);
    }

    @Test
    void aMemberThatNeverRestsIsNotMadeToFlushMoreOften() {
        assertThat(snapshotSeconds(COMMAND_GAP_MILLIS, 10, 15)).containsExactly(5L, 10L, 15L);
    }

    @Test
    void commandsThatTakeNoTimeCountByTheirNumberAndSize() {
        assertThat(snapshotSeconds(0, 10, 250)).containsExactly(100L, 200L);
        assertThat(snapshotSeconds(0, 1 << 20, 7)).containsExactly(3L, 6L);
    }

    /** When snapshots fall due, with ten such commands a second. */
    private static List<Long> snapshotSeconds(long workMillis, int bytes, long seconds) {
        SnapshotPolicy debt = new SnapshotPolicy(1_000, 0);
        List<Long> due = new ArrayList<>();
        for (long millis = COMMAND_GAP_MILLIS; millis <= seconds * 1_000; millis += COMMAND_GAP_MILLIS) {
            long now = TimeUnit.MILLISECONDS.toNanos(millis);
            debt.add(bytes, TimeUnit.MILLISECONDS.toNanos(workMillis));
            if (debt.isDue(now)) {
                debt.clear(now);
                due.add(millis / 1_000);
            }
        }
        return due;
    }
}
