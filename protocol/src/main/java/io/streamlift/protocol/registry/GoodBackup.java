package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * A backup, or an export of the registry, that ended with nothing missing.
 *
 * @param prefix that of the streams which it saved
 * @param begunMillis it has all that was acknowledged before this time of day
 */
public record GoodBackup(Kind kind, String prefix, long begunMillis) {
    /** Stored by ordinal. */
    public enum Kind {
        STREAMS,
        REGISTRY
    }

    public static GoodBackup read(WireReader in) {
        return new GoodBackup(in.oneOf(Kind.values()), in.string(), in.fixed64());
    }

    public void write(WireWriter out) {
        out.u8(kind.ordinal());
        out.string(prefix);
        out.fixed64(begunMillis);
    }
}
