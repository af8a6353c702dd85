package io.streamlift.client;

import io.streamlift.protocol.stream.StoredEvent;
import org.jspecify.annotations.Nullable;

/**
 * Where one stream ends, and what it ends with.
 *
 * @param last the event just before the head's next position, or null if the stream keeps none or the head has failed
 */
public record HeadWithEvent(Head head, @Nullable StoredEvent last) {}
