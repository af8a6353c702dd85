package io.streamlift.storage.table;

/**
 * The sizes of the sealed store. None is part of its format.
 *
 * @param bufferBytes seals gather in memory up to this much, while as much again may be on its way to disk
 * @param peakBufferBytes the same during a peak of writes, so that it makes fewer runs
 * @param cacheBytes for filters and indexes. Values are left to the page cache
 * @param tableBytes where a file ends, except in very long runs
 * @param sectionBytes how much of an index is read and checked at a time
 * @param pieceBytes how much is written between flushes, and so how much a journal write may find ahead of it
 * @param growth runs are merged once the result is this many times the largest of them
 * @param ownTableBytes a stream with this much in one spill gets a table to itself, which merges need not copy
 * @param blockBytes chunks are compressed together until they have this size, or not at all if it is 0
 */
public record StoreSizes(
        long bufferBytes,
        long peakBufferBytes,
        long cacheBytes,
        int tableBytes,
        int sectionBytes,
        int pieceBytes,
        int growth,
        int ownTableBytes,
        int blockBytes) {
    /** So small that a few events make several files and merges. For simulated disks. */
    public static final StoreSizes TINY =
            new StoreSizes(16 << 10, 32 << 10, 4 << 10, 4 << 10, 128, 2 << 10, 3, 6 << 10, 512);

    public StoreSizes withoutCompression() {
        return new StoreSizes(
                bufferBytes,
                peakBufferBytes,
                cacheBytes,
                tableBytes,
                sectionBytes,
                pieceBytes,
                growth,
                ownTableBytes,
                0);
    }

    public StoreSizes withGrowthAtMost(int most) {
        return new StoreSizes(
                bufferBytes,
                peakBufferBytes,
                cacheBytes,
                tableBytes,
                sectionBytes,
                pieceBytes,
                Math.min(growth, most),
                ownTableBytes,
                blockBytes);
    }

    /** For a real disk, in this much heap. */
    public static StoreSizes within(long memoryBytes) {
        return within(memoryBytes, 0);
    }

    /** The same, with {@code peakBytes} more for the two buffers during a peak. */
    public static StoreSizes within(long memoryBytes, long peakBytes) {
        long buffer = Math.min(memoryBytes / 4, 64 << 20);
        return new StoreSizes(
                buffer,
                buffer + peakBytes / 2,
                memoryBytes - 2 * buffer,
                32 << 20,
                4 << 10,
                128 << 10,
                10,
                1 << 20,
                16 << 10);
    }
}
