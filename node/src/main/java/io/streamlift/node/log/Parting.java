package io.streamlift.node.log;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * Where a replica's log ended when it found that a move had left it alone with the stream. If its disk was old, the copies
 * that left may go on from there with other events than it does.
 *
 * @param epoch that of the move, or 0
 * @param earlierEpoch that of the parting before, whose end is no longer known
 */
record Parting(int epoch, long end, int earlierEpoch) {
    static final Parting NONE = new Parting(0, 0, 0);

    static Parting read(WireReader in) {
        return new Parting(in.varint(), in.varlong(), in.varint());
    }

    void write(WireWriter out) {
        out.varint(epoch);
        out.varint(end);
        out.varint(earlierEpoch);
    }

    long endSharedWith(int copyEpoch) {
        if (epoch == 0 || copyEpoch > epoch) {
            return Long.MAX_VALUE;
        }
        return copyEpoch > earlierEpoch ? end : 0;
    }
}
