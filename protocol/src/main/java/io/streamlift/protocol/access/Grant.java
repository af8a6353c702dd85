package io.streamlift.protocol.access;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.Locale;

/** A right on every stream whose name begins with the prefix. The empty prefix covers them all. */
public record Grant(Right right, String prefix) {
    public static final Grant EVERYTHING = new Grant(Right.ADMIN, "");

    public static Grant read(WireReader in) {
        return new Grant(in.oneOf(Right.values()), in.string());
    }

    public void write(WireWriter out) {
        out.u8(right.ordinal());
        out.string(prefix);
    }

    @Override
    public String toString() {
        return right.name().toLowerCase(Locale.ROOT) + ":" + prefix + "*";
    }
}
