package io.streamlift.feed.core;

import io.streamlift.protocol.feed.Notice;

/**
 * A handler that reads the streams itself, as a mirror does. It is given notices in place of the items of streams. If its group is made from
 * the start, it is told that it fell behind unless the feed still has its very first notices.
 */
public interface NoticeHandler extends Handler {
    /** Must be called once, on the core's thread. */
    interface Outcome {
        /** A stream that has not succeeded is parked. The worker goes by the size of the largest page in how many streams it hands over at once. */
        void report(boolean succeeded, int pageBytes);
    }

    /** The notice has all that is left of its stream. Until the outcome, that stream gives no other. */
    void catchUp(Notice rest, boolean hasFailedBefore, Outcome outcome);
}
