package io.streamlift.node.dedup;

import io.streamlift.node.replica.Replica;
import io.streamlift.storage.SealedIds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sealed ids that a leader has lately read to confirm retries, a chunk's at a time. A stream's appends wait in order behind each search.
 * So retries that come in a run share one read, and those that are scattered have theirs begun while they wait.
 */
final class IdPages {
    /** How many retries may have their reads begun ahead. Twice as many pages are kept. */
    static final int AHEAD = 16;

    /** A chunk that a busy stream seals has fewer. */
    private static final int MAX_PAGE_IDS = 1 << 13;

    private static final int ID_BYTES = 2 * Long.BYTES + 1;

    private final DedupContext shard;
    private final Replica replica;
    private final ArrayDeque<SealedIds> pages = new ArrayDeque<>(1);
    private final List<Long> beingRead = new ArrayList<>();
    private long sizeBytes;

    IdPages(DedupContext shard, Replica replica) {
        this.shard = shard;
        this.replica = replica;
    }

    @Nullable
    SealedIds holding(long position) {
        for (SealedIds page : pages) {
            if (position >= page.firstPosition() && position < page.firstPosition() + page.count()) {
                return page;
            }
        }
        return null;
    }

    void keep(SealedIds page) {
        if (page.count() <= MAX_PAGE_IDS && holding(page.firstPosition()) == null) {
            pages.add(page);
            sizeBytes += (long) ID_BYTES * page.count();
            if (pages.size() > 2 * AHEAD) {
                sizeBytes -= (long) ID_BYTES * pages.remove().count();
            }
        }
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
