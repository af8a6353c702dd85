package io.streamlift.server.loop;

import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** What a loop pays for whatever it carries. Any thread may count and read. */
public final class LoopCounters {
    public final LongAdder peerFrames = new LongAdder();
    public final LongAdder clientFrames = new LongAdder();
    final LongAdder turns = new LongAdder();

    /** Adds them to the metrics of those names. */
    public void addTo(Map<String, Long> metrics) {
        metrics.merge("peer_frames_sent_total", peerFrames.sum(), Long::sum);
        metrics.merge("client_frames_sent_total", clientFrames.sum(), Long::sum);
        metrics.merge("loop_turns_total", turns.sum(), Long::sum);
    }
}
