package io.streamlift.registry.placement;

/**
 * What placement knows of a node.
 *
 * @param seat orders the node within its zone; a new id inherits the seat of the name it takes over
 * @param accepts whether it may be given replicas that it does not hold yet
 * @param tight whether it is so slow, or its disk so full, that any other node of its zone should be asked first
 */
public record Site(int id, int seat, String zone, boolean accepts, boolean tight) {}
