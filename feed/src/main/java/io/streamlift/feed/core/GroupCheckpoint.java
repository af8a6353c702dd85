package io.streamlift.feed.core;

import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;

/**
 * How far a group has got in one partition.
 *
 * @param cursor every notice before this position has been handled, or is among the {@code unfinished}
 * @param unfinished what is left of those, for each stream. So a stream that cannot be read holds up no other
 * @param oldestMillis when the oldest notice of the {@code unfinished} was stored, or {@link Long#MAX_VALUE}
 * @param vouches how many vouches the group need not be told of. Only the first partition tells of them
 */
public record GroupCheckpoint(String prefix, long cursor, List<Notice> unfinished, long oldestMillis, int vouches) {
    public static GroupCheckpoint decode(byte[] bytes) {
        WireReader in = new WireReader(bytes);
        return new GroupCheckpoint(in.string(), in.varlong(), in.list(Notice::read), in.fixed64(), in.varint());
    }

    byte[] encode() {
        WireWriter out = new WireWriter();
        out.string(prefix);
        out.varint(cursor);
        out.list(unfinished, Notice::write);
        out.fixed64(oldestMillis);
        out.varint(vouches);
        return out.toByteArray();
    }
}
