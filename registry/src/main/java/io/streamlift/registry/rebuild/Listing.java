package io.streamlift.registry.rebuild;

/**
 * An inventory or an export. Its entries are in name order, and are read twice.
 *
 * @param label what the operator calls it
 */
public record Listing<H, E>(String label, H head, Iterable<E> entries) {}
