package io.streamlift.node.pacing;

import io.streamlift.protocol.client.Response;

/**
 * The window that keeps the queue for one shard's disk short. A disk that is slow to answer needs a wide window, and one that is short
 * of bandwidth a narrow one. As in TCP Vegas, they are told apart by how much longer a batch waits than one that found no queue.
 * See journal/bugs/first-seconds-of-an-overload.md.
 */
public final class DiskWindow {
    /** With no more than this unflushed, there is no queue to speak of. */
    public static final long SMALL_BACKLOG_BYTES = 256 << 10;

    /** A batch waits for the flush that is under way and for its own, and one that found no queue may have waited only for its own. */
    private static final double TOLERATED_BASE_WAITS = 2.5;

    /** A queue grows from flush to flush. A long wait after one as short as this is a stall, which no window would shorten. */
    private static final long PROMPT_MILLIS = 50;

    /** After this long without a cut, the window may have grown far beyond what clients use. */
    private static final long EPISODE_MILLIS = 1_000;

    /**
     * What a shard knows of its journal at a tick.
     *
     * @param waitMillis the longest that a batch has waited for the journal since the last tick
     * @param lastWaitMillis how long the last batch that was flushed had waited
     * @param baseMillis how long batches have lately waited that found no queue
     * @param busiestConnection the most room in the window that one connection has taken since the last tick
     */
    public record Sample(
            long elapsedMillis,
            long waitMillis,
            long lastWaitMillis,
            long baseMillis,
            long backlogBytes,
            int busiestConnection) {
        private boolean showsQueue() {
            return backlogBytes > SMALL_BACKLOG_BYTES && lastWaitMillis > PROMPT_MILLIS && busiestConnection > 0;
        }
    }

    private volatile double window = Response.Window.MOST;
    private long sinceCutMillis = EPISODE_MILLIS;

    void tick(Sample sample, int shards, double floor) {
        double toleratedMillis =
                Math.max(LoadMonitor.TOLERATED_DISK_MILLIS, TOLERATED_BASE_WAITS * sample.baseMillis());
        double slack = toleratedMillis / Math.max(1, sample.waitMillis());
        // A change shows only after two waits, so it is spread over that time.
        double factor = StrictMath.pow(slack, Math.min(1, sample.elapsedMillis() / (2 * toleratedMillis)));
        double next = window;
        sinceCutMillis += sample.elapsedMillis();
        if (slack >= 1) {
            next *= factor;
        } else if (sample.showsQueue()) {
            if (sinceCutMillis >= EPISODE_MILLIS) {
                // Cutting room that nobody uses would take so long that the disk would seem to have stalled.
                next = Math.min(next, (double) shards * sample.busiestConnection());
            }
            next *= factor;
            sinceCutMillis = 0;
        }
        window = Math.clamp(next, floor, Response.Window.MOST);
    }

    void reset() {
        window = Response.Window.MOST;
    }

    double window() {
        return window;
    }
}
