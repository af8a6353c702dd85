package io.streamlift.node.pacing;

import io.streamlift.protocol.cluster.NodeList;

/**
 * Says which budgets a piece of background work draws on.
 *
 * @param nodes the other nodes that it goes to
 * @param urgent whether it restores a replica, and so goes ahead of waves and may draw on the floors for repair
 * @param due whether it may draw on the floor of a deadline
 * @param job the one whose {@link RateLimits cap} applies
 */
record Demand(NodeList nodes, boolean urgent, boolean due, long job) {
    Demand {
        due &= !urgent;
        job = urgent ? RateLimits.EXEMPT : job;
    }

    /** Work that has no cap and no deadline, and is not charged to any other node. */
    static Demand local(boolean urgent) {
        return new Demand(NodeList.EMPTY, urgent, false, RateLimits.EXEMPT);
    }
}
