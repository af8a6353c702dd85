package io.streamlift.sim.swarm;

import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.Violation;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Requires of a cluster that has been through its storms that no demotion outlasts its cause, that a slow leader gives its stream up
 * and gets it back, and that a paused one is replaced long before it counts as down.
 */
final class DemotionDrill {
    private static final String PREFIX = "demotion/";

    /** The longest that a node stays demoted, and time for its jitter to be forgotten. */
    private static final Duration TO_BE_RESTORED = Duration.ofMinutes(17);

    private static final Duration TO_BE_DEMOTED = Duration.ofSeconds(20);
    private static final Duration TO_HAND_BACK = Duration.ofSeconds(30);
    private static final Duration TO_TAKE_OVER = Duration.ofMillis(550);

    /** New processes are not demoted, and links remember their stalls. */
    private static final Duration TO_FORGET = Duration.ofSeconds(40);

    private final SimulatedCluster cluster;
    private final Dice dice;
    private final SimStream stream;

    DemotionDrill(SimulatedCluster cluster, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
        stream = cluster.stream(PREFIX + "stream");
    }

    /** At least three nodes must take streams. */
    void play() {
        cluster.count("demotion_drills");
        stream.appendAndAwaitAck("first");
        long wave = cluster.startWave(WaveSpec.of(Selection.ofPrefix(PREFIX), 3).withExistingOnly(true));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        cluster.runFor(TO_FORGET);
        require(TO_BE_RESTORED, () -> countDemoted() == 0, "a calm node stays demoted");
        SimNode preferred = cluster.node(stream.quorum().getFirst());
        require(TO_HAND_BACK, () -> leads(preferred), "a stream does not go to its first member");

        preferred.stutter(Duration.ofMillis(dice.between(12, 30)), dice.between(30, 50) / 100.0);
        require(TO_BE_DEMOTED, () -> countDemoted() == 1 && !leads(preferred), "a slow node keeps its stream");
        preferred.stopStuttering();
        require(TO_BE_RESTORED, () -> countDemoted() == 0, "a node that has recovered stays demoted");
        require(TO_HAND_BACK, () -> leads(preferred), "a node that has recovered does not get its stream back");

        stream.appendAndAwaitAck("before the pause");
        cluster.runFor(Duration.ofMillis(dice.between(0, 300)));
        preferred.pause();
        if (!cluster.world().runUntil(stream.append("in the pause")::isDone, TO_TAKE_OVER)) {
            throw new Violation("progress", "a paused leader is not replaced within " + TO_TAKE_OVER);
        }
        cluster.healAndVerify();
    }

    /** Appends once a second until the condition holds. */
    private void require(Duration limit, BooleanSupplier condition, String problem) {
        long untilNanos = cluster.world().nowNanos() + limit.toNanos();
        while (!condition.getAsBoolean()) {
            if (cluster.world().nowNanos() > untilNanos) {
                throw new Violation("progress", problem);
            }
            stream.appendAndAwaitAck("meanwhile");
            cluster.runFor(Duration.ofSeconds(1));
        }
    }

    private boolean leads(SimNode node) {
        return stream.inspectOn(node.name()).leading();
    }

    private long countDemoted() {
        return cluster.nodes().stream()
                .filter(node -> node.isServing() && node.stats().getOrDefault("demoted", 0L) == 1)
                .count();
    }
}
