package io.streamlift.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.host.Host;
import io.streamlift.protocol.registry.ClusterTime;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class SteadyClockTest {
    private long nowMillis = 1_000_000_000;

    /** A host that has nothing but two right clocks. */
    private final Host host = (Host) Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (_, method, _) -> method.getName().equals("nanoTime") ? nowMillis * 1_000_000 : nowMillis);

    /** They waited for an election, and so seem to be as slow as the new leader's clock. */
    @Test
    void votesThatWereMeasuredAgainstTheLastLeaderDoNotTakeTheTimeBack() {
        SteadyClock clock = new SteadyClock(host, agreed(0, 0), 0);
        long before = clock.earliestMillis();
        long setbacks = clock.setbacks();

        nowMillis += 1_000;
        clock.take(agreed(-2_000, -2_000));

        assertThat(clock.earliestMillis()).isGreaterThan(before);
        assertThat(clock.setbacks()).isEqualTo(setbacks);
    }

    @Test
    void clocksThatHaveAllGoneBackDo() {
        SteadyClock clock = new SteadyClock(host, agreed(0, 0), 0);

        for (int i = 0; i < 12; i++) {
            nowMillis += 1_000;
            clock.take(agreed(-2_000, -2_000));
        }

        assertThat(clock.earliestMillis()).isEqualTo(nowMillis - 2_000);
    }

    private SteadyClock.Reading agreed(long registryErrorMillis, long errorMillis) {
        long time = nowMillis + errorMillis;
        return new SteadyClock.Reading(
                new ClusterTime(nowMillis + registryErrorMillis, time, time, true, true, 0, time, 0, false),
                nowMillis,
                nowMillis);
    }
}
