package io.streamlift.storage;

import io.streamlift.protocol.stream.StreamName;

/** A replica's state as last sealed. */
public record SealedState(StreamName stream, byte[] state) {}
