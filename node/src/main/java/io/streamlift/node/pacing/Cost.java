package io.streamlift.node.pacing;

/**
 * What a step of background work takes from each kind of budget. The unit is the work of copying one byte.
 *
 * @param repair from the shard's floor for repairs
 * @param capped from the operator's cap
 */
record Cost(double own, double eachTarget, double repair, double capped) {
    /** Starting a move or another election, for an empty stream as for a full one. A cap counts it, so as to hold back a wave of empty streams too. */
    static final Cost START = new Cost(Pacer.START_COST, Pacer.START_COST / 2.0, 2.0 * Pacer.START_COST, 4 << 10);

    /** Seeing to a replica that is behind or in doubt. It takes more of the floor for repairs, since a node that has just returned suffers from these. */
    static final Cost SETTLE = new Cost(Pacer.START_COST, 0, 4.0 * Pacer.START_COST, 0);

    /** Asking whether a copy that has left may be freed, and freeing it. */
    static final Cost CLEAN_UP = ofCopy(Pacer.START_COST / 6.0);

    static Cost ofCopy(double bytes) {
        return new Cost(bytes, bytes, bytes, bytes);
    }

    /** Reading history back takes no loop and no link. */
    static Cost ofRead(double bytes) {
        return ofCopy(bytes / 4);
    }
}
