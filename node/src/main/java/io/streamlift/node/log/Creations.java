package io.streamlift.node.log;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The appends that created a stream, at position 0 or after all its events had been deleted. They outlast their events,
 * since a late retry of an append that expects "no stream" would otherwise create a deleted stream anew.
 *
 * <p>That at position 0 is noted only when its event is freed, so a stream that keeps everything has none.
 *
 * @param all the last {@link #MAX_KEPT}, in the order of their positions
 */
public record Creations(List<Creation> all) {
    public static final Creations NONE = new Creations(List.of());
    /** Of a stream that a restore began above position 0, where no append to this cluster can have been stored. */
    public static final Creations BY_RESTORE = new Creations(List.of(new Creation(0, 0)));

    public static final long ABSENT = -1;

    /** So many take about 5 KiB of a replica's state. */
    public static final int MAX_KEPT = 512;

    private static final int HEAP_BYTES_EACH = 28;

    /** {@code digest} is the {@link EventBlock#digestOfFirst} of the append. */
    public record Creation(long position, long digest) {}

    public static Creations of(long position, EventBlock append) {
        return new Creations(List.of(new Creation(position, append.digestOfFirst())));
    }

    public static Creations read(WireReader in) {
        return of(in.list(each -> new Creation(each.varlong(), each.fixed64())));
    }

    public void write(WireWriter out) {
        out.list(all, (creation, each) -> {
            each.varint(creation.position);
            each.fixed64(creation.digest);
        });
    }

    public long sizeBytes() {
        return (long) HEAP_BYTES_EACH * all.size();
    }

    public boolean isEmpty() {
        return all.isEmpty();
    }

    /** Whether the very first is among them, and with it all that followed. */
    public boolean isComplete() {
        return !all.isEmpty() && all.getFirst().position == 0;
    }

    /**
     * The positions of stored events that may have created the stream with no note. They are the oldest, and the one at
     * the last truncation, since the first release took no notes. There are none once the oldest, or an earlier one, is noted.
     */
    public List<Long> unnoted(long floor, long truncatedBelow, long end) {
        if (all.size() == MAX_KEPT || (!all.isEmpty() && all.getFirst().position <= floor)) {
            return List.of();
        }
        // The oldest comes last, since its note ends the search.
        return LongStream.of(truncatedBelow, floor)
                .filter(position -> position >= floor && position < end)
                .distinct()
                .boxed()
                .toList();
    }

    /** The noted positions whose events are still stored. */
    public List<Long> notedBetween(long floor, long end) {
        return between(floor, end).all.stream().map(Creation::position).toList();
    }

    /** Where this append created the stream, or {@link #ABSENT}. */
    public long positionOf(EventBlock append) {
        long digest = all.isEmpty() ? 0 : append.digestOfFirst();
        // An event that was erased before it was noted is known by its id alone.
        long digestIfErased = all.isEmpty() ? 0 : append.digestOfFirstId();
        for (Creation creation : all) {
            if (creation.digest == digest || creation.digest == digestIfErased) {
                return creation.position;
            }
        }
        return ABSENT;
    }

    public Creations between(long from, long toExclusive) {
        if (all.isEmpty() || all.getLast().position < from) {
            return NONE;
        }
        if (all.getFirst().position >= from && all.getLast().position < toExclusive) {
            return this;
        }
        return of(all.stream()
                .filter(creation -> creation.position >= from && creation.position < toExclusive)
                .toList());
    }

    /** Those that a replica needs which takes the piece. One that skips a gap frees all that it held. */
    public Creations in(LogSlice slice) {
        return all.isEmpty()
                ? NONE
                : between(
                        slice.gap() > 0 ? 0 : slice.after().position(),
                        slice.end().position());
    }

    Creations with(Creations others) {
        TreeMap<Long, Creation> merged = new TreeMap<>();
        all.forEach(creation -> merged.put(creation.position, creation));
        others.all.forEach(creation -> merged.put(creation.position, creation));
        return of(merged.values().stream()
                .skip(Math.max(0, merged.size() - MAX_KEPT))
                .toList());
    }

    private static Creations of(List<Creation> all) {
        return all.isEmpty() ? NONE : new Creations(List.copyOf(all));
    }
}
