package io.streamlift.storage;

/** The ids of consecutive events from {@code firstPosition} on: the high half of each, then its low half. */
public record SealedIds(long firstPosition, long[] halves) {}
