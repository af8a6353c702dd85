package io.streamlift.backup;

import io.streamlift.backup.format.BackupException;
import io.streamlift.backup.format.Extent;
import io.streamlift.backup.format.Generation;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.GoneIds;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads saved events in the pieces that a restore sends: whole appends, and no more than one request may carry. An extent is a page of
 * a read, which may be larger than that, and may end inside an append. It bounds the memory that all threads together hold.
 */
final class SavedEvents {
    /** Is given consecutive pieces. */
    interface Taker {
        void take(long position, EventBlock events);
    }

    private static final int MAX_BYTES_HELD =
            (int) Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 16);

    private final Semaphore room = new Semaphore(MAX_BYTES_HELD, true);
    private final Semaphore roomAhead = new Semaphore(MAX_BYTES_HELD);
    private final Generation generation;
    private final long readByMillis;

    SavedEvents(Generation generation) {
        this.generation = generation;
        readByMillis = generation.readByMillis();
    }

    /**
     * Gives all of a stream's events. If the last are only part of an append, they are left out: the second release could save
     * such a part of an append that came after the run had begun. Throws {@link BackupException} at the first that is damaged.
     */
    void read(SavedStream saved, Taker taker) {
        read(saved.extents(), saved.firstPosition(), taker);
    }

    /** The position up to which {@link #read} gives a stream's events. */
    long readableEnd(SavedStream saved) {
        AtomicLong end = new AtomicLong(saved.firstPosition());
        try {
            read(saved, (position, events) -> end.set(position + events.count()));
        } catch (BackupException damaged) {
            // The stream is named when its restore comes to the damage.
        }
        return end.get();
    }

    /** The second release gathered no ids. Any may then be that of an event that has gone, unless a later event is too old to be retried. */
    GoneIds goneIds(SavedStream saved, RestoreClocks clocks) {
        GoneIds gone = saved.goneIds();
        if (gone.equals(GoneIds.UNKNOWN)) {
            gone = saved.firstPosition() == 0 ? GoneIds.NONE : GoneIds.ANY.seenAt(readByMillis);
            if (!clocks.forCluster(gone).isEmpty()) {
                gone = gone.seenAt(Math.min(readByMillis, firstTimeMillis(saved)));
            }
        }
        return clocks.forCluster(gone);
    }

    /** {@link Long#MAX_VALUE} if there is no first event that can be read. */
    private long firstTimeMillis(SavedStream saved) {
        AtomicLong time = new AtomicLong(Long.MAX_VALUE);
        try {
            if (!saved.extents().isEmpty()) {
                read(
                        saved.extents().subList(0, 1),
                        saved.firstPosition(),
                        (_, events) -> time.compareAndSet(Long.MAX_VALUE, events.timeMillis(0)));
            }
        } catch (BackupException damaged) {
            // The stream is named when its restore comes to the damage.
        }
        return time.get();
    }

    private void read(List<Extent> extents, long from, Taker taker) {
        try (ReadAhead source = new ReadAhead(generation, extents, roomAhead)) {
            long next = from;
            for (int start = 0, end = 1; end <= extents.size(); end++) {
                // The beginning of an append is read again with its end, so that a thread holds no room while it waits.
                while (start < end && extents.get(start).endPosition() <= next) {
                    start++;
                }
                source.moveTo(start);
                if (start < end) {
                    next = readSpan(
                            extents.subList(start, end),
                            IntStream.range(start, end).mapToObj(source::read),
                            next,
                            taker);
                }
            }
        }
    }

    /** The stream of the span's contents is lazy, so nothing is read for it until there is room. */
    private long readSpan(List<Extent> span, Stream<EventBlock> contents, long from, Taker taker) {
        long first = span.getFirst().firstPosition();
        int bytes = Math.min(
                MAX_BYTES_HELD, span.stream().mapToInt(Extent::eventBytes).sum());
        room.acquireUninterruptibly(bytes);
        try {
            EventBlock rest = EventBlock.concat(contents.toList());
            if (first > from || first + rest.count() != span.getLast().endPosition()) {
                throw new BackupException("the backup has a gap in its events from position " + from + " on");
            }
            rest = rest.slice((int) (from - first), rest.count());
            long position = from;
            for (int count = AppendEnds.within(rest, Limits.MAX_APPEND_BYTES);
                    count > 0;
                    count = AppendEnds.within(rest, Limits.MAX_APPEND_BYTES)) {
                taker.take(position, rest.slice(0, count));
                position += count;
                rest = rest.slice(count, rest.count());
            }
            if (rest.sizeBytes() > Limits.MAX_APPEND_BYTES) {
                throw new BackupException("the append at position " + position + " is larger than any may be");
            }
            return position;
        } finally {
            room.release(bytes);
        }
    }
}
