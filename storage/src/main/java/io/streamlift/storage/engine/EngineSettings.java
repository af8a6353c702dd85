package io.streamlift.storage.engine;

import io.streamlift.storage.journal.Geometry;
import io.streamlift.storage.table.StoreSizes;
import io.streamlift.storage.upkeep.UpkeepTimes;

/**
 * Storage's sizes, and how eagerly it tidies up.
 *
 * @param flushBytes the store is flushed once that would free this much of the journal. With what is unsealed, this
 *     bounds a restart's replay. During a peak it grows as the buffer does
 * @param flushMillis and at the latest this long after a seal
 * @param shrinkMillis spare segments and cached indexes are given back when nothing is journalled for this long
 * @param reserveBytes the size of the {@link Reserve}, or 0 for none
 */
public record EngineSettings(
        Geometry geometry,
        StoreSizes store,
        UpkeepTimes upkeep,
        long flushBytes,
        long flushMillis,
        long shrinkMillis,
        int reserveBytes) {
    /** So small that a few events split batches, recycle segments, and flush and merge the store. For simulated disks. */
    public static final EngineSettings TINY = new EngineSettings(
            new Geometry(128, 8 << 10, 16 << 10, 3, 32 << 10),
            StoreSizes.TINY,
            UpkeepTimes.BRIEF,
            24 << 10,
            2_000,
            5_000,
            0);

    public EngineSettings with(StoreSizes sizes) {
        return new EngineSettings(geometry, sizes, upkeep, flushBytes, flushMillis, shrinkMillis, reserveBytes);
    }

    public EngineSettings with(Geometry other) {
        return new EngineSettings(other, store, upkeep, flushBytes, flushMillis, shrinkMillis, reserveBytes);
    }

    /** For a real disk, with this much of the heap for the store. */
    public static EngineSettings standard(long memoryBytes) {
        return standard(memoryBytes, 0);
    }

    /** The same, with {@code peakBytes} more for its buffers during a peak. */
    public static EngineSettings standard(long memoryBytes, long peakBytes) {
        return new EngineSettings(
                Geometry.STANDARD,
                StoreSizes.within(memoryBytes, peakBytes),
                UpkeepTimes.STANDARD,
                96 << 20,
                15_000,
                60_000,
                Geometry.STANDARD.segmentBytes() + (2 << 20));
    }
}
