package io.streamlift.storage;

import io.streamlift.protocol.stream.StreamName;

/** Sealed history that cannot be read: the event at {@code from}, and perhaps others before {@code toExclusive}. */
public record DamagedRange(StreamName stream, long from, long toExclusive) {}
