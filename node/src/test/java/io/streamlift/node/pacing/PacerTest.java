package io.streamlift.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.host.Host;
import io.streamlift.node.loop.Turn;
import io.streamlift.node.stats.Stats;
import io.streamlift.protocol.stream.StreamName;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One shard with an endless copy, whose loop is late for a while with a crowd of requests open. */
class PacerTest {
    private static final long TICK_MILLIS = 50;
    private static final int TARGET = 2;

    private final List<Runnable> tasks = new ArrayList<>();
    private long nanos;
    private final Host host = (Host) Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (_, method, arguments) -> switch (method.getName()) {
                case "nanoTime", "wallMillis" -> nanos;
                case "execute", "schedule" -> tasks.add((Runnable) arguments[arguments.length - 1]);
                default -> null;
            });
    private final NodeLoad load = new NodeLoad(List.of(new LoadMonitor()), new Demotion(1));
    private final Pacer pacer = new Pacer(host, new Turn(host), new Stats(), load, _ -> false);
    private long copied;

    @Test
    void aNodeThatHoldsItsClientsBackCopiesNothingEvenForADeadline() {
        beginCopy(false);
        assertThat(copiedIn(3, false)).isGreaterThan(10 << 20);
        var _ = copiedIn(1, true);

        assertThat(copiedIn(10, true)).isZero();
        assertThat(pacer.withholdsAllowance()).isTrue();
        assertThat(pacer.grantedRate()).isEqualTo((long) Pacer.NEXT_TO_NOTHING);

        assertThat(copiedIn(10, false)).isGreaterThan(10 << 20);
        assertThat(pacer.withholdsAllowance()).isFalse();
    }

    @Test
    void noDeadlineOverridesSuchATarget() {
        beginCopy(false);
        pacer.heardFrom(TARGET, (long) Pacer.NEXT_TO_NOTHING, 0, false);

        assertThat(copiedIn(10, false)).isLessThanOrEqualTo(1 << 20);
    }

    @Test
    void aWaveGoesOnAtItsFloorIfTheOverloadOutlastsItsPause() {
        beginCopy(false);
        var _ = copiedIn(50, true);

        assertThat(copiedIn(10, true)).isBetween(10L << 20, 240L << 20);
        assertThat(pacer.withholdsAllowance()).isFalse();
    }

    @Test
    void aWindowThatIsCutAgainAndAgainDoesNotPauseAWaveForEver() {
        beginCopy(false);
        for (int spell = 0; spell < 10; spell++) {
            var _ = copiedIn(3, true);
            var _ = copiedIn(3, false);
        }
        var _ = copiedIn(1, true);

        assertThat(copiedIn(2, true)).isGreaterThan(4 << 20);
        assertThat(pacer.withholdsAllowance()).isFalse();
    }

    @Test
    void aRepairGoesOn() {
        beginCopy(true);

        assertThat(copiedIn(10, true)).isGreaterThan(10 << 20);
    }

    private void beginCopy(boolean urgent) {
        var goal = new WaveOutlook.Goal(0, 20_000);
        pacer.expect(new WaveOutlook(1, 0, goal, goal));
        ask(new Pacer.Copy(StreamName.of("hot"), TARGET, 1 << 30, 1 << 30, 1, true, urgent, true, RateLimits.EXEMPT));
    }

    private void ask(Pacer.Copy copy) {
        pacer.admitCopy(() -> copy, bytes -> {
            copied += bytes;
            ask(copy);
        });
    }

    private long copiedIn(int seconds, boolean crowded) {
        copied = 0;
        for (long millis = 0; millis < seconds * 1_000L; millis += TICK_MILLIS) {
            nanos += TICK_MILLIS * 1_000_000;
            load.tick(
                    0,
                    new LoadMonitor.Sample(
                            TICK_MILLIS,
                            crowded ? 80 : 0,
                            0,
                            crowded ? 3_000 : 0,
                            crowded,
                            false,
                            LoadMonitor.Input.NONE));
            pacer.tick(TICK_MILLIS, false);
            List<Runnable> due = List.copyOf(tasks);
            tasks.clear();
            due.forEach(Runnable::run);
        }
        return copied;
    }
}
