package io.streamlift.kurrent;

import io.streamlift.client.StreamliftClient;
import io.streamlift.kurrent.schema.Name;
import io.streamlift.kurrent.schema.ReadAnswer;
import io.streamlift.kurrent.schema.ReadRequest;
import io.streamlift.protocol.stream.StoredEvent;
import java.time.Instant;
import java.util.List;
import java.util.UUID;

/** The stream that a read or a subscription is of, and how its caller wants the events. */
record Source(String stream, Name name, boolean idsAsText) {
    static Source of(ReadRequest.Query query) {
        Name name = query.getStream().getStream();
        return new Source(Wire.stream(name), Wire.valuesOf(name), query.getIds().hasText());
    }

    /** Positions are unsigned on the wire. Those too large for a long are beyond every stream's end anyway. */
    static long position(ReadRequest.Start start) {
        long beyond = Long.MAX_VALUE - 1;
        return start.getPosition() < 0 ? beyond : Math.min(start.getPosition(), beyond);
    }

    /** The first position that a subscriber wants, or {@link StreamliftClient#END}. */
    static long subscribedFrom(ReadRequest.Start start) {
        return switch (start.getFromCase()) {
            // A subscriber names the last event it has, where a reader names the first it wants.
            case POSITION -> position(start) + 1;
            case BEGINNING -> 0;
            case END -> StreamliftClient.END;
            case FROM_NOT_SET -> throw Problem.malformed("a subscription must say where it starts");
        };
    }

    static ReadAnswer subscribed() {
        return ReadAnswer.newBuilder()
                .setSubscribed(ReadAnswer.Subscribed.newBuilder()
                        .setSubscription(UUID.randomUUID().toString()))
                .build();
    }

    /** With 0 it names no revision. */
    static ReadAnswer caughtUp(long nextPosition) {
        ReadAnswer.CaughtUp.Builder news = ReadAnswer.CaughtUp.newBuilder().setTime(Wire.time(Instant.now()));
        if (nextPosition > 0) {
            news.setLastPosition(nextPosition - 1);
        }
        return ReadAnswer.newBuilder().setCaughtUp(news).build();
    }

    byte[] frames(List<StoredEvent> events) {
        return EventFrames.of(this, events);
    }
}
