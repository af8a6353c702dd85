package io.streamlift.protocol.access;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * What a token may use of each node.
 *
 * @param requestsPerSecond or {@link #UNLIMITED}
 * @param bytesPerSecond that it appends, reads and is delivered, or {@link #UNLIMITED}
 * @param weight its share of a node that several tokens are competing for, beside their weights
 */
public record TokenLimits(long requestsPerSecond, long bytesPerSecond, int weight) {
    public static final long UNLIMITED = 0;
    public static final int MAX_WEIGHT = 1_000;
    public static final TokenLimits NONE = new TokenLimits(UNLIMITED, UNLIMITED, 1);

    /** New values for some of a token's limits. The others are {@link #KEEP}. */
    public record Change(long requestsPerSecond, long bytesPerSecond, int weight) {
        public static final int KEEP = -1;
        public static final Change NOTHING = new Change(KEEP, KEEP, KEEP);

        public static Change read(WireReader in) {
            return new Change(in.fixed64(), in.fixed64(), in.fixed32());
        }

        public void write(WireWriter out) {
            out.fixed64(requestsPerSecond);
            out.fixed64(bytesPerSecond);
            out.fixed32(weight);
        }

        public TokenLimits applyTo(TokenLimits old) {
            return new TokenLimits(
                    requestsPerSecond == KEEP ? old.requestsPerSecond : requestsPerSecond,
                    bytesPerSecond == KEEP ? old.bytesPerSecond : bytesPerSecond,
                    weight == KEEP ? old.weight : weight);
        }
    }

    static TokenLimits read(WireReader in) {
        return new TokenLimits(in.varlong(), in.varlong(), in.varint());
    }

    void write(WireWriter out) {
        out.varint(requestsPerSecond);
        out.varint(bytesPerSecond);
        out.varint(weight);
    }

    public boolean isValid() {
        return requestsPerSecond >= 0 && bytesPerSecond >= 0 && weight >= 1 && weight <= MAX_WEIGHT;
    }
}
