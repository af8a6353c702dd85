package io.streamlift.backup.format;

import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * What earlier runs have saved of each stream: the last finished generation, and every unfinished one since. It is a merge join over
 * their indexes, so it holds one segment of each in memory.
 */
public final class EarlierStreams {
    private final List<Cursor> newestFirst = new ArrayList<>();
    private final Map<DataFile, Long> fileSizes = new HashMap<>();

    private record DataFile(int generation, int segment) {}

    /** Takes the generations oldest first. */
    public EarlierStreams(List<Generation> generations) {
        for (Generation generation : generations.reversed()) {
            newestFirst.add(new Cursor(generation));
            if (generation.isFinished()) {
                break;
            }
        }
    }

    /** The stream's latest entry whose files have not been deleted, or null. Names must be asked for in rising order. */
    public @Nullable SavedStream find(StreamName name) {
        for (Cursor cursor : newestFirst) {
            SavedStream saved = cursor.advanceTo(name);
            if (saved != null && saved.extents().stream().allMatch(extent -> isPresent(cursor.generation, extent))) {
                return saved;
            }
        }
        return null;
    }

    private boolean isPresent(Generation generation, Extent extent) {
        long size = fileSizes.computeIfAbsent(
                new DataFile(extent.generation(), extent.segment()),
                _ -> generation.fileOf(extent).toFile().length());
        return extent.offset() + extent.storedBytes() <= size;
    }

    private static final class Cursor {
        private final Generation generation;
        private final Iterator<List<SavedStream>> segments;
        private final Queue<SavedStream> segment = new ArrayDeque<>();

        Cursor(Generation generation) {
            this.generation = generation;
            segments = generation.segments();
        }

        @Nullable
        SavedStream advanceTo(StreamName name) {
            while (!segment.isEmpty() || segments.hasNext()) {
                SavedStream next = segment.peek();
                if (next == null) {
                    segment.addAll(segments.next());
                } else if (next.name().compareTo(name) < 0) {
                    segment.remove();
                } else {
                    return next.name().equals(name) ? next : null;
                }
            }
            return null;
        }
    }
}
