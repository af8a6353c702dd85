package io.streamlift.storage;

import io.streamlift.protocol.stream.EventBlock;

/**
 * The ids of consecutive events from {@code firstPosition} on, without their payloads.
 *
 * @param latestTimeMillis none of the events has a later time
 * @param halves the high half of each id, and then its low half
 * @param continued for each event, whether the next belongs to the same append
 */
public record SealedIds(
        long firstPosition, long firstTimeMillis, long latestTimeMillis, long[] halves, boolean[] continued) {

    /** The block must not be empty. */
    public static SealedIds of(long firstPosition, EventBlock events) {
        long[] halves = new long[2 * events.count()];
        boolean[] continued = new boolean[events.count()];
        for (int i = 0, offset = 0; i < continued.length; i++, offset = events.after(offset)) {
            halves[2 * i] = events.idHigh(offset);
            halves[2 * i + 1] = events.idLow(offset);
            continued[i] = EventBlock.isContinued(events.bytes(), offset);
        }
        return new SealedIds(firstPosition, events.timeMillis(0), events.latestTimeMillis(), halves, continued);
    }

    public int count() {
        return continued.length;
    }
}
