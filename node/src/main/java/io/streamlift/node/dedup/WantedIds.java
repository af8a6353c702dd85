package io.streamlift.node.dedup;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.storage.SealedIds;
import org.jspecify.annotations.Nullable;

/** The ids of the append that an {@link IdSearch} looks for, and the index of each in it. */
final class WantedIds {
    /** A retry is settled by the first id that is looked up, so a table is made only after this many. */
    private static final int LOOKUPS_WITHOUT_TABLE = 16;

    private final long[] halves;
    private final long salt;
    private @Nullable IdGeneration table;
    private int lookups;

    WantedIds(EventBlock append, long salt) {
        halves = SealedIds.of(0, append).halves();
        this.salt = salt;
    }

    boolean isAt(long index, long high, long low) {
        return halves[(int) (2 * index)] == high && halves[(int) (2 * index + 1)] == low;
    }

    /** The first index of the id, or {@link RecentIds#ABSENT}. */
    long indexOf(long high, long low) {
        if (table == null && ++lookups > LOOKUPS_WITHOUT_TABLE) {
            table = new IdGeneration(0, 0, null);
            for (int at = 0; at < halves.length; at += 2) {
                table.add(printOf(halves[at], halves[at + 1]), at / 2);
            }
        }
        Suspect indexes = table == null ? new Suspect(0, halves.length / 2, false) : table.find(printOf(high, low));
        if (indexes != null) {
            for (long index = indexes.from(); index < indexes.toExclusive(); index++) {
                if (isAt(index, high, low)) {
                    return index;
                }
            }
        }
        return RecentIds.ABSENT;
    }

    private long printOf(long high, long low) {
        return IdGeneration.printOf(RecentIds.hash(high, low, salt), IdGeneration.PRINT_BITS);
    }
}
