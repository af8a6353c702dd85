package io.streamlift.server.http;

import io.streamlift.gateway.sharing.TailStart;

/**
 * The id of a server-sent event: its position, or {@code position@epoch} once the stream has been recovered by force. A recovery may
 * use positions again, and the epoch says which of their events a subscriber has had.
 *
 * @param exists false for the opening of a tail that starts beyond the end, whose id is {@code +position}. A shorter stream has lost
 *     nothing of that tail's. The id is still a number, so that nodes of the second release take it
 */
record EventId(long position, int recoveryEpoch, boolean exists) {
    private static final String AWAITED = "+";

    EventId(long position, int recoveryEpoch) {
        this(position, recoveryEpoch, true);
    }

    /** The id after which a tail has that start. */
    static EventId before(TailStart start) {
        return new EventId(start.from() - 1, start.recoveryEpoch(), start.resumes());
    }

    static EventId parse(String what, String text) {
        String[] parts = text.split("@", 2);
        long position = ApiRequest.number(what, parts[0], -1, Long.MAX_VALUE - 1);
        long epoch =
                parts.length == 1 ? 0 : ApiRequest.number("the epoch in " + what, parts[1], 1, Integer.MAX_VALUE - 1);
        return new EventId(position, (int) epoch, parts.length > 1 || !text.startsWith(AWAITED));
    }

    /** Where a tail goes on whose reader has had this event. */
    TailStart next() {
        return new TailStart(position + 1, exists, recoveryEpoch);
    }

    @Override
    public String toString() {
        return (exists ? "" : AWAITED) + position + (recoveryEpoch == 0 ? "" : "@" + recoveryEpoch);
    }
}
