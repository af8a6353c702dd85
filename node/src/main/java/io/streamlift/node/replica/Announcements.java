package io.streamlift.node.replica;

import io.streamlift.node.log.Announced;
import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.outbox.Membership;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.feed.Notice;
import org.jspecify.annotations.Nullable;

/** Decides how a replica's {@link Announced} begins and rises (P10). {@link Replicas} journals what it says. */
final class Announcements {
    private final Membership membership;

    Announcements(Membership membership) {
        this.membership = membership;
    }

    /** What must be journalled together with the slice, and before it; or null. A ballot's mark alone begins nothing, unless the record has news. */
    @Nullable
    Announced beforeWriting(ReplicaState state, LogSlice slice, Announced inherited) {
        FeedSetting feed = membership.feed();
        if (!feed.announces(state.stream())) {
            return state.announced().exists() ? Announced.NONE : null;
        }
        long end = slice.end().position();
        Announced announced = Announced.of(state, feed.id());
        if (inherited.feed() == feed.id()) {
            announced = announced.max(inherited.at(Math.min(inherited.position(), end)));
        } else if (end == slice.after().position() && announced.covers(state.record())) {
            return null;
        }
        return announced.equals(state.announced()) ? null : announced;
    }

    /** What the replica must begin with, so that it owes the record's truncation or recovery; or null. */
    @Nullable
    Announced toOwe(ReplicaState state, StreamRecord record) {
        FeedSetting feed = membership.feed();
        if (!feed.announces(state.stream()) || state.announced().feed() == feed.id()) {
            return null;
        }
        Announced announced = Announced.of(state, feed.id());
        return announced.covers(record) ? null : announced;
    }

    /** What a copy that a recovery reads or fills must have, so that its sweep asks the registry for the outcome; or null. */
    @Nullable
    Announced forRecovery(ReplicaState state) {
        FeedSetting feed = membership.feed();
        Announced awaiting = Announced.of(state, feed.id()).awaitingRecovery(true);
        return feed.announces(state.stream()) && !awaiting.equals(state.announced()) ? awaiting : null;
    }

    /** What a node inherits with the slice. Live appends carry nothing, and so stay in flights. */
    Announced toInherit(ReplicaState state, LogSlice slice) {
        FeedSetting feed = membership.feed();
        if (!feed.announces(state.stream()) || slice.runs().isEmpty()) {
            return Announced.NONE;
        }
        Announced announced = Announced.of(state, feed.id());
        boolean helps = slice.after().position() < announced.position()
                || (slice.after().equals(Point.START) && (announced.firstKept() > 0 || announced.recoveryEpoch() > 0));
        return helps ? announced : Announced.NONE;
    }

    /** What the replica has announced, now that the partition has the notice. */
    Announced confirmed(ReplicaState state, Notice.Confirmation confirmation) {
        Notice notice = confirmation.notice();
        Announced announced = state.announced();
        boolean sameHistory =
                notice.recoveryEpoch() == state.record().recovery().epoch();
        if (announced.feed() != membership.feed().id() || !sameHistory) {
            return announced;
        }
        Point last = state.log().last();
        long position = Announced.confirmedEnd(confirmation, last.ballot(), last.position());
        return announced
                .max(new Announced(announced.feed(), notice.recoveryEpoch(), notice.firstKept(), position))
                .awaitingRecovery(
                        announced.awaitsRecovery() && membership.view().needsRecovery(state.record()));
    }
}
