package io.streamlift.node.peer;

/**
 * Who sent a frame, and how it was then.
 *
 * @param journalPosition flushed before the frame left, so it covers everything that the frame acknowledges
 *
 */
public record Sender(int node, int boot, long journalPosition, StrainReport strain) {}
