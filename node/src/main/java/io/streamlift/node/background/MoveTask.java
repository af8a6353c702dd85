package io.streamlift.node.background;

import io.streamlift.node.pacing.RateLimits;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.WorkItem;

/**
 * One stream of a job.
 *
 * @param order its place among all that the shard has taken, which is negative if it goes before all others
 * @param knownBytes what its move will copy, or 0 if that is not known yet
 * @param done tells the job's pass to wait for it no longer
 */
record MoveTask(WorkItem item, Job job, long order, long knownBytes, Runnable done) {
    /** The streams that wait for the same other nodes. Those that are left for the next pass still take their turn, which bounds a pass's pace. */
    record Route(NodeList nodes, boolean urgent, boolean active, boolean due, long cappedBy, boolean leftForLater) {}

    /** The order of the first idle stream, which is more than a shard will ever take. */
    static final long FIRST_USUAL_ORDER = 1L << 60;

    boolean ahead() {
        return order < 0;
    }

    boolean active() {
        return !ahead() && order < FIRST_USUAL_ORDER;
    }

    boolean urgent() {
        return job.kind() == Job.Kind.REPAIR;
    }

    /** A job that finishes a paused wave's moves is given that wave's plans as soon as it is resumed. */
    long wave() {
        return urgent() ? 0 : job.id();
    }

    /** The job whose cap applies. */
    long cappedBy() {
        return urgent() ? RateLimits.EXEMPT : job.id();
    }

    boolean due() {
        return job.millisLeft() > 0;
    }

    NodeList newcomers() {
        return item.target().filter(node -> !item.record().quorum().contains(node));
    }

    /** A repair goes by its new members alone. With the surviving ones too, a sender would have a hundred routes. */
    Route route(int self) {
        NodeList nodes = urgent() ? newcomers() : item.target().filter(node -> node != self);
        return new Route(nodes, urgent(), active(), due(), cappedBy(), false);
    }
}
