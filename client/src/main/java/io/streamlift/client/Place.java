package io.streamlift.client;

/** A position, with the epoch of the last recovery before it was found, as {@link StreamliftClient#resume} takes them. */
public record Place(long position, int recoveryEpoch) {}
