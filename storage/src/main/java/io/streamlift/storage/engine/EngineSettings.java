package io.streamlift.storage.engine;

import io.streamlift.storage.journal.Geometry;

/**
 * How eagerly storage tidies up.
 *
 * @param flushBytes the store is flushed once that would free this much of the journal. With what is unsealed, this
 *     bounds a restart's replay
 * @param flushMillis and at the latest this long after a seal
 * @param shrinkMillis spare segments are deleted when nothing is journalled for this long after a flush
 * @param reclaimMillis how long deletions are left to gather before their space is taken back
 */
public record EngineSettings(
        Geometry geometry, long flushBytes, long flushMillis, long shrinkMillis, long reclaimMillis) {
    public static final EngineSettings STANDARD =
            new EngineSettings(Geometry.STANDARD, 96 << 20, 15_000, 60_000, 30_000);

    /** So small that a few events split batches, recycle segments and flush the store. For simulated disks. */
    public static final EngineSettings TINY =
            new EngineSettings(new Geometry(128, 8 << 10, 16 << 10, 3), 24 << 10, 2_000, 5_000, 3_000);
}
