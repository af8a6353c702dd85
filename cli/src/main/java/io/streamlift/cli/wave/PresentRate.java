package io.streamlift.cli.wave;

import java.util.ArrayDeque;
import java.util.Deque;

/** How many streams a second have lately reached a wave's goal. Its average would say little, since its last streams may wait for a repair. */
final class PresentRate {
    private static final int MOST_SAMPLES = 20;

    /** Until a wave has been {@code counted}, its {@code upgraded} also rises with the streams that needed no move. */
    record Sample(long nanos, long moved, long upgraded, boolean counted) {}

    private final Deque<Sample> recent = new ArrayDeque<>();

    double after(Sample now) {
        recent.addLast(now);
        Sample then = recent.size() > MOST_SAMPLES ? recent.removeFirst() : recent.getFirst();
        long streams = then.counted ? now.upgraded - then.upgraded : now.moved - then.moved;
        return Math.max(0, streams) * 1e9 / Math.max(1, now.nanos - then.nanos);
    }
}
