package io.streamlift.backup.mirror;

import static io.streamlift.backup.mirror.StreamPair.then;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StandbyNote;
import java.util.concurrent.CompletableFuture;

/** How a standby's stream differs from its source for good, and what it still takes then. */
final class Divergence {
    /** The longest that the two clusters may differ on when an event expires. */
    private static final long EXPIRY_SLACK_MILLIS = 2_000;

    private final StreamPair pair;
    private final StandbyStream copy;
    private final RetentionCopy retention;
    private final CommonErasures erasures;

    Divergence(StreamPair pair, RetentionCopy retention, CommonErasures.Cursor cursor) {
        this.pair = pair;
        this.retention = retention;
        copy = pair.copy;
        erasures = new CommonErasures(pair, cursor);
    }

    /** Whether the standby's record has the source's last recovery. */
    boolean isRecorded(Response.Surveyed state) {
        return copy.record().recovery().earlierEpoch()
                == state.record().recovery().epoch();
    }

    /**
     * The position below which the standby shows events that a recovery at the source may have lost, or 0. The source's record does not say
     * whether damage or a truncation raised its first position. So that counts as a loss, until the source lets go of a later event.
     */
    long lostBelow(Response.Surveyed state) {
        Retention theirs = state.record().retention();
        long below = lossNote(state).belowPosition();
        boolean isOverCount =
                theirs.maxCount() != Retention.UNLIMITED && state.nextPosition() - theirs.maxCount() >= below;
        return copy.first() < Math.min(below, copy.end()) && state.firstPosition() <= below && !isOverCount ? below : 0;
    }

    /** The source's first position, but for what its recovery may have lost. Below the fifth version, it recorded that as truncated. */
    long deletedBelow(Response.Surveyed state) {
        Retention theirs = state.record().retention();
        long lostBelow = lostBelow(state);
        if (lostBelow == 0) {
            return theirs.firstPosition();
        }
        return theirs.truncatedBelow() >= lostBelow && lossNote(state).passedForTruncated()
                ? 0
                : theirs.truncatedBelow();
    }

    static String describeLoss(long lostBelow) {
        return "the source's recovery has given up the events below " + lostBelow + ", which the standby keeps";
    }

    /**
     * For a stream that can take no more events. It keeps its own, which may be the only copies. Deletions and erasures still apply, and no
     * position of the source is trusted on it. This fails as diverged, unless the round must begin again.
     */
    CompletableFuture<Boolean> stop(Response.Surveyed state, String reason) {
        ForcedRecovery own = copy.record().recovery();
        if (!(StandbyNote.of(own) instanceof StandbyNote.Lost) || own.unconfirmedCut() > 0) {
            ForcedRecovery noted = lossNote(state).on(own.withCuts(own.cut(), 0));
            return then(copy.remember(pair.standby(), noted), () -> stop(state, reason));
        }
        Retention theirs = state.record().retention();
        long first = Math.min(deletedBelow(state), copy.end());
        return then(
                retention.retain(first, theirs),
                () -> then(erasures.copy(state), () -> {
                    throw MirrorException.diverged(reason + ". The standby stays at its end of " + copy.end());
                }));
    }

    /** For a stream that has all the source's latest events. This fails as diverged if it differs in another way. */
    CompletableFuture<Boolean> requireNone(Response.Surveyed state, SourceAges ages) {
        if (lostBelow(state) > 0) {
            throw MirrorException.diverged(describeLoss(lostBelow(state)));
        }
        if (retention.hasOwnMetadata()) {
            throw MirrorException.diverged("the standby has been given metadata, and the source has none");
        }
        // Somebody may have truncated it. Below the fifth version, events may also have expired under a limit that was
        // lifted.
        long first = copy.retention().firstPosition();
        if (first <= state.firstPosition()) {
            return completedFuture(true);
        }
        return pair.source().read(pair.name, first - 1, 1, 0).thenApply(page -> {
            if (page.events().count() > 0 && page.firstPosition() < first && !expiresSoon(page, state, ages)) {
                throw MirrorException.diverged(
                        "the standby has deleted the events below " + first + ", but the source keeps some");
            }
            return true;
        });
    }

    private boolean expiresSoon(Response.Page page, Response.Surveyed state, SourceAges ages) {
        long wallMillis = pair.context.wallMillis();
        long birthMillis =
                ages.birthOf(page.firstPosition(), page.events().timeMillis(0), wallMillis, pair.context.nowMillis());
        return state.record().retention().hasExpired(birthMillis, wallMillis + EXPIRY_SLACK_MILLIS);
    }

    StandbyNote.Lost lossNote(Response.Surveyed state) {
        ForcedRecovery own = copy.record().recovery();
        StandbyNote.Lost noted = StandbyNote.of(own) instanceof StandbyNote.Lost lost ? lost : null;
        // Only a stream that has stopped leaves a recovery unrecorded. One that goes on may meet another.
        boolean hasStopped = noted != null && own.unconfirmedCut() == 0;
        boolean isNews = !isRecorded(state) && !hasStopped;
        if (!isNews) {
            return noted != null ? noted : new StandbyNote.Lost(0, false);
        }
        Retention theirs = state.record().retention();
        long theirFirst = Math.min(theirs.firstPosition(), StandbyNote.MAX_POSITION);
        return new StandbyNote.Lost(theirFirst, theirs.truncatedBelow() >= theirFirst);
    }
}
