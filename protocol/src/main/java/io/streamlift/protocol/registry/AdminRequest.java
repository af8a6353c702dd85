package io.streamlift.protocol.registry;

import io.streamlift.protocol.stream.StreamName;

/** What an operator may ask of the registry, through any node. */
public sealed interface AdminRequest extends RegistryRequest {
    /** Answered {@code Records} with the stream's current record. */
    record Describe(StreamName stream) implements AdminRequest {}
}
