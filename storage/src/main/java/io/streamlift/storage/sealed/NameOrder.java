package io.streamlift.storage.sealed;

import io.streamlift.protocol.stream.StreamName;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Pages through a growing list of a buffer's names in order. It sorts when it is first asked, and later only what has come
 * since, so that a walk of all states does not look at every buffered name for every page. Any thread may ask.
 */
final class NameOrder {
    /** The numbers of the names in order, each once. */
    private int[] sorted = {};

    private int listed;
    private NameIndex.Snapshot names = new NameIndex.Snapshot(new byte[0], new int[1], 0);

    /** The least names after one, among at least the first {@code count} of the list, which {@code numbers} reads. */
    synchronized List<StreamName> firstAfter(
            byte[] after, int limit, NameIndex.Snapshot snapshot, int count, IntUnaryOperator numbers) {
        if (count > listed) {
            names = snapshot;
            insert(names.sorted(IntStream.range(listed, count).map(numbers)));
            listed = count;
        }
        int from = placeAfter(after, 0);
        return Arrays.stream(sorted, from, from + Math.min(limit, sorted.length - from))
                .mapToObj(number -> StreamName.decode(names.name(number)))
                .toList();
    }

    private void insert(int[] fresh) {
        int[] merged = new int[sorted.length + fresh.length];
        int taken = 0;
        int size = 0;
        for (int number : fresh) {
            int place = placeAfter(names.name(number), taken);
            System.arraycopy(sorted, taken, merged, size, place - taken);
            size += place - taken;
            taken = place;
            if (size == 0 || merged[size - 1] != number) {
                merged[size++] = number;
            }
        }
        System.arraycopy(sorted, taken, merged, size, sorted.length - taken);
        size += sorted.length - taken;
        sorted = size == merged.length ? merged : Arrays.copyOf(merged, size);
    }

    /** The first place from {@code low} on whose name is after this one. */
    private int placeAfter(byte[] name, int low) {
        for (int high = sorted.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (names.compare(sorted[middle], name) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
