package io.streamlift.feed.core;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.wire.MalformedException;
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
    /**
     * Throws {@link MalformedException} unless a worker could have written it. A group's token can write any bytes, and a node that works
     * for the group reads with every right.
     */
    public static GroupCheckpoint decode(byte[] bytes) {
        WireReader in = new WireReader(bytes);
        GroupCheckpoint read =
                new GroupCheckpoint(in.string(), in.varlong(), in.list(Notice::read), in.fixed64(), in.varint());
        if (!isPosition(read.cursor) || !read.unfinished.stream().allMatch(read::isSound)) {
            throw new MalformedException("it names a stream or a position that the group cannot have");
        }
        return read;
    }

    private boolean isSound(Notice rest) {
        return rest.stream().toString().startsWith(prefix)
                && isPosition(rest.from())
                && isPosition(rest.toExclusive())
                && rest.from() <= rest.toExclusive();
    }

    private static boolean isPosition(long position) {
        return position >= 0 && position <= Limits.MAX_POSITION;
    }

    /** What a worker needs in order to go on from it. */
    long heapBytes() {
        return unfinished.stream()
                .mapToLong(rest -> Backlog.heapBytes(rest.stream()))
                .sum();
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
