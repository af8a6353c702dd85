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
 * @param firstKept the record's first position, or {@link #DELETED}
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

    /** A notice as a node hands it out, with the nodes that are to be told once it is stored. */
    public record Offer(Notice notice, NodeList nodes) {
        public static Offer read(WireReader in) {
            return new Offer(Notice.read(in), NodeList.read(in));
        }

        public void write(WireWriter out) {
            notice.write(out);
            nodes.write(out);
        }
    }

    public static long firstKeptOf(StreamRecord record) {
        return record.retention().deleted() ? DELETED : record.retention().firstPosition();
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
