package io.streamlift.protocol.registry;

import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/** A stream and its record. */
public record StreamEntry(StreamName stream, StreamRecord record) {
    static StreamEntry read(WireReader in) {
        return new StreamEntry(StreamName.read(in), StreamRecord.read(in));
    }

    void write(WireWriter out) {
        stream.write(out);
        record.write(out);
    }
}
