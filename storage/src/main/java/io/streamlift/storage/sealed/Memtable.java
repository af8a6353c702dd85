package io.streamlift.storage.sealed;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.Seal;
import io.streamlift.storage.table.RangeTombstone;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Seals that are not on disk yet. It keeps no order unless asked, since most buffers are sorted only once, when they are spilled.
 * One thread adds, and any number read; none holds the lock for longer than one stream takes, and reading a state takes none.
 */
final class Memtable {
    /** What the index takes for a stream, beside its name. */
    private static final int STREAM_OVERHEAD_BYTES = 32;

    private static final int TOMBSTONE_BYTES = 56;

    private static final Comparator<Place> RUN_ORDER =
            Comparator.comparingLong(Place::end).thenComparingLong(place -> place.end() - place.first());

    /** A stream's last seal. */
    record Latest(byte[] bytes, int at, int sizeBytes, boolean unsettled) {
        byte[] state() {
            return Arrays.copyOfRange(bytes, at, at + sizeBytes);
        }
    }

    /**
     * What a stream's seals do to its history.
     *
     * @param chunks in the order of a run
     */
    record Added(RangeTombstone cut, List<Place.Buffered> chunks) {}

    /** Each name's value is its last seal in the log. */
    private final NameIndex names;

    private final SealLog log = new SealLog();

    /** The positions that the erasures among the chunks have erased, less those that were cut afterwards. */
    private final Map<StreamName, NavigableSet<Long>> erased = new HashMap<>();
    /** The number of a name for each time that it became unsettled. */
    private int[] unsettled = new int[16];

    private int unsettledCount;
    private final NameOrder allInOrder = new NameOrder();
    private final NameOrder unsettledInOrder = new NameOrder();

    /** Only keeps the compiler from removing the reads that warm the cache. */
    private int touched;

    private long indexBytes;
    private volatile long sizeBytes;

    Memtable(int expectedStreams) {
        names = new NameIndex(expectedStreams);
    }

    void add(List<Seal> seals) {
        int sum = touched;
        for (Seal seal : seals) {
            sum += names.touch(seal.stream()) + seal.state().length;
        }
        touched = sum;
        seals.forEach(this::add);
    }

    private synchronized void add(Seal seal) {
        int number = names.find(seal.stream());
        int before = number == NameIndex.ABSENT ? SealLog.NONE : names.valueOf(number);
        int added = log.add(seal, before);
        if (number == NameIndex.ABSENT) {
            number = names.add(seal.stream(), added);
            indexBytes += STREAM_OVERHEAD_BYTES + seal.stream().utf8().length;
        } else {
            names.setValue(number, added);
        }
        if (seal.unsettled() && (before == SealLog.NONE || !log.isUnsettled(before))) {
            unsettled = unsettledCount < unsettled.length ? unsettled : Arrays.copyOf(unsettled, 2 * unsettledCount);
            unsettled[unsettledCount++] = number;
        }
        addTombstones(seal);
        sizeBytes = indexBytes + log.sizeBytes();
    }

    private void addTombstones(Seal seal) {
        NavigableSet<Long> earlier = erased.isEmpty() ? null : erased.get(seal.stream());
        if (earlier != null) {
            earlier.tailSet(seal.discardAbove()).clear();
            earlier.headSet(seal.truncateBelow()).clear();
        }
        for (Chunk chunk : seal.chunks()) {
            EventBlock events = chunk.events();
            long position = chunk.firstPosition();
            for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset), position++) {
                for (long target : events.erasedBy(offset, position)) {
                    erased.computeIfAbsent(seal.stream(), _ -> new TreeSet<>()).add(target);
                    indexBytes += TOMBSTONE_BYTES;
                }
            }
        }
    }

    synchronized boolean erases(StreamName stream) {
        return erased.containsKey(stream);
    }

    /** The stream's tombstones in a range, in rising order. */
    synchronized List<Long> erased(StreamName stream, long from, long toExclusive) {
        NavigableSet<Long> positions = erased.get(stream);
        return positions == null ? List.of() : List.copyOf(positions.subSet(from, toExclusive));
    }

    @Nullable
    Latest latest(StreamName stream) {
        int number = names.find(stream);
        return number == NameIndex.ABSENT ? null : latest(number);
    }

    synchronized @Nullable Added added(StreamName stream) {
        int number = names.find(stream);
        return number == NameIndex.ABSENT ? null : added(number);
    }

    /**
     * The least names after one; if {@code unsettledOnly}, of those that have been unsettled here, whether or not they
     * still are.
     */
    List<StreamName> firstAfter(byte[] after, int limit, boolean unsettledOnly) {
        NameIndex.Snapshot known;
        int[] numbers;
        int count;
        synchronized (this) {
            known = names.snapshot();
            numbers = unsettled;
            count = unsettledOnly ? unsettledCount : known.size();
        }
        return unsettledOnly
                ? unsettledInOrder.firstAfter(after, limit, known, count, i -> numbers[i])
                : allInOrder.firstAfter(after, limit, known, count, i -> i);
    }

    int streamCount() {
        return names.size();
    }

    long sizeBytes() {
        return sizeBytes;
    }

    // The rest take no lock: once a buffer is closed, its spill may call them freely.

    /** The streams' numbers, in name order. */
    int[] sorted() {
        return names.snapshot().sorted(IntStream.range(0, names.size()));
    }

    /** Brings some of the streams into the processor's cache together, which is much quicker than one by one. */
    void warm(int[] numbers, int from, int count) {
        int sum = touched;
        for (int i = from; i < Math.min(numbers.length, from + count); i++) {
            sum += names.touch(numbers[i]) + log.touch(names.valueOf(numbers[i]));
        }
        touched = sum;
    }

    /** The tombstones of the stream with that name, in rising order. */
    Collection<Long> erased(byte[] name) {
        NavigableSet<Long> positions = erased.isEmpty() ? null : erased.get(StreamName.decode(name));
        return positions == null ? List.of() : positions;
    }

    byte[] name(int number) {
        return names.snapshot().name(number);
    }

    Latest latest(int number) {
        return log.latest(names.valueOf(number));
    }

    Added added(int number) {
        List<Place.Buffered> chunks = new ArrayList<>(2);
        RangeTombstone cut = log.collectChunks(names.valueOf(number), chunks);
        chunks.sort(RUN_ORDER);
        return new Added(cut, chunks);
    }
}
