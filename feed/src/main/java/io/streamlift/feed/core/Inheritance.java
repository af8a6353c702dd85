package io.streamlift.feed.core;

import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A mirror's note on its standby that the source has a group of some name. A group of that name is therefore not new there, although it
 * has no progress. The note is the first event of a stream, and a second event says that it has been acted on.
 *
 * @param feed the standby's feed, if that was on when the mirror first saw the group. Otherwise 0
 */
public record Inheritance(long feed) {
    static final String TAKEN_TYPE = "taken";

    private static final String TYPE = "inheritance";
    private static final int FORMAT = 1;

    /** It lies where the record of a feed with the id 0 would, so it needs no feed, and a worker's rights cover it. */
    public static StreamName streamOf(String group) {
        return GroupRecord.streamOf(FeedSetting.NEVER, group);
    }

    /** Null if there is none to act on. One that cannot be read names no feed. */
    static @Nullable Inheritance of(StreamEnd seen) {
        Event last = seen.last();
        if (last == null) {
            return seen.position() == 1 || seen.isRecovered() ? new Inheritance(0) : null;
        }
        try {
            WireReader in = new WireReader(last.data());
            return !last.type().equals(TYPE) ? null : new Inheritance(in.u8() == FORMAT ? in.varlong() : 0);
        } catch (MalformedException e) {
            return new Inheritance(0);
        }
    }

    public Event toEvent(UUID id) {
        WireWriter out = new WireWriter();
        out.u8(FORMAT);
        out.varint(feed);
        return new Event(id, TYPE, new byte[0], out.toByteArray(), false);
    }
}
