package io.streamlift.protocol.feed;

import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * News of one stream: its events from one position up to another are committed. It never begins beyond the end of the notices that
 * its partition already has, unless the events between are older than the feed.
 *
 * @param recoveryEpoch that of the stream's last forced recovery, or 0. The positions are those of the history that it went on with
 * @param cut if that recovery is news, the position from which it may have changed events; otherwise {@link #NO_CUT}
 * @param firstKept the position before which the stream has been truncated, or {@link #DELETED}
 * @param truncates whether {@code firstKept} is news
 */
public record Notice(
        StreamName stream,
        int recoveryEpoch,
        long cut,
        long firstKept,
        boolean truncates,
        long from,
        long toExclusive) {
    public static final long NO_CUT = ForcedRecovery.NO_CUT;

    /** As the first position of a stream that is deleted for good. */
    public static final long DELETED = Long.MAX_VALUE;

    private static final int HAS_CUT = 1;
    private static final int TRUNCATES = 2;

    /**
     * A notice that its partition has stored.
     *
     * @param ballot stands for the ballot that ends the log from which the notice was made. Its positions mean the same events only in a
     *     log that ends in the same ballot, since a false vouch gives positions to other events
     */
    public record Confirmation(Notice notice, long ballot) {
        public static Confirmation read(WireReader in) {
            return new Confirmation(Notice.read(in), in.fixed64());
        }

        public void write(WireWriter out) {
            notice.write(out);
            out.fixed64(ballot);
        }
    }

    /** A notice as a node hands it out: what is to be confirmed once it is stored, and to which nodes. */
    public record Offer(Confirmation confirmation, NodeList nodes) {
        public static Offer read(WireReader in) {
            return new Offer(Confirmation.read(in), NodeList.read(in));
        }

        public Notice notice() {
            return confirmation.notice();
        }

        public void write(WireWriter out) {
            confirmation.write(out);
            nodes.write(out);
        }
    }

    public static long firstKeptOf(StreamRecord record) {
        return record.retention().deleted() ? DELETED : record.retention().truncatedBelow();
    }

    public static Notice read(WireReader in) {
        StreamName stream = StreamName.read(in);
        int flags = in.u8();
        int recoveryEpoch = in.varint();
        long cut = (flags & HAS_CUT) == 0 ? NO_CUT : in.varlong();
        long firstKept = in.varlong();
        long from = in.varlong();
        long toExclusive = in.varlong();
        return new Notice(stream, recoveryEpoch, cut, firstKept, (flags & TRUNCATES) != 0, from, toExclusive);
    }

    public void write(WireWriter out) {
        stream.write(out);
        out.u8((recovers() ? HAS_CUT : 0) | (truncates ? TRUNCATES : 0));
        out.varint(recoveryEpoch);
        if (recovers()) {
            out.varint(cut);
        }
        out.varint(firstKept);
        out.varint(from);
        out.varint(toExclusive);
    }

    public boolean recovers() {
        return cut != NO_CUT;
    }

    /** Whether it has no news. Such a notice only tells the other members how far the stream has been announced. */
    public boolean isEmpty() {
        return from == toExclusive && !recovers() && !truncates;
    }
}
