package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A message that the registry passes from one node to another. Only nodes know what its bytes mean, and they must never change. */
public record Letter(int from, int to, byte[] body) {
    static Letter read(WireReader in) {
        return new Letter(in.varint(), in.varint(), in.bytes());
    }

    void write(WireWriter out) {
        out.varint(from);
        out.varint(to);
        out.bytes(body);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Letter letter
                && from == letter.from
                && to == letter.to
                && Arrays.equals(body, letter.body);
    }

    @Override
    public int hashCode() {
        return Objects.hash(from, to, Arrays.hashCode(body));
    }
}
