package io.streamlift.feed.core;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.LastEvent;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a group has got in one partition. A worker of 0.4.0 ignores the incarnation and all of the cursor but its position, and saves
 * neither.
 *
 * @param incarnation that of the group's {@link GroupRecord}, or {@link #UNMARKED}
 * @param cursor every notice before it has been handled, or is among the {@code unfinished}
 * @param unfinished what is left of those, for each stream. So a stream that cannot be read holds up no other
 * @param oldestMillis when the oldest notice of the {@code unfinished} was stored, or {@link Long#MAX_VALUE}
 * @param vouches how many vouches the group need not be told of. Only the first partition tells of them
 */
public record GroupCheckpoint(
        long incarnation, String prefix, Cursor cursor, List<Notice> unfinished, long oldestMillis, int vouches) {
    public static final long UNMARKED = 0;

    /**
     * A place in a partition.
     *
     * @param last the event before it, if that was taken in. It shows whether a false vouch has given the position to another
     * @param mayBeginBy a group from the start that has taken in nothing yet has missed nothing if the partition now begins by here
     * @param followsGap whether the group has yet to be told that it has missed news from before the position
     */
    public record Cursor(long position, @Nullable LastEvent last, long mayBeginBy, boolean followsGap) {
        static Cursor at(long position) {
            return new Cursor(position, null, 0, false);
        }

        /** Whether the group has missed news, if the partition now begins there. */
        public boolean hasMissedNews(long firstKept) {
            return followsGap || firstKept > Math.max(position, mayBeginBy);
        }
    }

    /**
     * Throws {@link MalformedException} unless a worker of that feed could have written it. A group's token can write any bytes, and a node
     * that works for the group reads with every right. The result takes no more memory than a worker's own checkpoint.
     */
    public static GroupCheckpoint decode(byte[] bytes, FeedSetting feed) {
        int room = Tally.maxCheckpointBytes(feed.partitions());
        requireRoom(room - bytes.length);
        return read(bytes, room, feed::announces);
    }

    /** For one that {@link #decode} has passed, or that this worker has encoded since. That may have made it a little larger. */
    static GroupCheckpoint decodeChecked(byte[] bytes) {
        return read(bytes, Long.MAX_VALUE, stream -> true);
    }

    private static GroupCheckpoint read(byte[] bytes, long roomBytes, Predicate<StreamName> isAnnounced) {
        long room = roomBytes;
        WireReader in = new WireReader(bytes);
        String prefix = readPrefix(in);
        long position = readPosition(in);
        List<Notice> unfinished = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            Notice rest = Notice.read(in);
            room -= Backlog.checkpointBytes(rest.stream());
            requireRoom(room);
            requireSound(isAnnounced.test(rest.stream())
                    && rest.stream().toString().startsWith(prefix)
                    && isPosition(rest.from())
                    && isPosition(rest.toExclusive())
                    && rest.from() <= rest.toExclusive());
            unfinished.add(rest);
        }
        long oldestMillis = in.fixed64();
        int vouches = in.varint();
        if (!in.hasMore()) {
            return new GroupCheckpoint(UNMARKED, prefix, Cursor.at(position), unfinished, oldestMillis, vouches);
        }
        long incarnation = in.varlong();
        LastEvent last = in.bool() ? new LastEvent(in.fixed64(), in.fixed64(), in.fixed64()) : null;
        Cursor cursor = new Cursor(position, last, readPosition(in), in.bool());
        return new GroupCheckpoint(incarnation, prefix, cursor, unfinished, oldestMillis, vouches);
    }

    static String readPrefix(WireReader in) {
        String prefix = in.string();
        requireSound(prefix.getBytes(StandardCharsets.UTF_8).length <= Limits.MAX_NAME_BYTES);
        return prefix;
    }

    /** One for each partition, or none. They come last, and none take no bytes. */
    static List<Long> readPositions(WireReader in) {
        int count = in.hasMore() ? in.count() : 0;
        requireSound(count <= FeedSetting.MAX_PARTITIONS);
        return Stream.generate(() -> readPosition(in)).limit(count).toList();
    }

    static void writePositions(List<Long> positions, WireWriter out) {
        if (!positions.isEmpty()) {
            out.list(positions, (position, to) -> to.varint(position));
        }
    }

    private static long readPosition(WireReader in) {
        long position = in.varlong();
        requireSound(isPosition(position));
        return position;
    }

    private static boolean isPosition(long position) {
        return position >= 0 && position <= Limits.MAX_POSITION;
    }

    private static void requireRoom(long leftBytes) {
        if (leftBytes < 0) {
            throw new MalformedException("it is larger than a worker would save");
        }
    }

    private static void requireSound(boolean isSound) {
        if (!isSound) {
            throw new MalformedException("it names a stream or a position that the group cannot have");
        }
    }

    /** Whether the group has handled all notices before that position, of which the last was stored at that time. */
    public boolean hasHandled(long end, long storedMillis) {
        return !cursor.followsGap() && cursor.position() >= end && oldestMillis > storedMillis;
    }

    GroupCheckpoint markedAs(long group) {
        return new GroupCheckpoint(group, prefix, cursor, unfinished, oldestMillis, vouches);
    }

    /** What a worker needs in order to go on from it. */
    long heapBytes() {
        return unfinished.stream()
                .mapToLong(rest -> Backlog.heapBytes(rest.stream()))
                .sum();
    }

    public byte[] encode() {
        WireWriter out = new WireWriter();
        out.string(prefix);
        out.varint(cursor.position());
        out.list(unfinished, Notice::write);
        out.fixed64(oldestMillis);
        out.varint(vouches);
        out.varint(incarnation);
        LastEvent last = cursor.last();
        out.bool(last != null);
        if (last != null) {
            out.fixed64(last.idHigh());
            out.fixed64(last.idLow());
            out.fixed64(last.timeMillis());
        }
        out.varint(cursor.mayBeginBy());
        out.bool(cursor.followsGap());
        return out.toByteArray();
    }
}
