package io.streamlift.registry.table;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * A node's latest run of processes that each crashed soon after its boot. Such a node is never down for a whole grace period, and may
 * never seem down at all, but it is of no use to its quorums.
 *
 * @param sinceMillis when the first of them booted, by {@link Globals#nowMillis}
 * @param isLoop whether there have been several, over a whole grace period
 */
public record Restarts(int crashes, long sinceMillis, boolean isLoop) {
    public static final Restarts NONE = new Restarts(0, 0, false);

    private static final int LOOP_CRASHES = 3;
    private static final long LEAST_STEADY_MILLIS = 5_000;
    private static final long MOST_STEADY_MILLIS = 30_000;

    /** Whether the node's last process has run for long enough to end the run. */
    public static boolean isSteady(NodeEntry node, Globals globals) {
        return node.heardMillis - node.bootedMillis
                >= Math.clamp(globals.graceMillis, LEAST_STEADY_MILLIS, MOST_STEADY_MILLIS);
    }

    /** With the crash of a process that booted then. */
    public Restarts plus(long bootedMillis, Globals globals) {
        long since = crashes == 0 ? bootedMillis : sinceMillis;
        int count = Math.min(LOOP_CRASHES, crashes + 1);
        return new Restarts(count, since, count == LOOP_CRASHES && globals.nowMillis - since >= globals.graceMillis);
    }

    static Restarts read(WireReader in) {
        return new Restarts(in.varint(), in.varlong(), in.bool());
    }

    void write(WireWriter out) {
        out.varint(crashes);
        out.varint(sinceMillis);
        out.bool(isLoop);
    }
}
