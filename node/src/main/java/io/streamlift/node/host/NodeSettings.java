package io.streamlift.node.host;

/**
 * What an operator chooses about a node.
 *
 * @param memoryBytes the heap that cached replicas, unsealed events and queued requests may take, over all shards
 */
public record NodeSettings(String name, String zone, String address, String http, long memoryBytes) {}
