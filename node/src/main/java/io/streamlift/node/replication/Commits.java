package io.streamlift.node.replication;

import io.streamlift.protocol.stream.StreamName;

/**
 * The one way in which a leader raises a stream's commit point, whether the stream is a row or a replica. Whatever must
 * happen at every commit belongs in {@link #raise}.
 *
 * <p>Followers do not pass here. A new leader does, when it commits its mark and with that all that it has inherited, so
 * the same events may be committed here by one leader after another.
 */
public final class Commits {
    /** A log that this node leads. */
    public interface Log {
        StreamName stream();

        /** The commit point under the present ballot, which is negative until the ballot's mark is committed. */
        long committed();

        /** Only {@link Commits#raise} calls this. */
        void setCommitted(long position);

        /** Puts the stream into the feed's outbox, if it may have news. */
        void offerToFeed();
    }

    private Commits() {}

    /** Commits the events before the position, unless they are committed already. The caller then answers and delivers. */
    public static void raise(Log log, long position) {
        if (position > log.committed()) {
            log.setCommitted(position);
            log.offerToFeed();
        }
    }
}
