package io.streamlift.protocol.registry;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The work of giving a prefix's {@link RetentionDefault} to the streams that existed when it was set.
 *
 * @param number the version of the defaults that began it
 * @param checked how many streams, in the order of their names, the registry has found to need nothing more. Nodes may be far ahead of that
 * @param next the first stream that is not among those, or null before the first check and after the last
 * @param done whether every stream has been checked. It stays listed until its default next changes
 */
public record RetentionRollout(
        String prefix, long number, long checked, @Nullable StreamName next, boolean done) {
    public static RetentionRollout read(WireReader in) {
        return new RetentionRollout(
                in.string(), in.varlong(), in.varlong(), in.bool() ? StreamName.read(in) : null, in.bool());
    }

    public void write(WireWriter out) {
        out.string(prefix);
        out.varint(number);
        out.varint(checked);
        out.bool(next != null);
        if (next != null) {
            next.write(out);
        }
        out.bool(done);
    }
}
