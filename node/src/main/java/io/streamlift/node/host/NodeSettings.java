package io.streamlift.node.host;

/**
 * What an operator chooses about a node.
 *
 * @param memoryBytes the heap that cached replicas, unsealed events and queued requests may take, over all shards
 * @param replacesLostDisk whether a new data directory may retire its predecessor though streams at factor 1 or 2 are lost by that
 * @param cacheBytes the part of the memory beyond which idle replicas are evicted; only the simulator chooses it
 * @param wipeWithinMillis the time in which erased and deleted events leave its files
 * @param idPrintBits the most bits of an event id's fingerprint; only the simulator chooses it, so that they collide
 * @param manyIds from how many recent ids on a handover takes two steps; only the simulator chooses it, so that its short streams do
 */
public record NodeSettings(
        String name,
        String zone,
        String address,
        String http,
        long memoryBytes,
        boolean replacesLostDisk,
        long cacheBytes,
        long wipeWithinMillis,
        int idPrintBits,
        int manyIds) {
    public static final long DEFAULT_WIPE_WITHIN_MILLIS = 30 * 86_400_000L;

    /** Reading so many ids from the log takes one or two reads of the disk, and a few milliseconds. */
    public static final int DEFAULT_MANY_IDS = 16 << 10;

    public NodeSettings(
            String name, String zone, String address, String http, long memoryBytes, boolean replacesLostDisk) {
        this(
                name,
                zone,
                address,
                http,
                memoryBytes,
                replacesLostDisk,
                memoryBytes / 2,
                DEFAULT_WIPE_WITHIN_MILLIS,
                Long.SIZE,
                DEFAULT_MANY_IDS);
    }

    public NodeSettings withCacheBytes(long bytes) {
        return new NodeSettings(
                name,
                zone,
                address,
                http,
                memoryBytes,
                replacesLostDisk,
                bytes,
                wipeWithinMillis,
                idPrintBits,
                manyIds);
    }

    public NodeSettings withWipeWithin(long millis) {
        return new NodeSettings(
                name, zone, address, http, memoryBytes, replacesLostDisk, cacheBytes, millis, idPrintBits, manyIds);
    }

    public NodeSettings withIds(int printBits, int many) {
        return new NodeSettings(
                name,
                zone,
                address,
                http,
                memoryBytes,
                replacesLostDisk,
                cacheBytes,
                wipeWithinMillis,
                printBits,
                many);
    }
}
