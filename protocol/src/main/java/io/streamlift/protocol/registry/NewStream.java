package io.streamlift.protocol.registry;

import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * A stream to be created for a restore or an import.
 *
 * @param factor or 0 for the cluster's default
 * @param retention the stream's first event gets its first position
 * @param recovery what its record is to remember. The stream then begins in that epoch
 */
public record NewStream(StreamName stream, int factor, Retention retention, ForcedRecovery recovery) {
    /** Leaves half of all positions for the events that follow. */
    public static final long MAX_FIRST_POSITION = Long.MAX_VALUE / 2;

    /** Leaves half of all epochs for the changes that follow. */
    public static final int MAX_FIRST_EPOCH = Integer.MAX_VALUE / 2;

    public NewStream(StreamName stream, int factor, Retention retention) {
        this(stream, factor, retention, ForcedRecovery.NONE);
    }

    NewStream with(ForcedRecovery remembered) {
        return new NewStream(stream, factor, retention, remembered);
    }

    boolean hasRecovery() {
        return recovery.epoch() != 0;
    }

    static NewStream readWithRecovery(WireReader in) {
        return read(in).with(in.bool() ? ForcedRecovery.read(in) : ForcedRecovery.NONE);
    }

    void writeWithRecovery(WireWriter out) {
        write(out);
        out.bool(hasRecovery());
        if (hasRecovery()) {
            recovery.write(out);
        }
    }

    static NewStream read(WireReader in) {
        return new NewStream(StreamName.read(in), in.fixed32(), Retention.read(in));
    }

    void write(WireWriter out) {
        stream.write(out);
        out.fixed32(factor);
        retention.write(out);
    }
}
