package io.streamlift.protocol.rebuild;

import io.streamlift.protocol.cluster.StreamRecord;

/**
 * A rebuild raises the epoch of a lost stream far beyond any that a missing directory may have, so that a recovery begins above every
 * ballot in that. The record then no longer ranks by its epoch alone, and this says whether such a directory has a later one.
 */
public final class SkippedEpochs {
    /** Far more changes than a stream can have had since any node last heard of it. */
    private static final int STEP = 1 << 20;

    private SkippedEpochs() {}

    /** The record that a rebuild gives a lost stream. */
    public static StreamRecord skip(StreamRecord lost) {
        return new StreamRecord(lost.epoch() + STEP, lost.quorum(), lost.next(), lost.retention(), lost.recovery());
    }

    /**
     * What a lost stream's record would be, but for its nodes, if the rebuild had been given one that was found later. It is the same
     * record if the rebuild had one as late, or if the stream has been recovered since.
     *
     * @param found is from before the rebuild
     */
    public static StreamRecord merge(StreamRecord lost, StreamRecord found) {
        long skips = Math.floorDiv((long) lost.epoch() - found.epoch() + STEP / 2, STEP);
        long epoch = found.epoch() + skips * STEP;
        if (!found.exists()
                || skips < 1
                || epoch <= lost.epoch()
                || epoch > Integer.MAX_VALUE - STEP
                || lost.recovery().epoch() > found.epoch()
                || lost.retention().deleted()) {
            return lost;
        }
        return new StreamRecord(
                (int) epoch,
                lost.quorum(),
                lost.next(),
                found.retention().notBelow(lost.retention()),
                found.recovery());
    }
}
