package io.streamlift.server.http;

/**
 * The id of a server-sent event: its position, or {@code position@epoch} once the stream has been recovered by force. A recovery may
 * use positions again, and the epoch says which of their events a subscriber has had.
 */
record EventId(long position, int recoveryEpoch) {
    static EventId parse(String text) {
        String[] parts = text.split("@", 2);
        long position = ApiRequest.number("Last-Event-ID", parts[0], -1, Long.MAX_VALUE - 1);
        long epoch = parts.length == 1
                ? 0
                : ApiRequest.number("the epoch in Last-Event-ID", parts[1], 1, Integer.MAX_VALUE - 1);
        return new EventId(position, (int) epoch);
    }

    @Override
    public String toString() {
        return recoveryEpoch == 0 ? Long.toString(position) : position + "@" + recoveryEpoch;
    }
}
