package io.streamlift.server.http;

import io.streamlift.client.sharing.TailStart;

/**
 * The id of a server-sent event: its position, or {@code position@epoch} once the stream has been recovered by force. A recovery may
 * use positions again, and the epoch says which of their events a subscriber has had.
 */
record EventId(long position, int recoveryEpoch) {
    static EventId parse(String what, String text) {
        String[] parts = text.split("@", 2);
        long position = ApiRequest.number(what, parts[0], -1, Long.MAX_VALUE - 1);
        long epoch =
                parts.length == 1 ? 0 : ApiRequest.number("the epoch in " + what, parts[1], 1, Integer.MAX_VALUE - 1);
        return new EventId(position, (int) epoch);
    }

    /** Where a tail goes on whose reader has had this event. */
    TailStart next() {
        return TailStart.resuming(position + 1, recoveryEpoch);
    }

    @Override
    public String toString() {
        return recoveryEpoch == 0 ? Long.toString(position) : position + "@" + recoveryEpoch;
    }
}
