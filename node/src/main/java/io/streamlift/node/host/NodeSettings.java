package io.streamlift.node.host;

/**
 * What an operator chooses about a node.
 *
 * @param memoryBytes the heap that cached replicas, unsealed events and queued requests may take, over all shards
 * @param replacesLostDisk whether a new data directory may retire its predecessor though streams at factor 1 or 2 are lost by that
 */
public record NodeSettings(
        String name, String zone, String address, String http, long memoryBytes, boolean replacesLostDisk) {}
