package io.streamlift.gateway.sharing;

import org.jspecify.annotations.Nullable;

/** One reader's tail of one stream. It is in a subscription, or waits in its reader's queue, or has ended. */
public final class SharedTail implements AutoCloseable {
    final TailReader reader;
    final String stream;
    final boolean create;
    final TailListener listener;

    /** Where its next subscription begins. */
    TailStart start;

    @Nullable
    SharedSubscription shared;

    /** Its place among the subscription's tails. */
    int index;

    boolean opened;

    /** What its next subscription is likely to bring at once. */
    int expectedBytes;

    /** What its present subscription has brought. */
    long turnBytes;

    /** The reader's round in which that is counted, or 0. */
    int round;

    private long toldFirstKept;

    SharedTail(TailReader reader, String stream, TailStart start, boolean create, TailListener listener) {
        this.reader = reader;
        this.stream = stream;
        this.start = start;
        this.create = create;
        this.listener = listener;
    }

    /** It outlasts subscriptions, each of which tells of the same truncation. */
    void truncated(long firstKept) {
        if (firstKept > toldFirstKept) {
            toldFirstKept = firstKept;
            listener.onTruncated(firstKept);
        }
    }

    /** Once this has returned, the listener is not called again. */
    @Override
    public void close() {
        reader.end(this);
    }
}
