package io.streamlift.protocol.registry;

import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * The limits with which streams are created whose names begin with a prefix. Each is {@link Retention#UNLIMITED} for none.
 *
 * @param delegate the token whose share of the registry's table it takes, or 0 for the cluster's admin
 */
public record RetentionDefault(String prefix, long maxAgeMillis, long maxCount, long delegate) {
    public static RetentionDefault read(WireReader in) {
        return new RetentionDefault(in.string(), in.fixed64(), in.fixed64(), in.fixed64());
    }

    public void write(WireWriter out) {
        out.string(prefix);
        out.fixed64(maxAgeMillis);
        out.fixed64(maxCount);
        out.fixed64(delegate);
    }

    public RetentionDefault withDelegate(long token) {
        return new RetentionDefault(prefix, maxAgeMillis, maxCount, token);
    }

    /** The retention with these limits in place of its own. */
    public Retention appliedTo(Retention old) {
        return old.withLimits(maxAgeMillis, maxCount);
    }
}
