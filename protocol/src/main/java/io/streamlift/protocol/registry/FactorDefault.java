package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * The factor with which streams are created whose names begin with a prefix. The longest prefix counts.
 *
 * @param delegate the token whose share of the registry's table it takes, or 0 for the cluster's operator
 */
public record FactorDefault(String prefix, int factor, long delegate) {
    /** As the factor of a change: the prefix is to have no default of its own. */
    public static final int INHERIT = 0;

    public static FactorDefault read(WireReader in) {
        return new FactorDefault(in.string(), in.fixed32(), in.fixed64());
    }

    public void write(WireWriter out) {
        out.string(prefix);
        out.fixed32(factor);
        out.fixed64(delegate);
    }

    public FactorDefault withDelegate(long token) {
        return new FactorDefault(prefix, factor, token);
    }

    /** To follow "new streams" in a sentence. It is empty for the whole cluster's. */
    public String scope() {
        return prefix.isEmpty() ? "" : " under '" + prefix + "'";
    }
}
