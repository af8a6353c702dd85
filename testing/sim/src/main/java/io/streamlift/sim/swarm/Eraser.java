package io.streamlift.sim.swarm;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.stream.Erasure;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.cluster.Wiping;
import io.streamlift.sim.world.Dice;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The application that erases events, in some of the seeds, and the operator who has nodes wipe their files. After each erasure it asks every
 * node, at its door, for an event that has just gone. It also appends events that only look like erasures.
 */
final class Eraser {
    private static final double SHARE_OF_SEEDS = 0.35;

    private final SimulatedCluster cluster;
    private final Mix mix;
    private final Load load;
    private final Dice dice;
    private final int erasuresPerStorm;
    private boolean storming;

    /** Its dice are not the world's, so that a seed in which it does nothing runs as it would without it. */
    Eraser(SimulatedCluster cluster, Mix mix, Load load, long seed) {
        this.cluster = cluster;
        this.mix = mix;
        this.load = load;
        this.dice = new Dice(Long.rotateLeft(~seed, 29));
        this.erasuresPerStorm = dice.chance(SHARE_OF_SEEDS) ? (int) dice.spread(1, 60) : 0;
        if (erasuresPerStorm > 0) {
            load.markPayloads();
        }
    }

    void beginStorm() {
        storming = true;
        for (int i = 0; i < erasuresPerStorm; i++) {
            later(mix.moment(dice), this::erase);
        }
        if (erasuresPerStorm > 0 && dice.chance(0.5)) {
            later(mix.moment(dice), () -> cluster.nodes().forEach(Wiping::begin));
        }
    }

    void endStorm() {
        storming = false;
    }

    /** The cluster must have been healed. The wipes that it only begins run into the next storm. */
    void wipeSometimes() {
        if (erasuresPerStorm > 0 && dice.chance(0.4)) {
            Wiping.require(cluster);
        } else if (erasuresPerStorm > 0) {
            cluster.nodes().forEach(Wiping::begin);
            cluster.runFor(Duration.ofSeconds(dice.between(0, 18)));
        }
    }

    private void erase() {
        SimStream stream = dice.chance(0.8) ? load.pickStream() : dice.pick(cluster.streams());
        int end = (int) stream.history().knownEnd();
        long[] positions = LongStream.generate(() -> dice.chance(0.5)
                        ? Math.max(0, end - dice.between(1, 4))
                        : dice.between(0, Math.max(0, end - 1)))
                .limit(dice.chance(0.8) ? dice.between(1, 3) : dice.spread(1, 200))
                .toArray();
        if (dice.chance(0.1)) {
            positions[0] = (long) end + dice.between(0, 3);
        }
        load.burst(stream);
        Append erasure = dice.chance(0.1)
                ? stream.history().prepare(List.of(Erasure.of(dice.uuid(), positions)), Request.ANY_POSITION)
                : stream.history().prepareErasure(dice.uuid(), positions);
        if (dice.chance(mix.doorShare())) {
            dice.pick(cluster.nodes()).door().append(stream, erasure, dice.chance(0.5));
            return;
        }
        dice.pick(cluster.clients()).append(stream, erasure, _ -> {
            later(Duration.ZERO, () -> probe(stream, positions[0]));
            later(mix.moment(dice), () -> probe(stream, positions[positions.length - 1]));
        });
    }

    private void probe(SimStream stream, long position) {
        for (SimNode node : cluster.nodes()) {
            node.door().readOne(stream, position, dice.chance(0.5), dice.chance(0.1));
        }
    }

    private void later(Duration delay, Runnable action) {
        cluster.world().after(delay, () -> {
            if (storming) {
                action.run();
            }
        });
    }
}
