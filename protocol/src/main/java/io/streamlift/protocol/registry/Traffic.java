package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * The appends that one node has lately taken as a leader.
 *
 * @param hottest its few busiest slots, busiest first; they are counted in the total too
 */
public record Traffic(int appendsPerSecond, List<Hot> hottest) {
    public static final Traffic NONE = new Traffic(0, List.of());

    /** The rest are so many, and so alike, that chance spreads them evenly. */
    static final int MAX_HOT = 8;

    public record Hot(int slot, int appendsPerSecond) {}

    /** Keeps only the busiest of the slots. */
    public static Traffic of(int appendsPerSecond, Stream<Hot> slots) {
        return new Traffic(
                appendsPerSecond,
                slots.sorted((a, b) -> Integer.compare(b.appendsPerSecond, a.appendsPerSecond))
                        .limit(MAX_HOT)
                        .toList());
    }

    public Traffic plus(Traffic other) {
        return of(appendsPerSecond + other.appendsPerSecond, Stream.concat(hottest.stream(), other.hottest.stream()));
    }

    public static Traffic read(WireReader in) {
        return new Traffic(in.varint(), in.list(from -> new Hot(from.varint(), from.varint())));
    }

    public void write(WireWriter out) {
        out.varint(appendsPerSecond);
        out.list(hottest, (hot, to) -> {
            to.varint(hot.slot);
            to.varint(hot.appendsPerSecond);
        });
    }
}
