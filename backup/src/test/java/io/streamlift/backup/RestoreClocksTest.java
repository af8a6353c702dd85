package io.streamlift.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.GoneIds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoreClocksTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long MINUTE = 60_000;

    @ParameterizedTest
    @CsvSource({"0, 0, 0", "60, 0, 0", "0, 60, 0", "0, -60, 0", "0, 0, 60", "0, 0, -60"})
    void theIdsOfAYoungBackupAreGuardedThoughOneClockIsWrong(long backupAhead, long ownAhead, long clusterAhead) {
        long clusterMillis = NOW + clusterAhead * MINUTE;
        var clocks = new RestoreClocks(() -> NOW + ownAhead * MINUTE, clusterMillis);

        GoneIds gone = clocks.forCluster(GoneIds.ANY.seenAt(NOW - MINUTE + backupAhead * MINUTE));

        assertThat(gone.isCurrentAt(clusterMillis)).isTrue();
        assertThat(gone.isCurrentAt(clusterMillis + 2 * MINUTE)).isTrue();
        assertThat(gone.isCurrentAt(clusterMillis + 4 * MINUTE)).isFalse();
    }

    @Test
    void anOldBackupHoldsNoAppend() {
        assertThat(new RestoreClocks(() -> NOW, NOW).forCluster(GoneIds.ANY.seenAt(NOW - 5 * MINUTE)))
                .isEqualTo(GoneIds.NONE);
    }
}
