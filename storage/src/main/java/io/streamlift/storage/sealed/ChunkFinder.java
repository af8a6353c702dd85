package io.streamlift.storage.sealed;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.NameFilter;
import io.streamlift.storage.table.RangeTombstone;
import io.streamlift.storage.table.RunCursor;
import io.streamlift.storage.table.SortedRun;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the chunks for one read, from indexes alone. It opens an older layer only when the newer ones lack a position,
 * so the last page of a stream costs nothing in the large old runs.
 */
final class ChunkFinder {
    /** One layer's chunks near the start of the read, by their ends. */
    private record Found(List<Place> places, long lowest) {}

    private final Layers layers;
    private final StreamName stream;
    private final long hash;
    private final long from;
    private final long toExclusive;
    private final boolean backward;
    private final long maxBytes;
    private final long searchBytes;
    private final List<Found> found = new ArrayList<>();
    private int nextLayer;
    private RangeTombstone cut = RangeTombstone.NONE;

    /** It looks {@code searchBytes} beyond the obvious, since a chunk that mends a hole sorts after those it spans. */
    ChunkFinder(
            Layers layers,
            StreamName stream,
            long from,
            long toExclusive,
            boolean backward,
            long maxBytes,
            long searchBytes) {
        this.layers = layers;
        this.stream = stream;
        this.from = from;
        this.toExclusive = toExclusive;
        this.backward = backward;
        this.maxBytes = maxBytes;
        this.searchBytes = searchBytes;
        hash = NameFilter.hash(stream.utf8());
    }

    /** A chunk that holds the position; if {@code joining}, as its first event, or its last if the read is backward. */
    @Nullable
    Place holding(long position, boolean joining) {
        for (int i = 0; i < found.size() || openNextLayer(); i++) {
            List<Place> places = found.get(i).places();
            for (int at = position < found.get(i).lowest() ? places.size() : firstEndingAfter(places, position);
                    at < places.size();
                    at++) {
                Place place = places.get(at);
                if (place.first() <= position
                        && (!joining || position == (backward ? place.end() - 1 : place.first()))) {
                    return place;
                }
            }
        }
        return null;
    }

    /** Forgets a chunk that turned out to be damaged. */
    void reject(Place place) {
        found.forEach(layer -> layer.places().remove(place));
    }

    /** Goes on to the next layer that has any chunks for this read, if there is one. */
    private boolean openNextLayer() {
        int buffers = layers.buffers().size();
        while (nextLayer < buffers + layers.history().size() && !cut.deletesAll()) {
            int layer = nextLayer++;
            List<Place> places = layer < buffers
                    ? placesIn(layers.buffers().get(layer))
                    : placesIn(layers.history().get(layer - buffers));
            if (!places.isEmpty()) {
                long lowest = Long.MAX_VALUE;
                for (Place place : places) {
                    lowest = Math.min(lowest, place.first());
                }
                found.add(new Found(places, lowest));
                return true;
            }
        }
        return false;
    }

    private List<Place> placesIn(Memtable buffer) {
        Memtable.Added added = buffer.added(stream);
        if (added == null) {
            return List.of();
        }
        List<Place> places = new ArrayList<>();
        for (Place chunk : added.chunks()) {
            if (!cut.deletes(chunk.end()) && chunk.end() > from && chunk.first() < toExclusive) {
                places.add(chunk);
            }
        }
        cut = cut.and(added.cut());
        return places;
    }

    private List<Place> placesIn(SortedRun run) {
        byte[] name = stream.utf8();
        if (!run.mayHold(name, hash)) {
            return List.of();
        }
        List<Place> places = new ArrayList<>();
        long floor = Math.max(cut.upTo(), from);
        RunCursor cursor = RunCursor.lookingUp(
                run, name, Kind.CHUNK, Math.max(floor + 1, backward ? Math.min(toExclusive - 1, cut.above()) + 1 : 0));
        if (backward) {
            RunCursor down = cursor.copy();
            long budget = Math.max(1, maxBytes);
            while (budget > 0) {
                Entry entry = down.previous();
                if (entry == null || !entry.is(name, Kind.CHUNK) || entry.end() <= floor) {
                    break;
                }
                places.add(new Place.Stored(run, entry));
                budget -= entry.length();
            }
            Collections.reverse(places);
        }
        long budget = backward ? 0 : maxBytes;
        long search = searchBytes;
        for (Entry entry = cursor.entry();
                entry != null && entry.is(name, Kind.CHUNK) && entry.end() <= cut.above();
                entry = cursor.next()) {
            if (entry.first() < toExclusive) {
                places.add(new Place.Stored(run, entry));
            }
            budget -= entry.length();
            search -= budget <= 0 || entry.end() >= toExclusive ? entry.length() : 0;
            if (search < 0) {
                break;
            }
        }
        cut = cut.and(run.cutOf(name));
        return places;
    }

    private static int firstEndingAfter(List<Place> places, long position) {
        int low = 0;
        for (int high = places.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (places.get(middle).end() <= position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
