package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;

/**
 * What a node has done since its last heartbeat. It is only ever shown to operators, so losing one does no harm.
 *
 * @param appends those buckets of its {@link Latencies} that have grown
 * @param turnedAway requests that it had no room for, or could not answer in time
 */
public record Activity(int millis, List<Bucket> appends, long turnedAway, long copiedBytes) {
    public static final Activity NONE = new Activity(0, List.of(), 0, 0);

    public record Bucket(int index, int count) {}

    static Activity read(WireReader in) {
        return new Activity(
                in.varint(), in.list(from -> new Bucket(from.varint(), from.varint())), in.varlong(), in.varlong());
    }

    void write(WireWriter out) {
        out.varint(millis);
        out.list(appends, (bucket, to) -> {
            to.varint(bucket.index);
            to.varint(bucket.count);
        });
        out.varint(turnedAway);
        out.varint(copiedBytes);
    }
}
