package io.streamlift.server.http;

import io.streamlift.client.Checkpoint;
import io.streamlift.gateway.sharing.SharedBatch;
import io.streamlift.gateway.sharing.TailStart;
import io.streamlift.protocol.stream.StoredEvent;

/**
 * The forms of a server-sent event's id. Each is the text of a {@link Checkpoint}.
 */
enum EventId {
    /** The event's position, or {@code position@epoch} once the stream has been recovered by force. */
    POSITION,

    /** It also names the event, which tells it from any that a recovery or a restore puts in its place. */
    CHECKED;

    static final String PARAMETER = "ids";

    static EventId askedFor(ApiRequest request) {
        return switch (request.parameter(PARAMETER)) {
            case "", "position" -> POSITION;
            case "checked" -> CHECKED;
            default -> throw ApiException.malformed(PARAMETER + " must be position or checked");
        };
    }

    /** Where a tail goes on whose reader has had the message with that id, in any form. */
    static TailStart after(String what, String id) {
        try {
            return TailStart.resuming(Checkpoint.parse(id));
        } catch (IllegalArgumentException e) {
            throw ApiException.malformed(what + " must be an id as it came, or the position of the last event");
        }
    }

    /** The id after which a tail has that start. */
    static String before(TailStart start) {
        return start.checkpoint().toString();
    }

    String of(StoredEvent event, SharedBatch batch) {
        return (this == CHECKED
                        ? batch.checkpointAfter(event)
                        : new Checkpoint(event.position() + 1, batch.recoveryEpoch(), null))
                .toString();
    }
}
