package io.streamlift.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DiscoveriesTest {
    private final Discoveries discoveries = new Discoveries();

    @Test
    void eachHostIsSentElsewhereTwiceAndAgainInALaterOutage() {
        assertThat(threeAttempts("a", 0)).containsExactly(true, true, false);
        assertThat(threeAttempts("b", 0)).containsExactly(true, true, false);
        assertThat(threeAttempts("a", Discoveries.MEMORY_NANOS + 1)).containsExactly(true, true, false);
    }

    @Test
    void hostsThatCannotBeRememberedAreLetIn() {
        assertThat(discoveries.turnsAway("first", 0)).isTrue();
        for (int host = 1; host < Discoveries.MAX_HOSTS; host++) {
            assertThat(discoveries.turnsAway(host, 0)).isTrue();
        }

        assertThat(threeAttempts("one too many", 0)).containsOnly(false);
        assertThat(threeAttempts("first", 0)).containsExactly(true, false, false);
    }

    /** Clients share hosts, and come at random. One that is turned away tries again within a minute, and any other may stay away for long. */
    @Test
    void noClientIsTurnedAwayThreeTimesInARow() {
        int refusals = 0;
        for (long seed = 1; seed <= 200; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Discoveries node = new Discoveries();
            int hosts = random.nextInt(1, 6);
            long[] dueNanos = new long[random.nextInt(1, 12)];
            int[] inARow = new int[dueNanos.length];
            for (int step = 0; step < 500; step++) {
                int client = 0;
                for (int other = 1; other < dueNanos.length; other++) {
                    client = dueNanos[other] < dueNanos[client] ? other : client;
                }
                boolean refused = node.turnsAway(client % hosts, dueNanos[client]);
                inARow[client] = refused ? inARow[client] + 1 : 0;
                refusals += refused ? 1 : 0;
                dueNanos[client] += TimeUnit.SECONDS.toNanos(random.nextLong(refused ? 60 : 1_800));

                assertThat(inARow[client]).as("seed %d", seed).isLessThan(3);
            }
        }
        assertThat(refusals).isGreaterThan(10_000);
    }

    private List<Boolean> threeAttempts(Object host, long nowNanos) {
        return List.of(
                discoveries.turnsAway(host, nowNanos),
                discoveries.turnsAway(host, nowNanos),
                discoveries.turnsAway(host, nowNanos));
    }
}
