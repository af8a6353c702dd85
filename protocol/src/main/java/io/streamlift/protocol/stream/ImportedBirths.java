package io.streamlift.protocol.stream;

import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The times of day from which the ages of some imported events count.
 *
 * @param beforeMillis that of the event before them, or 0
 * @param millis one for each event
 */
public record ImportedBirths(long beforeMillis, List<Long> millis) {
    /** Leaves it to the leader, which goes {@link #byTimes}. */
    public static final ImportedBirths NONE = new ImportedBirths(0, List.of());

    /** Each event counts from the latest time in its stream so far, which before these events is {@code latestMillis}. */
    public static ImportedBirths byTimes(EventBlock events, long latestMillis) {
        List<Long> millis = new ArrayList<>(events.count());
        long latest = latestMillis;
        for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset)) {
            latest = Math.max(latest, events.timeMillis(offset));
            millis.add(latest);
        }
        return new ImportedBirths(latestMillis, millis);
    }

    public boolean isEmpty() {
        return millis.isEmpty();
    }

    /** The birth of the event before the one with that index. */
    public long before(int index) {
        return index == 0 ? beforeMillis : millis.get(index - 1);
    }

    /** The same, with none before that time, which is the birth of the event before them. */
    public ImportedBirths notBefore(long leastMillis) {
        return millis.stream().allMatch(birth -> birth >= leastMillis)
                ? this
                : new ImportedBirths(
                        leastMillis,
                        millis.stream()
                                .map(birth -> Math.max(birth, leastMillis))
                                .toList());
    }

    public ImportedBirths from(int index) {
        return isEmpty() ? NONE : new ImportedBirths(before(index), millis.subList(index, millis.size()));
    }

    /** A birth takes far more memory than bytes, so there must be no more than there can be events. */
    public static ImportedBirths read(WireReader in, int maxCount) {
        long beforeMillis = in.varlong();
        int count = in.varint();
        if (count > maxCount) {
            throw new MalformedException("an import has more births than events");
        }
        List<Long> millis = new ArrayList<>(count);
        long birth = beforeMillis;
        for (int i = 0; i < count; i++) {
            birth ^= in.varlong();
            millis.add(birth);
        }
        return new ImportedBirths(beforeMillis, millis);
    }

    /** Each is written as the bits in which it differs from the one before, which are few. */
    public void write(WireWriter out) {
        out.varint(beforeMillis);
        out.varint(millis.size());
        for (int i = 0; i < millis.size(); i++) {
            out.varint(millis.get(i) ^ before(i));
        }
    }
}
