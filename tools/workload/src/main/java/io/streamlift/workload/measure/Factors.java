package io.streamlift.workload.measure;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Which streams are known to be at factor 3 or more, from the preloading and the waves. Any thread may use it. */
public final class Factors {
    /** The least factor at which a stream serves without one of its nodes. */
    public static final int FAULT_TOLERANT = 3;

    private record Change(long time, int from, int toExclusive, int factor) {}

    private final List<Change> newestFirst = new CopyOnWriteArrayList<>();

    /** Says that from this time on, these streams have at least that factor. */
    public void set(long time, int from, int toExclusive, int factor) {
        newestFirst.addFirst(new Change(time, from, toExclusive, factor));
    }

    boolean isFaultTolerant(int stream, long time) {
        for (Change change : newestFirst) {
            if (time >= change.time && stream >= change.from && stream < change.toExclusive) {
                return change.factor >= FAULT_TOLERANT;
            }
        }
        return false;
    }
}
