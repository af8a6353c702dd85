package io.streamlift.sim.swarm;

import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Makes every flush on every node slow, under a wave and appends of which a few are large. The wave must end, and every append be stored. */
final class SlowFlushes {
    private static final String PREFIX = "slow-flushes/";
    private static final int LARGE_BYTES = 500_000;
    private static final int MIDDLING_BYTES = 20_000;

    /** A large append takes four simulated segments, so slower disks would be offered more than they can write. */
    private static final int LONGEST_STEP_FOR_LARGE_MILLIS = 350;

    private static final Duration PERIOD = Duration.ofMillis(100);
    private static final int MOST_APPENDS = 1_200;

    private SlowFlushes() {}

    /** At least three nodes must take streams. */
    static void play(SimulatedCluster cluster, Dice dice) {
        List<SimStream> streams = IntStream.range(0, dice.between(1, 10))
                .mapToObj(i -> cluster.stream(PREFIX + i))
                .toList();
        streams.forEach(stream -> stream.appendAndAwaitAck("first"));
        Duration step = dice.spread(Duration.ofMillis(50), Duration.ofSeconds(1));
        int largeBytes = step.toMillis() <= LONGEST_STEP_FOR_LARGE_MILLIS ? LARGE_BYTES : MIDDLING_BYTES;
        cluster.world().note("seed", "each step of a flush takes up to " + step.toMillis() + " ms");
        cluster.count("slow_flush_drills");
        for (SimNode node : cluster.nodes()) {
            node.disk().slowTo(step.dividedBy(2), step);
        }

        long wave = cluster.startWave(WaveSpec.of(
                        Selection.ofPrefix(PREFIX), streams.getFirst().record().factor() == 3 ? 2 : 3)
                .withExistingOnly(true));
        List<CompletableFuture<SimClient.Outcome>> outcomes = new ArrayList<>();
        while (!cluster.wave(wave).hasEnded()) {
            if (outcomes.size() == MOST_APPENDS) {
                throw new Violation("progress", "a wave does not end on disks that are only slow");
            }
            outcomes.add(dice.pick(streams).append("x".repeat(dice.chance(0.02) ? dice.between(1, largeBytes) : 50)));
            cluster.runFor(PERIOD);
        }
        if (!outcomes.stream().map(cluster::await).allMatch(SimClient.Outcome.STORED::equals)) {
            throw new Violation("P4", "an append was not stored on disks that are only slow");
        }
        cluster.healAndVerify();
    }
}
