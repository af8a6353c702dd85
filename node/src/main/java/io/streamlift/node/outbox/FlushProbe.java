package io.streamlift.node.outbox;

import io.streamlift.node.loop.Turn;
import io.streamlift.node.pacing.DiskWindow;

/** Times a batch now and then that has little ahead of it, which gives the disk's latency apart from its queue. It writes nothing. */
public final class FlushProbe {
    private final JournalWriter journal;
    private final Turn turn;
    private boolean open;
    private long beganMillis;
    private long latelyMillis;

    public FlushProbe(JournalWriter journal, Turn turn) {
        this.journal = journal;
        this.turn = turn;
    }

    /** Must be called regularly. Returns the latency of the slower probes of late, including one that is still waiting. */
    public long tick() {
        long backlogBytes = journal.backlogBytes();
        if (!open && backlogBytes > 0 && backlogBytes <= DiskWindow.SMALL_BACKLOG_BYTES) {
            open = true;
            beganMillis = turn.nowMillis();
            journal.afterAllDurable(() -> {
                open = false;
                latelyMillis = Math.max(turn.nowMillis() - beganMillis, latelyMillis * 3 / 4);
            });
        }
        return Math.max(latelyMillis, open ? turn.nowMillis() - beganMillis : 0);
    }
}
