package io.streamlift.feed.core;

import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A mirror's note on its standby that the source has a group of some name. A group of that name is therefore not new there, although it
 * has no progress. The note is the last event of a stream, until another event says that it has been acted on.
 *
 * @param feed the standby's feed, if that was on when the mirror first saw the group or noted its progress. Otherwise 0
 * @param handledBelow for each partition of that feed, the position before which the group had handled all the news at the source; or
 *     empty if the mirror has yet to see that
 */
public record Inheritance(long feed, List<Long> handledBelow) {
    static final String TAKEN_TYPE = "taken";

    private static final String TYPE = "inheritance";
    private static final int FORMAT = 1;

    public Inheritance(long feed) {
        this(feed, List.of());
    }

    /** Whether the last event of its stream is a note that no group has acted on. */
    public static boolean isOpen(Event last) {
        return last.type().equals(TYPE);
    }

    /** It lies where the record of a feed with the id 0 would, so it needs no feed, and a worker's rights cover it. */
    public static StreamName streamOf(String group) {
        return GroupRecord.streamOf(FeedSetting.NEVER, group);
    }

    /** Null if there is none to act on. One that cannot be read names no feed, and nor does one that a promotion has marked as restored. */
    static @Nullable Inheritance of(StreamEnd seen) {
        Event last = seen.last();
        if (last == null) {
            return seen.position() == 1 || seen.isRecovered() ? new Inheritance(0) : null;
        }
        if (!isOpen(last)) {
            return null;
        }
        try {
            return seen.isRestored() || seen.isRecovered() ? new Inheritance(0) : read(new WireReader(last.data()));
        } catch (MalformedException e) {
            return new Inheritance(0);
        }
    }

    private static Inheritance read(WireReader in) {
        return in.u8() == FORMAT
                ? new Inheritance(in.varlong(), GroupCheckpoint.readPositions(in))
                : new Inheritance(0);
    }

    /** Where the news begins that the group is owed in each partition of that feed. It is empty for another feed than the note's. */
    List<Long> owedFromIn(FeedSetting present) {
        if (present.id() != feed) {
            return List.of();
        }
        return handledBelow.size() == present.partitions()
                ? handledBelow
                : Collections.nCopies(present.partitions(), 0L);
    }

    public Event toEvent(UUID id) {
        WireWriter out = new WireWriter();
        out.u8(FORMAT);
        out.varint(feed);
        GroupCheckpoint.writePositions(handledBelow, out);
        return new Event(id, TYPE, new byte[0], out.toByteArray(), false);
    }
}
