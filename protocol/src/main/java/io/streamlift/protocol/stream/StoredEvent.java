package io.streamlift.protocol.stream;

/** An event with the position and the time that the stream's leader gave it. */
public record StoredEvent(long position, long timeMillis, Event event) {}
