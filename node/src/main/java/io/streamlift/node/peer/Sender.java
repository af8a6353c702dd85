package io.streamlift.node.peer;

import io.streamlift.protocol.registry.Fitness;

/**
 * Who sent a frame, and how it was then.
 *
 * @param journalPosition flushed before the frame left, so it covers everything that the frame acknowledges
 * @param strainPermille how many in a thousand of its appends are slower than usual; above 0, it wants less copy work
 */
public record Sender(int node, int boot, long journalPosition, int strainPermille, Fitness fitness) {}
