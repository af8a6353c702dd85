package io.streamlift.registry.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A command comes every millisecond, and each flush covers those that came before it began. Times are in milliseconds. */
class SlowDiskDetectorTest {
    private static final long TIMEOUT = 500;

    private final SlowDiskDetector disk = new SlowDiskDetector();

    @ParameterizedTest
    @CsvSource({"700, 5", "1200, 5", "1900, 50", "1000000, 5"})
    void aLeaderThatIsMuchSlowerThanItsFollowersGivesWayForTheRestOfItsTerm(long ownMillis, long othersMillis) {
        for (long now = 0; now < 30_000; now += 10) {
            boolean givesWay = disk.isTooSlow(1, flushed(now, ownMillis), flushed(now, othersMillis), now, TIMEOUT);
            assertThat(givesWay || now < 8_000).as("has given way at %d", now).isTrue();
        }

        assertThat(disk.isTooSlow(2, 30_000, 30_000, 30_000, TIMEOUT)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"5, 5", "300, 5", "1200, 1200", "1200, 1100", "5, 1200"})
    void oneThatIsQuickEnoughOrNoWorseStays(long ownMillis, long othersMillis) {
        for (long now = 0; now < 60_000; now += 10) {
            assertThat(disk.isTooSlow(1, flushed(now, ownMillis), flushed(now, othersMillis), now, TIMEOUT))
                    .as("gives way at %d", now)
                    .isFalse();
        }
    }

    private static long flushed(long now, long flushMillis) {
        return Math.max(0, now / flushMillis - 1) * flushMillis;
    }
}
