package io.streamlift.feed.core;

import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.stream.StreamName;

/**
 * What a group has yet to be told of one stream: all its notices so far, merged, less what has been handled. The order of telling is a
 * recovery, a truncation, and then the events.
 *
 * <p>A notice of positions that have been handled is nearly always a repeat, but see {@link Repeats}.
 */
final class Backlog {
    /** No less than its numbers take in a checkpoint. */
    private static final int NUMBER_BYTES = 32;

    /** With its name's object and its entries in a map and a queue, where references take eight bytes. */
    private static final int OBJECT_BYTES = 280;

    private static final long NONE = Long.MAX_VALUE;

    final StreamName stream;
    private int recoveryEpoch;
    private long cut;
    private long firstKept;
    private boolean truncates;
    private long next;
    private long end;

    /** Where the notices begin that name positions which have been handled. */
    private long doubtedFrom = NONE;

    /** When the oldest notice that is not wholly handled was stored. */
    private long oldestMillis = NONE;

    /** Of the notices that have come since the last step began: the lowest position, and the earliest time. */
    private long laterFrom = NONE;

    private long laterMillis = NONE;

    /** The furthest end of the notices that have come since nothing was left to do. */
    private long recentEnd;

    Backlog(Notice notice) {
        stream = notice.stream();
        recoveryEpoch = notice.recoveryEpoch();
        cut = notice.cut();
        // One that is not news to the feed may yet be to this group, if its notice is still to come.
        firstKept = notice.truncates() ? notice.firstKept() : 0;
        truncates = notice.truncates();
        next = notice.from();
        end = notice.toExclusive();
    }

    /** A notice of an earlier history is dropped. The stream's nodes announce anew whatever of it the later history has kept. */
    void add(Notice notice, long storedMillis) {
        if (notice.recoveryEpoch() < recoveryEpoch) {
            return;
        }
        if (notice.recoveryEpoch() > recoveryEpoch) {
            recoveryEpoch = notice.recoveryEpoch();
            cut = Math.min(cut, notice.cut());
            next = Math.min(next, notice.from());
            end = notice.toExclusive();
            recentEnd = end;
        }
        end = Math.max(end, notice.toExclusive());
        if (notice.truncates() && notice.firstKept() > firstKept) {
            firstKept = notice.firstKept();
            truncates = true;
        }
        recentEnd = Math.max(recentEnd, notice.toExclusive());
        laterFrom = Math.min(laterFrom, notice.from());
        laterMillis = Math.min(laterMillis, storedMillis);
        oldestMillis = Math.min(oldestMillis, storedMillis);
    }

    /** What is left, which is also how a checkpoint keeps it. */
    Notice rest() {
        long first = Math.min(next, Math.min(doubtedFrom, laterFrom));
        long from = firstKept == Notice.DELETED ? end : Math.max(first, firstKept);
        return new Notice(stream, recoveryEpoch, cut, firstKept, truncates, from, Math.max(from, end));
    }

    /** As {@link #rest}, for a step that begins now. */
    Notice beginStep() {
        doubtedFrom = laterFrom < next ? Math.min(doubtedFrom, laterFrom) : doubtedFrom;
        laterFrom = NONE;
        laterMillis = NONE;
        return rest();
    }

    /** Nothing is left. It is kept a while longer, in order to know repeats. */
    void finished() {
        doubtedFrom = NONE;
        laterFrom = NONE;
        oldestMillis = NONE;
        recentEnd = 0;
    }

    /** The position after the last that was handled. */
    long next() {
        return next;
    }

    long oldestMillis() {
        return oldestMillis;
    }

    /** That includes its part of two checkpoints, the last one and the next. */
    static long heapBytes(StreamName stream) {
        return OBJECT_BYTES + stream.utf8().length + 2L * checkpointBytes(stream);
    }

    static int checkpointBytes(StreamName stream) {
        return stream.utf8().length + NUMBER_BYTES;
    }

    /** Takes the notices of handled positions for repeats, and returns them as one. */
    Notice skipRepeat() {
        Notice repeat = new Notice(
                stream, recoveryEpoch, Notice.NO_CUT, firstKept, false, doubtedFrom, Math.min(next, recentEnd));
        doubtedFrom = NONE;
        return repeat;
    }

    /** Takes them for news of other events, in a history that may be shorter. */
    void goBack() {
        end = end <= next ? recentEnd : end;
        next = Math.min(next, doubtedFrom);
        doubtedFrom = NONE;
    }

    /** The recovery in {@code told} has been handled, and the stream ended there just before. */
    void recovered(Notice told, long streamEnd) {
        if (told.recoveryEpoch() == recoveryEpoch) {
            cut = Notice.NO_CUT;
            end = Math.max(end, streamEnd);
            recentEnd = Math.max(recentEnd, streamEnd);
        }
    }

    void truncated(long toldFirstKept) {
        if (toldFirstKept >= firstKept) {
            firstKept = toldFirstKept;
            truncates = false;
        }
    }

    /** The events up to that position have been handled, in the history that {@code told} names. */
    void reached(Notice told, long position) {
        if (told.recoveryEpoch() == recoveryEpoch) {
            next = position;
            oldestMillis = position >= told.toExclusive() ? laterMillis : oldestMillis;
        }
    }
}
