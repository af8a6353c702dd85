package io.streamlift.protocol.registry;

import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * A stream to be created for a restore or an import.
 *
 * @param factor or 0 for the cluster's default
 * @param retention the stream's first event gets its first position
 */
public record NewStream(StreamName stream, int factor, Retention retention) {
    /** Leaves half of all positions for the events that follow. */
    public static final long MAX_FIRST_POSITION = Long.MAX_VALUE / 2;

    static NewStream read(WireReader in) {
        return new NewStream(StreamName.read(in), in.fixed32(), Retention.read(in));
    }

    void write(WireWriter out) {
        stream.write(out);
        out.fixed32(factor);
        retention.write(out);
    }
}
