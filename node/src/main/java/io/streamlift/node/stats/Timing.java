package io.streamlift.node.stats;

import java.util.Locale;

/** A wait of which nodes keep a histogram. The prepare, flush and peers stages of an append add up to its duration. */
public enum Timing {
    /** From when a shard took an append up until it answered, or gave up. */
    APPEND_DURATION,

    /** Before that: from when the append was read from its socket until its shard took it up. */
    APPEND_QUEUE,

    /** Until it was written to the log: loading the replica and its ids, or an election. */
    APPEND_PREPARE,

    /** From then until this node had flushed it, or until the answer if a majority was quicker. */
    APPEND_FLUSH,

    /** From that flush until the answer: the wait for followers or witnesses. */
    APPEND_PEERS,

    /** From when a loop handed a batch to the journal until it heard of the flush, whether as leader or as follower. */
    JOURNAL_FLUSH,

    /** How late a loop ran its tick. That samples what any input waits for the loop, also inside a socket. */
    LOOP_DELAY;

    /** The name in reports. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
