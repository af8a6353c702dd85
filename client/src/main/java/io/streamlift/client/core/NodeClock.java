package io.streamlift.client.core;

import io.streamlift.protocol.client.Request;

/**
 * The least that a node's clock can show, on one connection. A reading was taken before it arrived here, so a deadline
 * that is counted from it errs on the early side.
 */
final class NodeClock {
    /** Two monotonic clocks drift apart by less than one part in this many. */
    private static final long DRIFT_DIVISOR = 1_000;

    /** A reading that is further behind than this is believed: the node's clock stops while its machine is suspended. */
    private static final long MAX_DISBELIEF_MILLIS = 10_000;

    /** So that the allowance for drift stays small on an idle connection. */
    private static final long REFRESH_MILLIS = 30_000;

    private long nodeMillis;
    private long readMillis;
    private long refreshedMillis;

    /** The node has accepted a connection, and counts from 0. */
    void start(long nowMillis) {
        nodeMillis = 0;
        readMillis = nowMillis;
        refreshedMillis = nowMillis;
    }

    /** A reading that was slow to arrive says less than an earlier one did. */
    void heard(long reading, long nowMillis) {
        nodeMillis = Math.max(reading, Math.min(at(nowMillis), reading + MAX_DISBELIEF_MILLIS));
        readMillis = nowMillis;
        refreshedMillis = nowMillis;
    }

    /** Whether to ask for a reading now. */
    boolean takeTurnToRefresh(long nowMillis) {
        boolean due = nowMillis - refreshedMillis >= REFRESH_MILLIS;
        refreshedMillis = due ? nowMillis : refreshedMillis;
        return due;
    }

    Request.Deadline deadlineAt(long ownMillis) {
        return new Request.Deadline(at(ownMillis));
    }

    private long at(long ownMillis) {
        long elapsed = Math.max(0, ownMillis - readMillis);
        return nodeMillis + elapsed - elapsed / DRIFT_DIVISOR;
    }
}
