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
import java.util.List;
import java.util.stream.IntStream;

/**
 * Fills one disk under many busy streams at factor 3, while another node spills slowly and a few appends are large. Every append must be
 * stored, the full node must not be sent events again and again, and a wave must end without it.
 */
final class FullDisk {
    private static final String PREFIX = "full-disk/";
    private static final int LARGE_BYTES = 500_000;

    private final SimulatedCluster cluster;
    private final Dice dice;
    private final List<SimStream> streams;

    FullDisk(SimulatedCluster cluster, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
        streams = IntStream.range(0, dice.between(10, 60))
                .mapToObj(i -> cluster.stream(PREFIX + i))
                .toList();
    }

    /** At least three nodes must take streams. */
    void play() {
        appendToAll(0);
        moveToFactor(3);

        SimNode full = cluster.node(dice.pick(streams.getFirst().quorum()));
        cluster.world().note("seed", "the disk of " + full + " fills");
        cluster.count("full_disk_drills");
        full.disk().fill();
        dice.pick(cluster.nodes()).disk().slowSpillsTo(Duration.ofMillis(dice.between(1, 30)));
        for (int round = 0; round < 4; round++) {
            appendToAll(1.0 / streams.size());
            cluster.runFor(Duration.ofMillis(dice.between(0, 1_500)));
        }

        cluster.runFor(Duration.ofSeconds(2));
        long shed = shedBy(full);
        appendToAll(0);
        cluster.runFor(Duration.ofSeconds(3));
        if (shedBy(full) > shed) {
            throw new Violation("progress", full + " is still sent events, though its disk has long been full");
        }

        moveToFactor(2);
        appendToAll(0);
        full.disk().unfill();
        cluster.healAndVerify();
    }

    private void appendToAll(double largeShare) {
        var outcomes = streams.stream()
                .map(stream -> stream.append("x".repeat(dice.chance(largeShare) ? dice.between(1, LARGE_BYTES) : 50)))
                .toList();
        for (int i = 0; i < streams.size(); i++) {
            SimClient.Outcome outcome = cluster.await(outcomes.get(i));
            if (outcome != SimClient.Outcome.STORED) {
                throw new Violation(
                        "P4", streams.get(i) + ": an append ended as " + outcome + ", though at most one disk is full");
            }
        }
    }

    private void moveToFactor(int factor) {
        long wave = cluster.startWave(
                WaveSpec.of(Selection.ofPrefix(PREFIX), factor).withExistingOnly(true));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
    }

    private static long shedBy(SimNode node) {
        return node.stats().getOrDefault("pieces_shed_total", 0L);
    }
}
