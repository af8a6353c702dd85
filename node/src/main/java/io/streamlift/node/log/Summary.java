package io.streamlift.node.log;

import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Enough of a replica to tell whether another has missed or forgotten something. */
public record Summary(StreamName stream, StreamRecord record, Ballot promised, Point last, long expiredBelow) {
    public static Summary read(StreamName stream, WireReader in) {
        Summary head = readHead(stream, in);
        return new Summary(stream, head.record, head.promised, head.last, in.varlong());
    }

    /** The summary of a sealed state, or of a replica that has none. */
    public static Summary of(StreamName stream, byte @Nullable [] state) {
        if (state == null) {
            return new Summary(stream, StreamRecord.NONE, Ballot.NONE, Point.START, 0);
        }
        Summary head = readHead(stream, new WireReader(state));
        return head.record.retention().maxAgeMillis() == Retention.UNLIMITED
                ? head
                : ReplicaState.of(stream, state).summary();
    }

    /** Writes all but the name. */
    public void write(WireWriter out) {
        writeHead(out);
        out.varint(expiredBelow);
    }

    /** Reads the part that starts every sealed state, which lacks the expiry position. */
    static Summary readHead(StreamName stream, WireReader in) {
        StreamRecord record = StreamRecord.read(in);
        Ballot promised = Ballot.read(in, Ballot.NONE);
        return new Summary(stream, record, promised, Point.read(in, promised), 0);
    }

    void writeHead(WireWriter out) {
        record.write(out);
        promised.write(out, Ballot.NONE);
        last.write(out, promised);
    }

    /**
     * Whether the other replica may have forgotten something, judging by this one. A joint ballot is reason enough: its
     * leader may have left the record since, so that nobody asks it, and still be counting old answers.
     */
    public boolean castsDoubtOn(Summary other) {
        return promised.joint()
                || promised.isAbove(other.promised)
                || last.isAfter(other.last)
                || (expiredBelow > other.expiredBelow
                        && record.retention().maxAgeMillis()
                                == other.record.retention().maxAgeMillis());
    }
}
