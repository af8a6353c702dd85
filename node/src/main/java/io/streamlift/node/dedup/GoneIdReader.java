package io.streamlift.node.dedup;

import io.streamlift.node.log.StreamLog;
import io.streamlift.node.replica.Replica;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.GoneIds;
import java.util.function.Consumer;

/** Gathers a stream's {@link GoneIds} for a backup. A replica frees no event while it may be retried, so they are all in its log. */
public final class GoneIdReader {
    /** With more, the filter would hold nearly every id. */
    private static final int MAX_IDS = 256;

    private GoneIdReader() {}

    public static void read(DedupContext shard, Replica replica, long firstKept, Consumer<GoneIds> done) {
        StreamLog log = replica.log();
        long floor = log.floor();
        long sinceMillis = shard.clock.judged() - Limits.ID_MEMORY_MILLIS;
        if (firstKept <= floor
                || (firstKept <= log.memoryStart()
                        && shard.birthOf(replica, log.memoryStart() - 1, log.sealedTimeMillis()) < sinceMillis)) {
            done.accept(GoneIds.NONE);
            return;
        }
        long from = Math.max(floor, firstKept - MAX_IDS);
        shard.history.events(replica, from, firstKept, true, Limits.PAGE_BYTES, () -> true, events -> {
            long position = firstKept - events.count();
            GoneIds ids = position > floor ? GoneIds.ANY : GoneIds.NONE;
            for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset), position++) {
                // An old event proves all before it old.
                ids = shard.birthOf(replica, position, events, offset) < sinceMillis
                        ? GoneIds.NONE
                        : ids.with(events, offset);
            }
            done.accept(ids);
        });
    }
}
