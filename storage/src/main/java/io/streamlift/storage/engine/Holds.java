package io.streamlift.storage.engine;

import java.util.ArrayDeque;
import java.util.Queue;

/** For each of one shard's unsealed batches, a journal position at or before it. The shard adds, the sealer removes. */
final class Holds {
    private final Queue<Long> positions = new ArrayDeque<>();
    private long released;

    synchronized void add(long position) {
        positions.add(position);
    }

    synchronized void releaseBelow(long batch) {
        for (; released < batch; released++) {
            positions.remove();
        }
    }

    /** Where a replay must start for this shard's sake. A shard with nothing unsealed holds nothing back. */
    synchronized long oldest() {
        Long oldest = positions.peek();
        return oldest == null ? Long.MAX_VALUE : oldest;
    }
}
