package io.streamlift.protocol.cluster;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * The registry's truth about where one stream lives.
 *
 * @param epoch 1 at creation, and one higher with every change
 * @param quorum the voting replicas, with the preferred leader first
 * @param next the quorum that a promotion would install, or empty while the stream is settled
 */
public record StreamRecord(int epoch, NodeList quorum, NodeList next) {
    /** What a party holds before it has heard of the stream. */
    public static final StreamRecord NONE = new StreamRecord(0, NodeList.EMPTY, NodeList.EMPTY);

    public static StreamRecord read(WireReader in) {
        return new StreamRecord(in.varint(), NodeList.read(in), NodeList.read(in));
    }

    public void write(WireWriter out) {
        out.varint(epoch);
        quorum.write(out);
        next.write(out);
    }

    public boolean exists() {
        return epoch > 0;
    }

    public int factor() {
        return quorum.size();
    }

    public boolean isMoving() {
        return !next.isEmpty();
    }

    /** The quorum, then the sync nodes. */
    public NodeList nodes() {
        return quorum.union(next);
    }

    public boolean lists(int node) {
        return quorum.contains(node) || next.contains(node);
    }
}
