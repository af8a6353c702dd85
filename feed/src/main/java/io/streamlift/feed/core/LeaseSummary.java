package io.streamlift.feed.core;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * What one lease's stream says of its group, in little memory.
 *
 * @param end the position that the stream's next event takes
 * @param incarnation with {@code prefix}, that of the checkpoint if one is {@link Kind#SAVED}
 * @param fault why no worker can use the lease, if it is {@link Kind#DAMAGED} or {@link Kind#UNUSABLE}
 */
record LeaseSummary(Kind kind, long end, long incarnation, String prefix, Response.@Nullable Failure fault) {
    enum Kind {
        /** The stream has never had an event. */
        ABSENT,
        /** A deletion has cleared it. */
        VACANT,
        SAVED,
        /** Its checkpoint has expired or cannot be read. A deletion mends that. */
        DAMAGED,
        /** The stream is lost, recovered by force, or deleted for good. */
        UNUSABLE
    }

    static LeaseSummary of(StreamEnd seen, FeedSetting feed, String group) {
        Event last = seen.last();
        if (seen.isRecovered()) {
            return unusable(Failures.recovered(group));
        }
        if (last == null) {
            return seen.position() == 0
                    ? without(Kind.ABSENT, 0, null)
                    : without(Kind.DAMAGED, seen.position(), Failures.progressGone(group));
        }
        try {
            byte[] bytes = LeaseEvent.decode(last).checkpoint();
            if (bytes.length == 0) {
                return without(Kind.VACANT, seen.position(), null);
            }
            GroupCheckpoint saved = GroupCheckpoint.decode(bytes, feed);
            return new LeaseSummary(Kind.SAVED, seen.position(), saved.incarnation(), saved.prefix(), null);
        } catch (MalformedException e) {
            String problem = "has a checkpoint that cannot be read: " + e.getMessage();
            return without(Kind.DAMAGED, seen.position(), Failures.invalid(group, problem));
        }
    }

    static LeaseSummary unusable(Response.Failure why) {
        return without(Kind.UNUSABLE, 0, why);
    }

    private static LeaseSummary without(Kind kind, long end, Response.@Nullable Failure fault) {
        return new LeaseSummary(kind, end, GroupCheckpoint.UNMARKED, "", fault);
    }

    boolean needsClearing() {
        return kind == Kind.SAVED || kind == Kind.DAMAGED;
    }

    /** A checkpoint that a worker of 0.4.0 has saved counts for whichever group there is. */
    boolean belongsTo(long group) {
        return kind == Kind.SAVED && (incarnation == group || incarnation == GroupCheckpoint.UNMARKED);
    }

    /** Why a worker of that group, which has existed, must end over this lease, or null if it may go on. */
    Response.@Nullable Failure problemFor(GroupWorker.Group group, long groupIncarnation) {
        if (fault != null) {
            return fault;
        }
        if (!belongsTo(groupIncarnation)) {
            return kind == Kind.ABSENT ? Failures.progressGone(group.name()) : Failures.deleted(group.name());
        }
        return prefix.equals(group.prefix()) ? null : Failures.otherPrefix(group, prefix);
    }
}
