package io.streamlift.backup;

import io.streamlift.backup.format.Extent;
import io.streamlift.backup.format.Generation;
import io.streamlift.protocol.stream.EventBlock;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;

/**
 * Reads one stream's extents before their turn, so that a long stream does not wait for a round trip to a bucket for each. It never waits
 * for room: an extent that finds none is read when it is asked for. One thread uses it.
 */
final class ReadAhead implements AutoCloseable {
    private static final int MAX_EXTENTS = 8;

    private final Generation generation;
    private final List<Extent> extents;
    private final Semaphore room;
    private final NavigableMap<Integer, CompletableFuture<EventBlock>> begun = new TreeMap<>();

    /** Each extent that is held takes a permit of {@code room} for each of its bytes. */
    ReadAhead(Generation generation, List<Extent> extents, Semaphore room) {
        this.generation = generation;
        this.extents = extents;
        this.room = room;
    }

    /** Says that the extents before that index will not be asked for again. */
    void moveTo(int index) {
        releaseBefore(index);
        int end = extents.size() == 1 ? 0 : Math.min(extents.size(), index + MAX_EXTENTS);
        for (int next = begun.isEmpty() ? index : begun.lastKey() + 1; next < end; next++) {
            Extent extent = extents.get(next);
            if (!room.tryAcquire(extent.eventBytes())) {
                return;
            }
            begun.put(next, CompletableFuture.supplyAsync(() -> generation.read(extent), Thread::startVirtualThread));
        }
    }

    /** As {@link Generation#read}. */
    EventBlock read(int index) {
        CompletableFuture<EventBlock> events = begun.get(index);
        try {
            return events == null ? generation.read(extents.get(index)) : events.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    @Override
    public void close() {
        releaseBefore(extents.size());
    }

    private void releaseBefore(int index) {
        begun.headMap(index).forEach((at, events) -> {
            var _ = events.whenComplete((_, _) -> room.release(extents.get(at).eventBytes()));
        });
        begun.headMap(index).clear();
    }
}
