package io.streamlift.node.leader;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.EventBlock;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** P6: the ids of a stream's recent events, and their positions. Kept in generations, so that forgetting is free. */
final class RecentIds {
    static final long ABSENT = -1;

    private static final long GENERATION_MILLIS = Limits.ID_MEMORY_MILLIS / 2;

    /** Growing a larger table would hold up the loop. */
    private static final int MAX_GENERATION_IDS = 1 << 17;

    /** Up to this many ids are searched one by one. */
    private static final int UNINDEXED_IDS = 8;

    private static final int[] NO_INDEX = new int[0];

    private static final class Generation {
        final long firstPosition;
        final long firstMillis;
        long lastMillis;
        long[] halves;

        /** Open addressing; each slot holds an id's ordinal plus one. */
        int[] index = NO_INDEX;

        int count;

        @Nullable
        Generation older;

        Generation(long firstPosition, long firstMillis, @Nullable Generation older) {
            this.firstPosition = firstPosition;
            this.firstMillis = firstMillis;
            this.older = older;
            resize(older != null && older.count == MAX_GENERATION_IDS ? MAX_GENERATION_IDS : 2);
        }

        void add(long high, long low) {
            if (2 * count == halves.length) {
                resize(2 * count);
            }
            halves[2 * count] = high;
            halves[2 * count + 1] = low;
            enter(count++);
        }

        long find(long high, long low) {
            if (index.length == 0) {
                for (int i = 0; i < count; i++) {
                    if (halves[2 * i] == high && halves[2 * i + 1] == low) {
                        return firstPosition + i;
                    }
                }
                return ABSENT;
            }
            for (int slot = slotOf(high, low); index[slot] != 0; slot = (slot + 1) & (index.length - 1)) {
                int i = index[slot] - 1;
                if (halves[2 * i] == high && halves[2 * i + 1] == low) {
                    return firstPosition + i;
                }
            }
            return ABSENT;
        }

        private void resize(int capacity) {
            halves = count == 0 ? new long[2 * capacity] : Arrays.copyOf(halves, 2 * capacity);
            if (capacity > UNINDEXED_IDS) {
                index = new int[2 * capacity];
                for (int i = 0; i < count; i++) {
                    enter(i);
                }
            }
        }

        private void enter(int ordinal) {
            if (index.length > 0) {
                int slot = slotOf(halves[2 * ordinal], halves[2 * ordinal + 1]);
                while (index[slot] != 0) {
                    slot = (slot + 1) & (index.length - 1);
                }
                index[slot] = ordinal + 1;
            }
        }

        private int slotOf(long high, long low) {
            long mixed = (high * 0x9E3779B97F4A7C15L + low) * 0xBF58476D1CE4E5B9L;
            return (int) (mixed >>> 32) & (index.length - 1);
        }
    }

    private @Nullable Generation newest;

    /** Adds the id of the event that follows the last one added. */
    void add(long position, long timeMillis, long high, long low) {
        Generation generation = newest;
        if (generation == null
                || generation.count == MAX_GENERATION_IDS
                || timeMillis - generation.firstMillis > GENERATION_MILLIS) {
            generation = new Generation(position, timeMillis, generation);
            newest = generation;
        }
        check(position == generation.firstPosition + generation.count, "ids are added in order");
        generation.add(high, low);
        generation.lastMillis = timeMillis;
    }

    void addAll(long firstPosition, EventBlock events) {
        long position = firstPosition;
        for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset)) {
            add(position++, events.timeMillis(offset), events.idHigh(offset), events.idLow(offset));
        }
    }

    long find(long high, long low) {
        for (Generation generation = newest; generation != null; generation = generation.older) {
            long position = generation.find(high, low);
            if (position != ABSENT) {
                return position;
            }
        }
        return ABSENT;
    }

    void forgetBefore(long timeMillis) {
        if (newest != null && newest.lastMillis < timeMillis) {
            newest = null;
        }
        for (Generation generation = newest; generation != null; generation = generation.older) {
            if (generation.older != null && generation.older.lastMillis < timeMillis) {
                generation.older = null;
            }
        }
    }

    long sizeBytes() {
        long size = 0;
        for (Generation generation = newest; generation != null; generation = generation.older) {
            size += 64 + 8L * generation.halves.length + 4L * generation.index.length;
        }
        return size;
    }
}
