package io.streamlift.sim.cluster;

import io.streamlift.storage.engine.EngineSettings;
import io.streamlift.storage.journal.Geometry;
import io.streamlift.storage.table.StoreSizes;
import io.streamlift.storage.upkeep.UpkeepTimes;

/**
 * One machine. Small memory and a tiny journal make eviction, sealing and recycling happen within seconds.
 *
 * @param tinyJournal whether a few events are enough to fill a segment; large ones then take hundreds of flushes
 * @param compresses whether history is compressed. Simulated events are mostly one letter, and would then take almost no room
 */
public record Hardware(String zone, int shards, long memoryBytes, boolean tinyJournal, boolean compresses) {
    private static final EngineSettings SMALL = new EngineSettings(
            new Geometry(128, 128 << 10, 128 << 10, 2, 256 << 10),
            new StoreSizes(1 << 20, 2 << 20, 64 << 10, 256 << 10, 512, 128 << 10, 4, 64 << 10, 4 << 10),
            UpkeepTimes.BRIEF,
            256 << 10,
            5_000,
            10_000,
            0);

    public Hardware(String zone, int shards, long memoryBytes, boolean tinyJournal) {
        this(zone, shards, memoryBytes, tinyJournal, false);
    }

    public static Hardware ordinary(String zone, int shards) {
        return new Hardware(zone, shards, 256 << 20, false);
    }

    EngineSettings engine() {
        EngineSettings sizes = tinyJournal ? EngineSettings.TINY : SMALL;
        return compresses ? sizes : sizes.with(sizes.store().withoutCompression());
    }
}
