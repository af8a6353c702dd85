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
    private static final int ORDINAL_BITS = 18;

    private static final int MAX_GENERATION_IDS = 1 << (ORDINAL_BITS - 1);
    private static final int ORDINAL_MASK = (1 << ORDINAL_BITS) - 1;

    /** Up to this many ids are searched one by one. */
    private static final int UNINDEXED_IDS = 16;

    private static final int BULKY_BYTES = 1 << 10;
    private static final int[] NO_INDEX = new int[0];

    private static final class Generation {
        final long firstPosition;
        final long firstMillis;
        final long salt;
        long lastMillis;
        long[] halves;

        /**
         * Open addressing. A slot holds an id's ordinal plus one, and above that some bits of its hash, so that a new
         * id is turned away without a look at {@link #halves}.
         */
        int[] index = NO_INDEX;

        int count;

        @Nullable
        Generation older;

        Generation(long firstPosition, long firstMillis, long salt, @Nullable Generation older) {
            this.salt = salt;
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

        long find(long high, long low, long hash) {
            if (index.length == 0) {
                for (int i = 0; i < count; i++) {
                    if (halves[2 * i] == high && halves[2 * i + 1] == low) {
                        return firstPosition + i;
                    }
                }
                return ABSENT;
            }
            for (int slot = slotOf(hash); index[slot] != 0; slot = (slot + 1) & (index.length - 1)) {
                int i = (index[slot] & ORDINAL_MASK) - 1;
                if ((index[slot] & ~ORDINAL_MASK) == tagOf(hash) && halves[2 * i] == high && halves[2 * i + 1] == low) {
                    return firstPosition + i;
                }
            }
            return ABSENT;
        }

        long sizeBytes() {
            return 64 + 8L * halves.length + 4L * index.length;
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
                long hash = hash(halves[2 * ordinal], halves[2 * ordinal + 1], salt);
                int slot = slotOf(hash);
                while (index[slot] != 0) {
                    slot = (slot + 1) & (index.length - 1);
                }
                index[slot] = tagOf(hash) | (ordinal + 1);
            }
        }

        private int slotOf(long hash) {
            return (int) (hash >>> Integer.SIZE) & (index.length - 1);
        }

        private static int tagOf(long hash) {
            return (int) (hash >>> Integer.SIZE) & ~ORDINAL_MASK;
        }
    }

    private final long salt;
    private @Nullable Generation newest;
    private long olderBytes;
    private long lastMillis;

    /**
     * Starts with none.
     *
     * @param lastMillis no earlier than the time of any event before those that will be added
     * @param salt anything that a writer cannot guess, so that it cannot choose ids that collide
     */
    RecentIds(long lastMillis, long salt) {
        this.salt = salt;
        this.lastMillis = lastMillis;
    }

    /** No event of the stream has a later time than this. */
    long lastMillis() {
        return lastMillis;
    }

    /** Adds the id of the event that follows the last one added. */
    void add(long position, long timeMillis, long high, long low) {
        Generation generation = newest;
        if (generation == null
                || generation.count == MAX_GENERATION_IDS
                || timeMillis - generation.firstMillis > GENERATION_MILLIS) {
            olderBytes += generation == null ? 0 : generation.sizeBytes();
            generation = new Generation(position, timeMillis, salt, generation);
            newest = generation;
        }
        check(position == generation.firstPosition + generation.count, "ids are added in order");
        generation.add(high, low);
        generation.lastMillis = timeMillis;
        lastMillis = Math.max(lastMillis, timeMillis);
    }

    void addAll(long firstPosition, EventBlock events) {
        long position = firstPosition;
        for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset)) {
            add(position++, events.timeMillis(offset), events.idHigh(offset), events.idLow(offset));
        }
    }

    long find(long high, long low) {
        long hash = hash(high, low, salt);
        for (Generation generation = newest; generation != null; generation = generation.older) {
            long position = generation.find(high, low, hash);
            if (position != ABSENT) {
                return position;
            }
        }
        return ABSENT;
    }

    void forgetExpired(long wallMillis) {
        long oldestMillis = wallMillis - Limits.ID_MEMORY_MILLIS;
        if (newest != null && newest.lastMillis < oldestMillis) {
            newest = null;
        }
        olderBytes = 0;
        for (Generation generation = newest; generation != null; generation = generation.older) {
            if (generation.older != null && generation.older.lastMillis < oldestMillis) {
                generation.older = null;
            }
            olderBytes += generation.older == null ? 0 : generation.older.sizeBytes();
        }
    }

    long sizeBytes() {
        return olderBytes + (newest == null ? 0 : newest.sizeBytes());
    }

    /** Whether it is worth dropping, and reading again if need be, when memory is short. */
    boolean isBulky() {
        return sizeBytes() > BULKY_BYTES;
    }

    private static long hash(long high, long low, long salt) {
        long mixed = (high ^ salt) * 0x9E3779B97F4A7C15L;
        mixed = ((mixed ^ (mixed >>> 32)) + low) * 0xBF58476D1CE4E5B9L;
        return (mixed ^ (mixed >>> 31)) * 0x94D049BB133111EBL;
    }
}
