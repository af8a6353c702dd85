package io.streamlift.sim.swarm;

import io.streamlift.sim.world.Dice;

/**
 * What lasts through all the storms of a seed, beside its faults.
 *
 * @param fullCaches every replica is evicted as soon as it may be
 * @param lateShare the share of lookups and changes of records that are answered late
 * @param rot one node's history keeps getting damaged while streams grow, shrink and move; no other disk is harmed
 */
record Hardships(boolean fullCaches, double lateShare, boolean rot) {
    /** The dice are not the world's, so that a seed with no hardship runs as it would without them. */
    static Hardships draw(Dice dice) {
        boolean fullCaches = dice.chance(0.12);
        boolean late = dice.chance(fullCaches ? 0.6 : 0.08);
        return new Hardships(fullCaches, late ? dice.between(1, 6) / 10.0 : 0, dice.chance(0.1));
    }

    /** Only what is sealed can be evicted or rot, and a storm is too short for that to happen within it. */
    boolean needsSealedStreams() {
        return fullCaches || rot;
    }
}
