package io.streamlift.storage.sealed;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.Seal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Seals that are not on disk yet. It copies nothing and keeps no order, since most buffers are sorted only once, when
 * they are spilled. One thread adds, and any number read.
 */
final class SealBuffer {
    // What the objects around the bytes take of the heap.
    private static final int STREAM_OVERHEAD_BYTES = 160;
    private static final int CHUNK_OVERHEAD_BYTES = 128;

    /** Names that are put in order only when somebody asks. */
    private static final class Listing {
        private final NavigableSet<StreamName> sorted = new TreeSet<>();
        private List<StreamName> unsorted = new ArrayList<>();

        synchronized void add(StreamName name) {
            unsorted.add(name);
        }

        @Nullable
        StreamName after(@Nullable StreamName name) {
            // A lock of its own, so that sealing never waits for the sorting.
            synchronized (sorted) {
                sorted.addAll(takeUnsorted());
                return name != null ? sorted.higher(name) : sorted.isEmpty() ? null : sorted.first();
            }
        }

        private synchronized List<StreamName> takeUnsorted() {
            List<StreamName> taken = unsorted;
            unsorted = new ArrayList<>();
            return taken;
        }
    }

    private final Map<StreamName, Pending> streams;
    private final Listing all = new Listing();
    private final Listing everUnsettled = new Listing();
    private volatile long sizeBytes;

    SealBuffer(int expectedStreams) {
        streams = new ConcurrentHashMap<>(expectedStreams);
    }

    void add(List<Seal> seals) {
        long size = sizeBytes;
        for (Seal seal : seals) {
            Pending before = streams.get(seal.stream());
            streams.put(seal.stream(), Pending.of(seal, before));
            if (before == null) {
                all.add(seal.stream());
            }
            if (seal.unsettled() && (before == null || !before.unsettled())) {
                everUnsettled.add(seal.stream());
                size += Long.BYTES;
            }
            size += seal.state().length + (before == null ? STREAM_OVERHEAD_BYTES : -before.state().length);
            for (Chunk chunk : seal.chunks()) {
                size += CHUNK_OVERHEAD_BYTES + chunk.events().sizeBytes();
            }
        }
        sizeBytes = size;
    }

    @Nullable
    Pending get(StreamName stream) {
        return streams.get(stream);
    }

    /** The next name; if {@code unsettledOnly}, the next that has been unsettled in this buffer, whether or not it still is. */
    @Nullable
    StreamName after(@Nullable StreamName name, boolean unsettledOnly) {
        return (unsettledOnly ? everUnsettled : all).after(name);
    }

    int streamCount() {
        return streams.size();
    }

    long sizeBytes() {
        return sizeBytes;
    }

    /** Everything in name order. Nothing may be added any more. */
    Pending[] sorted() {
        Pending[] sorted = streams.values().toArray(Pending[]::new);
        Arrays.sort(sorted, Comparator.comparing(Pending::stream));
        return sorted;
    }
}
