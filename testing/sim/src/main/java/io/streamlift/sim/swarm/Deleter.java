package io.streamlift.sim.swarm;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import java.time.Duration;
import java.util.List;

/**
 * The application that truncates, deletes and sets limits, in some of the seeds. After each change it asks every node,
 * at its door, for what has just gone. Appends that expect the stream to exist race with its changes.
 */
final class Deleter {
    private static final double SHARE_OF_SEEDS = 0.4;

    /** The shortest is within what clocks may disagree by, the next just outside it, and the last is never reached. */
    private static final List<Long> AGES_MILLIS = List.of(1_000L, 35_000L, 3_600_000L);

    private final SimulatedCluster cluster;
    private final Mix mix;
    private final Load load;
    private final Dice dice;
    private final int changesPerStorm;
    private boolean storming;

    /** Its dice are not the world's, so that a seed in which it does nothing runs as it would without it. */
    Deleter(SimulatedCluster cluster, Mix mix, Load load, long seed) {
        this.cluster = cluster;
        this.mix = mix;
        this.load = load;
        this.dice = new Dice(~seed);
        this.changesPerStorm = dice.chance(SHARE_OF_SEEDS) ? (int) dice.spread(1, 40) : 0;
    }

    void beginStorm() {
        storming = true;
        for (int i = 0; i < changesPerStorm; i++) {
            later(mix.moment(dice), this::change);
        }
    }

    void endStorm() {
        storming = false;
    }

    /** Space comes back only after minutes. Storms that follow such a rest meet logs that have lost their beginnings. */
    void restSometimes() {
        if (changesPerStorm > 0 && dice.chance(0.4)) {
            cluster.verifySpaceComesBack();
        }
    }

    private void change() {
        SimStream stream = dice.chance(0.8) ? load.pickStream() : dice.pick(cluster.streams());
        long end = stream.history().knownEnd();
        long expected = dice.chance(0.3) ? end : Request.ANY_POSITION;
        load.burst(stream);
        RetentionChange change = pickChange(end);
        if (dice.chance(0.2)) {
            expected = Request.STREAM_EXISTS;
            change = new RetentionChange(Request.END, null, dice.chance(0.1));
        }
        if (change.limits() != null && end % 2 == 0) {
            change = change.onlyIn(Math.max(1, stream.record().epoch()));
        }
        for (int writers = dice.between(0, 4); writers > 0; writers--) {
            later(dice.spread(Duration.ofNanos(300_000), Duration.ofMillis(500)), () -> load.appendIfExists(stream));
        }
        dice.pick(cluster.clients()).retain(stream, expected, change, answer -> {
            if (answer instanceof Response.Retained retained) {
                later(Duration.ZERO, () -> probe(stream, retained.firstPosition()));
                later(mix.moment(dice), () -> probe(stream, retained.firstPosition()));
            }
        });
    }

    private RetentionChange pickChange(long end) {
        if (dice.chance(0.2)) {
            return new RetentionChange(Request.END, null, dice.chance(0.15));
        }
        if (dice.chance(0.1)) {
            return RetentionChange.NONE;
        }
        long before = dice.between(0, (int) end);
        if (dice.chance(0.5)) {
            return new RetentionChange(before, null, false);
        }
        long age = dice.chance(0.3) ? dice.pick(AGES_MILLIS) : Retention.UNLIMITED;
        long count = dice.chance(0.6) ? dice.spread(1, 100) : Retention.UNLIMITED;
        return new RetentionChange(dice.chance(0.2) ? before : 0, new RetentionChange.Limits(age, count), false);
    }

    private void probe(SimStream stream, long firstKept) {
        for (SimNode node : cluster.nodes()) {
            node.door().readOne(stream, Math.max(0, firstKept - 1), dice.chance(0.5), dice.chance(0.1));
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
