package io.streamlift.registry.server;

import io.streamlift.protocol.cluster.ViewChange;
import io.streamlift.protocol.registry.RegistryReply;

/**
 * Bounds how fast large changes of the view are sent. Thousands of nodes that all lack one would take gigabytes a second. Their heartbeats
 * would then wait, they would be marked down, and that would be the next large change. See journal/bugs/views-for-5000-nodes.md.
 *
 * <p>A heartbeat whose answer is withheld has been heard all the same, and its node takes the answer for lost. Any thread may use this.
 */
final class ViewRation {
    /** Nodes and slots. A node that has caught up is not held back again by a trickle of changes. */
    private static final int ALWAYS_SENT = 256;

    /** About 70 MB of whole views, and enough to send one to each of 240 nodes at once. */
    static final int ENTRIES_A_SECOND = 4_000_000;

    private static final RegistryReply WITHHELD =
            new RegistryReply.Unavailable("the registry is sending its view to other nodes");

    private double allowance = ENTRIES_A_SECOND;
    private long refilledNanos;

    ViewRation(long nowNanos) {
        refilledNanos = nowNanos;
    }

    /** Returns what is to be sent for that reply. */
    RegistryReply admit(RegistryReply reply, long nowNanos) {
        ViewChange change = reply instanceof RegistryReply.Pulse pulse ? pulse.view() : null;
        return change == null || change.size() <= ALWAYS_SENT || take(change.size(), nowNanos) ? reply : WITHHELD;
    }

    private synchronized boolean take(int entries, long nowNanos) {
        allowance =
                Math.min(ENTRIES_A_SECOND, allowance + (double) (nowNanos - refilledNanos) * ENTRIES_A_SECOND / 1e9);
        refilledNanos = nowNanos;
        if (allowance <= 0) {
            return false;
        }
        allowance -= entries;
        return true;
    }
}
