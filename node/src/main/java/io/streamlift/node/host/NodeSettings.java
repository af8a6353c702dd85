package io.streamlift.node.host;

/**
 * What an operator chooses about a node.
 *
 * @param memoryBytes the heap that cached replicas, unsealed events and queued requests may take, over all shards
 * @param replacesLostDisk whether a new data directory may retire its predecessor though streams at factor 1 or 2 are lost by that
 * @param cacheBytes the part of the memory beyond which idle replicas are evicted; only the simulator chooses it
 */
public record NodeSettings(
        String name,
        String zone,
        String address,
        String http,
        long memoryBytes,
        boolean replacesLostDisk,
        long cacheBytes) {
    public NodeSettings(
            String name, String zone, String address, String http, long memoryBytes, boolean replacesLostDisk) {
        this(name, zone, address, http, memoryBytes, replacesLostDisk, memoryBytes / 2);
    }

    public NodeSettings withCacheBytes(long bytes) {
        return new NodeSettings(name, zone, address, http, memoryBytes, replacesLostDisk, bytes);
    }
}
