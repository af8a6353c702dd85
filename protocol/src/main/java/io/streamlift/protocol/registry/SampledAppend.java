package io.streamlift.protocol.registry;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/** One append of a node's sample, which stands for {@code weight} appends. */
public record SampledAppend(StreamName stream, int weight) {
    static SampledAppend read(WireReader in) {
        return new SampledAppend(StreamName.read(in), in.varint());
    }

    void write(WireWriter out) {
        stream.write(out);
        out.varint(weight);
    }
}
