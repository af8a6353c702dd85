package io.streamlift.client;

import io.streamlift.protocol.cluster.Retention;

/**
 * What a stream keeps, as its leader found it. A stream that does not exist keeps everything, from 0 to 0.
 *
 * @param firstPosition that of the first event that can be read, or {@code nextPosition} if there is none
 * @param nextPosition that which the next event will get
 * @param epoch that of the stream's record, for {@link Keeper#expectingEpoch}. It is 1 for a stream that is new or does not
 *     exist, and rises with every change of retention and every move
 */
public record Kept(long firstPosition, long nextPosition, Retention retention, int epoch) {
    public boolean isEmpty() {
        return firstPosition == nextPosition;
    }
}
