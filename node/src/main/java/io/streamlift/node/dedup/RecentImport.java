package io.streamlift.node.dedup;

import io.streamlift.node.log.Births;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.protocol.Limits;

/**
 * The events that were imported so lately that their writers may still retry them. Only their own times say how old they are, and a
 * slow clock may have given them those.
 *
 * @param from the position of the first
 * @param storedMillis a reading of the age clock by which all had been stored here
 */
public record RecentImport(long from, long storedMillis) {
    static final RecentImport NONE = new RecentImport(Long.MAX_VALUE, Long.MIN_VALUE);

    public static RecentImport of(ShardContext shard, Replica replica) {
        long sinceMillis = shard.clock.judged() - Limits.ID_MEMORY_MILLIS;
        RecentImport found = NONE;
        for (Births.Mark mark : replica.state().births().marks()) {
            long stored = shard.clock.history().importedBy(mark);
            if (stored >= sinceMillis) {
                found = new RecentImport(Math.min(found.from, mark.position()), Math.max(found.storedMillis, stored));
            }
        }
        return found;
    }

    boolean exists() {
        return from != NONE.from;
    }
}
