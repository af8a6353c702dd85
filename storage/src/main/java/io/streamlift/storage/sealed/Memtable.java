package io.streamlift.storage.sealed;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Seal;
import io.streamlift.storage.table.RangeTombstone;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Seals that are not on disk yet. It keeps no order unless asked, since most buffers are sorted only once, when they are spilled.
 * One thread adds, and any number read; none holds the lock for longer than one stream takes, and reading a state takes none.
 */
final class Memtable {
    /** What the index takes for a stream, beside its name. */
    private static final int STREAM_OVERHEAD_BYTES = 32;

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
        sizeBytes = indexBytes + log.sizeBytes();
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
