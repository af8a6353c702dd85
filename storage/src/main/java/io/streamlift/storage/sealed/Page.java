package io.streamlift.storage.sealed;

import io.streamlift.storage.Chunk;
import io.streamlift.storage.CompressedBlock;
import io.streamlift.storage.table.BlockCache;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.UnreadableException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One read of consecutive chunks. It plans from the indexes first, so that neighbours on disk are fetched together. */
final class Page {
    private static final int MAX_FETCH_BYTES = 256 << 10;

    /** ZGC takes a larger array from a page of another size. */
    private static final int MAX_SCRATCH_BYTES = 240 << 10;

    /** Each thread's buffer for extents. Their chunks are copied out of it, so a page leaves half as much garbage. */
    private static final ThreadLocal<byte[]> SCRATCH = ThreadLocal.withInitial(() -> new byte[0]);

    private final ChunkFinder finder;
    private final long from;
    private final long toExclusive;
    private final boolean backward;
    private final int maxBytes;
    /** In the order of reading. */
    private final List<Chunk> chunks = new ArrayList<>();

    private final BlockCache blocks = new BlockCache();
    private long takenBytes;

    Page(ChunkFinder finder, long from, long toExclusive, boolean backward, int maxBytes) {
        this.finder = finder;
        this.from = from;
        this.toExclusive = toExclusive;
        this.backward = backward;
        this.maxBytes = maxBytes;
    }

    /** The chunks in rising order. */
    List<Chunk> read() {
        for (Place damaged; (damaged = fetch(plan())) != null; ) {
            finder.reject(damaged);
        }
        if (backward) {
            Collections.reverse(chunks);
        }
        return chunks;
    }

    /** What would complete the page, if all of it is intact. */
    private List<Place> plan() {
        List<Place> places = new ArrayList<>();
        boolean begun = !chunks.isEmpty();
        long low = begun ? chunks.getLast().firstPosition() : toExclusive;
        long high = begun ? chunks.getLast().endPosition() : from;
        for (long bytes = takenBytes;
                !begun || (bytes < maxBytes && (backward ? low > from : high < toExclusive));
                begun = true) {
            Place place = finder.holding(backward ? low - 1 : high, begun);
            if (place == null) {
                break;
            }
            places.add(place);
            bytes += place.sizeBytes();
            low = place.first();
            high = place.end();
        }
        return places;
    }

    /** Takes the chunks up to the first that is damaged, and returns that one. */
    private @Nullable Place fetch(List<Place> places) {
        prefetch(places);
        for (int start = 0, end; start < places.size(); start = end) {
            end = start + 1;
            if (places.get(start) instanceof Place.Buffered buffered) {
                take(buffered.chunk(), buffered.sizeBytes());
                continue;
            }
            int bytes = places.get(start).sizeBytes();
            for (;
                    end < places.size() && bytes < MAX_FETCH_BYTES && adjoin(places.get(end - 1), places.get(end));
                    end++) {
                bytes += places.get(end).sizeBytes();
            }
            Entry lowest = entryOf(places.get(backward ? end - 1 : start));
            byte[] extents = readTogether(lowest, entryOf(places.get(backward ? start : end - 1)));
            for (Place place : places.subList(start, end)) {
                Entry entry = entryOf(place);
                Chunk chunk = extents == null
                        ? ChunkFormat.read(entry)
                        : ChunkFormat.decode(entry, extents, entry.offset() - lowest.offset(), blocks);
                if (chunk == null) {
                    return place;
                }
                take(chunk, place.sizeBytes());
            }
            if (extents != null && !backward) {
                attachBlocks(places.subList(start, end), extents);
            }
        }
        return null;
    }

    /** Has the disk fetch the scattered parts of a page together. The first is about to be read anyway. */
    private void prefetch(List<Place> places) {
        int budget = MAX_FETCH_BYTES;
        for (int start = 0, end; start < places.size() && budget > 0; start = end) {
            end = start + 1;
            if (places.get(start) instanceof Place.Stored) {
                while (end < places.size() && adjoin(places.get(end - 1), places.get(end))) {
                    end++;
                }
                Entry lowest = entryOf(places.get(backward ? end - 1 : start));
                int bytes = spanBytes(lowest, entryOf(places.get(backward ? start : end - 1)));
                budget -= bytes;
                if (start > 0) {
                    lowest.prefetch(bytes);
                }
            }
        }
    }

    private static int spanBytes(Entry lowest, Entry highest) {
        return highest.offset() + highest.extentBytes() - lowest.offset();
    }

    /** Finds the blocks that lie wholly among the last chunks that were taken. The extents begin with that of the first place. */
    private void attachBlocks(List<Place> places, byte[] extents) {
        List<Chunk> taken = chunks.subList(chunks.size() - places.size(), chunks.size());
        for (int start = 0, end; start < places.size(); start = end) {
            Entry first = entryOf(places.get(start));
            int bytes = 0;
            for (end = start; end < places.size() && entryOf(places.get(end)).offset() == first.offset(); end++) {
                bytes += places.get(end).sizeBytes();
            }
            if (bytes == first.blockBytes()) {
                int at = first.offset() - entryOf(places.getFirst()).offset();
                CompressedBlock.attach(
                        Arrays.copyOfRange(extents, at, at + first.extentBytes()), taken.subList(start, end));
            }
        }
    }

    /** Valid until this thread's next call. Null if the disk refuses, in which case only some of the chunks may be affected. */
    private static byte @Nullable [] readTogether(Entry lowest, Entry highest) {
        int bytes = spanBytes(lowest, highest);
        byte[] extents = bytes > MAX_SCRATCH_BYTES ? new byte[bytes] : scratchFor(bytes);
        try {
            lowest.readInto(extents, bytes);
            return extents;
        } catch (UnreadableException e) {
            return null;
        }
    }

    private static byte[] scratchFor(int bytes) {
        if (SCRATCH.get().length < bytes) {
            SCRATCH.set(new byte[Math.min(MAX_SCRATCH_BYTES, bytes + bytes / 2)]);
        }
        return SCRATCH.get();
    }

    private void take(Chunk chunk, int bytes) {
        chunks.add(chunk);
        takenBytes += bytes;
    }

    private boolean adjoin(Place earlier, Place later) {
        return later instanceof Place.Stored stored
                && (backward
                        ? entryOf(earlier).follows(stored.entry())
                        : stored.entry().follows(entryOf(earlier)));
    }

    private static Entry entryOf(Place place) {
        return ((Place.Stored) place).entry();
    }
}
