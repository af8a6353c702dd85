package io.streamlift.node.batch;

/**
 * How fast background work may go, set by feedback: it rises while this shard and the peers it works on are at ease, and
 * is cut when they are strained. The floor ends every wave, however busy the node.
 */
final class Pace {
    private static final double FLOOR = 0.125;
    private static final double FIRST = 0.25;

    /** The pace is steady when this many appends in a thousand are slower than they should be, on the worst of many nodes. */
    static final double TOLERATED_PERMILLE = 16;

    private static final double GAIN_PER_TICK = 0.05;
    private static final double DEEPEST_CUT = 0.8;

    private double value = FIRST;
    private int worstPeerPermille;

    double value() {
        return value;
    }

    void observePeer(int permille) {
        worstPeerPermille = Math.max(worstPeerPermille, permille);
    }

    /**
     * Says whether the pace was cut.
     *
     * @param used the pace at which work was really done since the last call
     * @param limited whether any had to wait
     */
    boolean steer(int ownPermille, double used, boolean limited) {
        int permille = Math.max(ownPermille, worstPeerPermille);
        double factor = Math.max(DEEPEST_CUT, 1 + GAIN_PER_TICK * (1 - permille / TOLERATED_PERMILLE));
        worstPeerPermille = 0;
        if (factor < 1 && used > 0) {
            value = Math.max(FLOOR, value * factor);
            return true;
        }
        if (value > 2 * used && value > FIRST) {
            // The pace never stays far ahead of what is used, or a cut would take many ticks to bite.
            value = Math.max(FIRST, value * (1 - GAIN_PER_TICK / 2));
        } else if (limited || value < FIRST) {
            value *= Math.max(1, factor);
        }
        return false;
    }
}
