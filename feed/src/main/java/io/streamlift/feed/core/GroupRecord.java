package io.streamlift.feed.core;

import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;

/**
 * Says whether a group exists, and which of the groups of that name it is. It is the last event of a stream, and each change is an append
 * at an expected position. The states follow each other in a circle, and anyone may finish a creation or a deletion that another began.
 *
 * @param incarnation a positive number that is drawn at random for each creation. So it tells the groups of two feeds apart too
 * @param fromStart with {@code followsGap}, how a creation is to begin the checkpoints
 * @param owedFrom while an inherited group is being created, the position in each partition from which it must miss nothing; or empty
 */
public record GroupRecord(
        State state, long incarnation, String prefix, boolean fromStart, boolean followsGap, List<Long> owedFrom) {
    static final String TYPE = "group";

    private static final int FORMAT = 1;

    /** The ordinal is stored. */
    public enum State {
        /** Some leases may have no checkpoint yet, and no caller has been told that the group exists. */
        CREATING,
        /** Every lease has had a checkpoint, so one that has none has lost it. */
        LIVE,
        /** The group has ended, and some leases may still have its checkpoints. */
        DELETING,
        DELETED
    }

    /** It has the name of a lease that no feed has, so a group's rights cover it, and backups of every release leave it out. */
    public static StreamName streamOf(FeedSetting feed, String group) {
        return feed.groupLease(group, FeedSetting.MAX_PARTITIONS);
    }

    /** Throws {@link MalformedException} unless the event is such a record. */
    public static GroupRecord decode(Event event) {
        WireReader in = new WireReader(event.data());
        if (!event.type().equals(TYPE) || in.u8() != FORMAT) {
            throw new MalformedException("its format is unknown");
        }
        GroupRecord read = new GroupRecord(
                in.oneOf(State.values()),
                in.varlong(),
                GroupCheckpoint.readPrefix(in),
                in.bool(),
                in.bool(),
                GroupCheckpoint.readPositions(in));
        if (read.incarnation <= 0) {
            throw new MalformedException("it names no incarnation");
        }
        return read;
    }

    boolean isLiveAs(long wanted) {
        return state == State.LIVE && incarnation == wanted;
    }

    GroupRecord in(State next) {
        return new GroupRecord(next, incarnation, prefix, fromStart, followsGap, List.of());
    }

    byte[] encode() {
        WireWriter out = new WireWriter();
        out.u8(FORMAT);
        out.u8(state.ordinal());
        out.varint(incarnation);
        out.string(prefix);
        out.bool(fromStart);
        out.bool(followsGap);
        GroupCheckpoint.writePositions(owedFrom, out);
        return out.toByteArray();
    }
}
