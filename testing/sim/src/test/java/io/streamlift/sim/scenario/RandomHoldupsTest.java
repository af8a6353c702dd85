package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Links hold frames up and clocks step at random under appends, and the stream is then left to any one member. The simulator's own check
 * excuses a late expiry while a link is hindered, and this one does not.
 */
class RandomHoldupsTest {
    private static final Duration AGE = ofSeconds(40);

    private record Stored(String text, long calledNanos, long answeredNanos) {}

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("holdups.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyEventExpiresInTimeAndNoneEarly(long seed) {
        Dice dice = new Dice(seed);
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        stream.retainAndAwait(
                new RetentionChange(0, new RetentionChange.Limits(AGE.toMillis(), Retention.UNLIMITED), false));
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(3));
        List<Stored> stored = new ArrayList<>();

        for (long end = now(cluster) + ofSeconds(15).toNanos(); now(cluster) < end; ) {
            if (dice.chance(0.15)) {
                List<SimNode> ends = dice.some(2, cluster.nodes());
                Wire wire = ends.getFirst().endpoint().to(ends.getLast().endpoint());
                wire.cut(Wire.Cut.HOLDS);
                cluster.world().after(dice.spread(ofMillis(100), ofSeconds(4)), wire::mend);
            } else if (dice.chance(0.05)) {
                dice.pick(cluster.nodes()).skewClock(ofSeconds(dice.between(0, 200) - 100));
            }
            String text = "event " + stored.size();
            long calledNanos = now(cluster);
            stream.appendAndAwaitAck(text);
            stored.add(new Stored(text, calledNanos, now(cluster)));
            cluster.runFor(dice.spread(ofMillis(10), ofSeconds(1)));
        }
        cluster.runFor(ofSeconds(6));
        stream.moveAndAwaitSettled(dice.pick(cluster.nodes()).name());

        for (boolean anyShown = true; anyShown; cluster.runFor(ofMillis(200))) {
            long beganNanos = now(cluster);
            List<String> shown = stream.readAll();
            for (Stored event : stored) {
                if (shown.contains(event.text)) {
                    assertThat(Duration.ofNanos(beganNanos - event.answeredNanos))
                            .as(event.text)
                            .isLessThan(AGE.plusSeconds(1));
                } else {
                    assertThat(Duration.ofNanos(now(cluster) - event.calledNanos))
                            .as(event.text)
                            .isGreaterThan(AGE);
                }
            }
            anyShown = !shown.isEmpty();
        }
    }

    private static long now(SimulatedCluster cluster) {
        return cluster.world().nowNanos();
    }
}
