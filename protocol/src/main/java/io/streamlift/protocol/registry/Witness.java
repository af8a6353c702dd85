package io.streamlift.protocol.registry;

/** A statement that a node, in one boot, had flushed its journal up to a position. Ordered by boot, then position. */
public record Witness(int node, int boot, long position) {}
