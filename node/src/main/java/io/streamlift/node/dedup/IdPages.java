package io.streamlift.node.dedup;

import io.streamlift.node.replica.Replica;
import io.streamlift.storage.SealedIds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The sealed ids that a leader has lately read to confirm retries, a chunk's at a time. A stream's appends wait in order behind each search.
 * So retries that come in a run share one read, and those that are scattered have theirs begun while they wait.
 */
final class IdPages {
    /** How many retries may have their reads begun ahead. Twice as many pages are always kept. */
    static final int AHEAD = 16;

    /** A chunk that a busy stream seals has fewer. */
    private static final int MAX_PAGE_IDS = 1 << 13;

    private static final int ID_BYTES = 2 * Long.BYTES + 1;

    /** More are kept in memory that is to spare. Retries that have piled up come in no order, and this is half a minute of a hot stream. */
    private static final long MOST_BYTES = ID_BYTES << 17;

    /** What a page takes besides its ids. */
    private static final int PAGE_BYTES = 128;

    private final DedupContext shard;
    private final Replica replica;
    private final ArrayDeque<SealedIds> oldestFirst = new ArrayDeque<>(1);
    private final TreeMap<Long, SealedIds> byPosition = new TreeMap<>();
    private final List<Long> beingRead = new ArrayList<>();
    private long sizeBytes;

    IdPages(DedupContext shard, Replica replica) {
        this.shard = shard;
        this.replica = replica;
    }

    @Nullable
    SealedIds holding(long position) {
        Map.Entry<Long, SealedIds> below = byPosition.floorEntry(position);
        return below != null && position < below.getKey() + below.getValue().count() ? below.getValue() : null;
    }

    void keep(SealedIds page) {
        if (page.count() <= MAX_PAGE_IDS && holding(page.firstPosition()) == null) {
            oldestFirst.add(page);
            byPosition.put(page.firstPosition(), page);
            sizeBytes += sizeOf(page);
            while (oldestFirst.size() > 2 * AHEAD && (sizeBytes > MOST_BYTES || !shard.idBudget.hasRoomToSpare())) {
                SealedIds oldest = oldestFirst.remove();
                byPosition.remove(oldest.firstPosition());
                sizeBytes -= sizeOf(oldest);
            }
        }
    }

    private static long sizeOf(SealedIds page) {
        return PAGE_BYTES + (long) ID_BYTES * page.count();
    }

    /** Begins to read the page of that position, if it is sealed. Damage is left for the search to find. */
    void readAhead(long position) {
        if (position >= replica.log().floor()
                && position < replica.log().memoryStart()
                && beingRead.size() < AHEAD
                && !beingRead.contains(position)
                && holding(position) == null) {
            beingRead.add(position);
            shard.history.ids(replica, position, position + 1, Long.MIN_VALUE, 1, () -> true, read -> {
                beingRead.remove(Long.valueOf(position));
                read.forEach(this::keep);
            });
        }
    }

    long sizeBytes() {
        return sizeBytes;
    }
}
