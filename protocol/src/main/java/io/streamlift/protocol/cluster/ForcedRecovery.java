package io.streamlift.protocol.cluster;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.UUID;

/**
 * The last forced recovery of a stream, as its record remembers it. A recovery forks the stream: every older copy but
 * the one that it chose may hold events whose positions have since gone to others.
 *
 * @param epoch that of the record which the recovery made
 * @param source a fingerprint of the chosen copy's rank
 */
public record ForcedRecovery(int epoch, long source) {
    public static final ForcedRecovery NONE = new ForcedRecovery(0, 0);

    /** A rank names a whole log, so its fingerprint does too. */
    public static long fingerprint(byte[] rank) {
        return UUID.nameUUIDFromBytes(rank).getLeastSignificantBits();
    }

    static ForcedRecovery read(WireReader in) {
        return new ForcedRecovery(in.varint(), in.fixed64());
    }

    void write(WireWriter out) {
        out.varint(epoch);
        out.fixed64(source);
    }

    /**
     * Whether a copy holds the history that this recovery went on with. A replica that has learnt of the recovery does,
     * since it dropped what it had unless that was chosen.
     *
     * @param copyEpoch that of the record which the copy is stored with
     */
    public boolean continues(int copyEpoch, byte[] rank) {
        return copyEpoch >= epoch || fingerprint(rank) == source;
    }
}
