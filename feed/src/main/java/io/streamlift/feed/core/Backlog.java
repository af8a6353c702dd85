package io.streamlift.feed.core;

import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.stream.StreamName;

/**
 * What a group has yet to be told of one stream: all its notices so far, merged, less what has been handled. The order of telling is a
 * recovery, a truncation, and then the events.
 */
final class Backlog {
    /** No less than its numbers take in a checkpoint. */
    private static final int NUMBER_BYTES = 32;

    final StreamName stream;
    private int recoveryEpoch;
    private long cut;
    private long firstKept;
    private boolean truncates;
    private long next;
    private long end;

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
    void add(Notice notice) {
        if (notice.recoveryEpoch() < recoveryEpoch) {
            return;
        }
        if (notice.recoveryEpoch() > recoveryEpoch) {
            recoveryEpoch = notice.recoveryEpoch();
            cut = Math.min(cut, notice.cut());
            next = Math.min(next, notice.from());
            end = notice.toExclusive();
        }
        end = Math.max(end, notice.toExclusive());
        if (notice.truncates() && notice.firstKept() > firstKept) {
            firstKept = notice.firstKept();
            truncates = true;
        }
    }

    /** What is left, which is also how a checkpoint keeps it. */
    Notice rest() {
        long from = firstKept == Notice.DELETED ? end : Math.max(next, firstKept);
        return new Notice(stream, recoveryEpoch, cut, firstKept, truncates, from, Math.max(from, end));
    }

    int sizeBytes() {
        return stream.utf8().length + NUMBER_BYTES;
    }

    /** The recovery in {@code told} has been handled, and the stream ended there just before. */
    void recovered(Notice told, long streamEnd) {
        if (told.recoveryEpoch() == recoveryEpoch) {
            cut = Notice.NO_CUT;
            end = Math.max(end, streamEnd);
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
            next = Math.max(next, position);
        }
    }
}
