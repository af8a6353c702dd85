package io.streamlift.node.dedup;

/**
 * Positions of the log that may hold one of an append's ids.
 *
 * @param filtered whether a fingerprint or a filter says so, and not only the range of their ids
 */
record Suspect(long from, long toExclusive, boolean filtered) {}
