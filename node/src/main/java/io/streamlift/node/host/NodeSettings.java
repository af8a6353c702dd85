package io.streamlift.node.host;

/**
 * What an operator chooses about a node.
 *
 * @param memoryBytes the heap that cached replicas, unsealed events and queued requests may take, over all shards
 * @param replacesLostDisk whether a new data directory may retire its predecessor though streams at factor 1 or 2 are lost by that
 * @param cacheBytes the part of the memory beyond which idle replicas are evicted; only the simulator chooses it
 * @param wipeWithinMillis the time in which erased and deleted events leave its files
 * @param idPrintBits the most bits of an event id's fingerprint; only the simulator chooses it, so that they collide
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
        int idPrintBits) {
    public static final long DEFAULT_WIPE_WITHIN_MILLIS = 30 * 86_400_000L;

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
                Long.SIZE);
    }

    public NodeSettings withCacheBytes(long bytes) {
        return new NodeSettings(
                name, zone, address, http, memoryBytes, replacesLostDisk, bytes, wipeWithinMillis, idPrintBits);
    }

    public NodeSettings withWipeWithin(long millis) {
        return new NodeSettings(
                name, zone, address, http, memoryBytes, replacesLostDisk, cacheBytes, millis, idPrintBits);
    }

    public NodeSettings withIdPrintBits(int bits) {
        return new NodeSettings(
                name, zone, address, http, memoryBytes, replacesLostDisk, cacheBytes, wipeWithinMillis, bits);
    }
}
