package io.streamlift.storage.sealed;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.DamagedRange;
import io.streamlift.storage.SealedIds;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.NameFilter;
import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.UnreadableException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads chunks and ids. A damaged chunk is never fatal: a read stops short of it, and the node fetches the range again.
 *
 * <p>Mending leaves chunks that overlap. A list never mixes them: it ends where no intact chunk joins it exactly, and
 * the next read starts with whichever intact chunk holds the next position.
 */
public final class History {
    /** No chunk is much larger than an append, so one that holds a position is found within this much. */
    private static final int SEARCH_BYTES = 2 * Limits.MAX_APPEND_BYTES;

    private static final int STRETCH_BYTES = 256 << 10;

    private final SealedStore store;

    public History(SealedStore store) {
        this.store = store;
    }

    /** As {@link ShardStorage#readHistory}. */
    public List<Chunk> read(StreamName stream, long from, long toExclusive, boolean backward, int maxBytes) {
        return store.read(
                layers -> Erasures.mask(layers, stream, read(layers, stream, from, toExclusive, backward, maxBytes)));
    }

    /** As {@link ShardStorage#readIds}. Stored ids only save work: where they are missing, the chunks have them too. */
    public List<SealedIds> readIds(StreamName stream, long from, long toExclusive, long sinceMillis, int maxIds) {
        return store.read(layers -> readIds(layers, stream, from, toExclusive, sinceMillis, maxIds));
    }

    /** Checks the next stretch of a range, and returns how far it is intact: to {@code from} if that is damaged. */
    public long verifySome(StreamName stream, long from, long toExclusive) {
        return store.read(layers -> verifySome(layers, stream, from, toExclusive));
    }

    /**
     * Where to go on reading after a position that cannot be read: the next at which a stored chunk begins or ends, or
     * {@link Long#MAX_VALUE} if none does. It reads only indexes, and passes over those that are damaged.
     */
    public long nextBoundary(StreamName stream, long position) {
        return store.read(layers -> {
            long next = Long.MAX_VALUE;
            for (SortedRun run : layers.history()) {
                next = Math.min(next, nextBoundary(run, stream.utf8(), position));
            }
            return next;
        });
    }

    private static long nextBoundary(SortedRun run, byte[] name, long position) {
        try {
            Entry entry = run.mayHold(name, NameFilter.hash(name)) ? run.find(name, Kind.CHUNK, position + 1) : null;
            if (entry == null) {
                return Long.MAX_VALUE;
            }
            return entry.first() > position ? entry.first() : entry.end();
        } catch (DamagedException | UnreadableException e) {
            return Long.MAX_VALUE;
        }
    }

    /**
     * Whether other entries of the runs hold an intact copy of all that is kept of a chunk, so that it can be left out. The chunk
     * itself does not count, nor do those that are left out already, even if they should read as intact this time.
     */
    public boolean isDurablyMended(Entry chunk, List<Entry> leftOut) {
        Predicate<Entry> stays =
                other -> !other.isSameAs(chunk) && leftOut.stream().noneMatch(other::isSameAs);
        return store.read(layers -> {
            long at = Math.max(chunk.first(), layers.durable().truncatedBelow(chunk.stream()));
            for (long before = -1; at > before && at < chunk.end(); ) {
                before = at;
                at = endOfIntactChunk(layers.durable(), chunk.stream(), at, stays);
            }
            return at >= chunk.end();
        });
    }

    /** What cannot be read of a range that was found damaged, or null if it has since been mended or deleted. */
    public @Nullable DamagedRange stillDamaged(DamagedRange range) {
        return stillDamaged(range, layers -> layers);
    }

    /** Whether a merge would still stop at the range. Only a mend or a deletion that has been spilled lets it pass. */
    public boolean isDurablyDamaged(DamagedRange range) {
        return stillDamaged(range, Layers::durable) != null;
    }

    private @Nullable DamagedRange stillDamaged(DamagedRange range, UnaryOperator<Layers> counted) {
        return store.<@Nullable DamagedRange>read(all -> {
            Layers layers = counted.apply(all);
            long from = Math.max(range.from(), layers.truncatedBelow(range.stream()));
            long at = intactEnd(layers, range.stream(), from, range.toExclusive());
            boolean damaged = at < range.toExclusive()
                    && new ChunkFinder(layers, range.stream(), at, at + 1, false, 1, SEARCH_BYTES).holding(at, false)
                            != null;
            return damaged ? new DamagedRange(range.stream(), at, range.toExclusive()) : null;
        });
    }

    /** The end of an eligible stored chunk that holds the position and is intact, or the position if there is none. */
    private static long endOfIntactChunk(Layers layers, StreamName stream, long position, Predicate<Entry> eligible) {
        ChunkFinder finder = new ChunkFinder(layers, stream, position, position + 1, false, 1, SEARCH_BYTES);
        for (Place place; (place = finder.holding(position, false)) != null; finder.reject(place)) {
            if (place instanceof Place.Stored(var _, var entry)
                    && eligible.test(entry)
                    && ChunkFormat.read(entry) != null) {
                return entry.end();
            }
        }
        return position;
    }

    private static long intactEnd(Layers layers, StreamName stream, long from, long toExclusive) {
        long at = from;
        for (long before = -1; at > before && at < toExclusive; at = verifySome(layers, stream, at, toExclusive)) {
            before = at;
        }
        return at;
    }

    private static long verifySome(Layers layers, StreamName stream, long from, long toExclusive) {
        List<Chunk> chunks = read(layers, stream, from, toExclusive, false, STRETCH_BYTES);
        return Math.min(toExclusive, chunks.isEmpty() ? from : chunks.getLast().endPosition());
    }

    private static List<Chunk> read(
            Layers layers, StreamName stream, long from, long toExclusive, boolean backward, int maxBytes) {
        if (from >= toExclusive) {
            return List.of();
        }
        ChunkFinder quick = new ChunkFinder(layers, stream, from, toExclusive, backward, maxBytes, 0);
        List<Chunk> chunks = new Page(quick, from, toExclusive, backward, maxBytes).read();
        if (!chunks.isEmpty()) {
            return chunks;
        }
        ChunkFinder thorough = new ChunkFinder(layers, stream, from, toExclusive, backward, maxBytes, SEARCH_BYTES);
        return new Page(thorough, from, toExclusive, backward, maxBytes).read();
    }

    private static List<SealedIds> readIds(
            Layers layers, StreamName stream, long from, long toExclusive, long sinceMillis, int maxIds) {
        List<SealedIds> newestFirst = new ArrayList<>();
        ChunkFinder finder = new ChunkFinder(layers, stream, from, toExclusive, true, STRETCH_BYTES, 0);
        long first = toExclusive;
        while (first > Math.max(from, toExclusive - maxIds)
                && (newestFirst.isEmpty() || newestFirst.getLast().firstTimeMillis() >= sinceMillis)) {
            SealedIds ids = idsAt(finder, stream, first - 1);
            if (ids == null) {
                finder = new ChunkFinder(layers, stream, from, first, true, SEARCH_BYTES, SEARCH_BYTES);
                ids = idsAt(finder, stream, first - 1);
            }
            if (ids == null) {
                break;
            }
            newestFirst.add(ids);
            first = ids.firstPosition();
        }
        return newestFirst;
    }

    private static @Nullable SealedIds idsAt(ChunkFinder finder, StreamName stream, long position) {
        for (Place place; (place = finder.holding(position, false)) != null; finder.reject(place)) {
            SealedIds ids = switch (place) {
                case Place.Buffered buffered -> ChunkIds.of(buffered.chunk());
                case Place.Stored(var run, var entry) -> storedIds(run, stream, entry);
            };
            if (ids != null) {
                return ids;
            }
        }
        return null;
    }

    private static @Nullable SealedIds storedIds(SortedRun run, StreamName stream, Entry chunk) {
        Entry beside =
                chunk.length() < ChunkIds.WORTH_STORING_BYTES ? null : run.find(stream.utf8(), Kind.IDS, chunk.end());
        SealedIds ids = beside != null && beside.end() == chunk.end() ? ChunkIds.read(beside) : null;
        if (ids != null && ids.firstPosition() == chunk.first()) {
            return ids;
        }
        Chunk whole = ChunkFormat.read(chunk);
        return whole == null ? null : ChunkIds.of(whole);
    }
}
