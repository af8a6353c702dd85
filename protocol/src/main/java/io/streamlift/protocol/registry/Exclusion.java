package io.streamlift.protocol.registry;

import io.streamlift.protocol.cluster.Rank;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * What a stream went on with when a vouch let it exclude its absent members: the best log of those that stayed. A copy that has left
 * and outranks that log has events that the stream lacks. If the vouch was false, they may have been acknowledged.
 *
 * @param epoch the first without those members
 * @param last where that log ended
 * @param committed how far it was known to be committed
 */
public record Exclusion(int epoch, Rank last, Rank committed) {
    /** {@code copyEpoch} is that of the last record under which the copy was in use. */
    public boolean isOutrankedBy(int copyEpoch, Rank copyLast) {
        return copyEpoch < epoch && copyLast.isAbove(last);
    }

    /** The same exclusion, once the stream has gone on with that worse log instead. */
    public Exclusion loweredTo(Rank keptLast, Rank keptCommitted) {
        return new Exclusion(epoch, keptLast, committed.isAbove(keptCommitted) ? keptCommitted : committed);
    }

    public static Exclusion read(WireReader in) {
        return new Exclusion(in.varint(), Rank.read(in), Rank.read(in));
    }

    public void write(WireWriter out) {
        out.varint(epoch);
        last.write(out);
        committed.write(out);
    }
}
