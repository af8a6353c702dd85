package io.streamlift.storage.sealed;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.Seal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one stream's seals in one buffer add up to.
 *
 * @param cut deletes the chunks in older layers that end at or before it
 * @param newest the chunks, none of which that cut concerns
 */
record Pending(
        StreamName stream,
        byte[] state,
        boolean unsettled,
        long cut,
        @Nullable Link newest) {
    private static final Comparator<Chunk> RUN_ORDER = Comparator.comparingLong(Chunk::endPosition)
            .thenComparingInt(chunk -> chunk.events().count());

    /** A list that readers can hold while more is added. */
    static final class Link {
        private final Chunk chunk;
        private final @Nullable Link older;

        private Link(Chunk chunk, @Nullable Link older) {
            this.chunk = chunk;
            this.older = older;
        }
    }

    static Pending of(Seal seal, @Nullable Pending before) {
        long cut = seal.dropHistory() ? Long.MAX_VALUE : seal.truncateBelow();
        Link newest = null;
        if (before != null) {
            newest = cut == 0 ? before.newest : added(null, before.chunks(), cut);
            cut = Math.max(cut, before.cut);
        }
        return new Pending(
                seal.stream(), seal.state(), seal.unsettled(), cut, added(newest, seal.chunks(), seal.truncateBelow()));
    }

    /** The chunks, in the order of a run. */
    List<Chunk> chunks() {
        if (newest == null || newest.older == null) {
            return newest == null ? List.of() : List.of(newest.chunk);
        }
        List<Chunk> chunks = new ArrayList<>();
        for (Link link = newest; link != null; link = link.older) {
            chunks.add(link.chunk);
        }
        chunks.sort(RUN_ORDER);
        return chunks;
    }

    private static @Nullable Link added(@Nullable Link list, List<Chunk> chunks, long cut) {
        Link newest = list;
        for (Chunk chunk : chunks) {
            check(chunk.events().count() > 0, "a chunk holds events");
            if (chunk.endPosition() > cut) {
                newest = new Link(chunk, newest);
            }
        }
        return newest;
    }
}
