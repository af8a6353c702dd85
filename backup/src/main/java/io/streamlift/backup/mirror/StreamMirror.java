package io.streamlift.backup.mirror;

import static io.streamlift.backup.mirror.StreamPair.then;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.streamlift.backup.PageCursor;
import io.streamlift.backup.mirror.Link.Pace;
import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.LastEvent;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StandbyNote;
import io.streamlift.protocol.cluster.StreamMode;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings one stream of the standby up to its source. It goes only by how both stand, so it may break off at any step, and a notice of the
 * feed does no more than name the stream.
 *
 * <p>Each round reads a page that begins with the standby's last event, and only then surveys the source. So the page shows that both have
 * one history, and no event is stored under older limits, or with an older recovery in its record, than the source had for it.
 *
 * <pre>
 *   look -> create -> read, survey -> compare -> limits -> metadata -> record the recovery -> import -> truncate
 * </pre>
 *
 * <p>No step leaves the standby's stream empty unless the source's was, but for a gap that one import cannot fill, which its record then
 * notes. See {@link Step}.
 */
final class StreamMirror {
    private static final int MAX_ROUNDS_IN_VAIN = 10;
    private static final int FIRST_READ_EVENTS = 1_000;
    private static final int GUESSED_PAGE_BYTES = 4 << 10;

    /** Their stand-ins take four gigabytes until they are freed. */
    private static final long MAX_GAP_EVENTS = 100_000_000;

    /** A filter of gone ids is dated ahead, so that a stream which keeps losing events need not record it each time. */
    private static final long GONE_IDS_AHEAD_MILLIS = 10_000;

    /**
     * What is to be reached.
     *
     * @param end the standby must have the events before this, if the source had them when it was first surveyed
     * @param firstKept the source is known to have a record with this, as a {@link Notice} counts it
     * @param pace that of its calls, until it meets a long history or a backlog
     */
    record Goal(long end, long firstKept, boolean withMetadata, Pace pace) {
        static Goal everything(boolean withMetadata, Pace pace) {
            return new Goal(Long.MAX_VALUE, 0, withMetadata, pace);
        }
    }

    private final MirrorContext context;
    private final Creations creations;
    private final PageBudget pages;
    private final StreamName name;
    private final StandbyStream copy;
    private final StreamPair pair;
    private final RetentionCopy retention;
    private final Divergence divergence;
    private final long firstKept;
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();

    private long goalEnd;
    private boolean readsLarge;
    private int roundsInVain;
    private int largestPageBytes;

    /** The last survey of the source. */
    private Response.@Nullable Surveyed seen;

    private SourceAges ages = new SourceAges(List.of(), 0);

    StreamMirror(
            MirrorContext context,
            Creations creations,
            PageBudget pages,
            StreamName name,
            StandbyStream copy,
            CommonErasures.Cursor erasedThrough,
            Goal goal) {
        this.context = context;
        this.creations = creations;
        this.pages = pages;
        this.name = name;
        this.copy = copy;
        firstKept = goal.firstKept();
        goalEnd = goal.end();
        pair = new StreamPair(context, name, copy, goal.pace());
        retention = new RetentionCopy(pair, goal.withMetadata());
        divergence = new Divergence(pair, retention, erasedThrough);
    }

    /** Fails with a {@link MirrorException}. */
    CompletableFuture<Boolean> run() {
        next();
        return result;
    }

    int largestPageBytes() {
        return largestPageBytes;
    }

    private void next() {
        if (++roundsInVain > MAX_ROUNDS_IN_VAIN) {
            result.completeExceptionally(MirrorException.passing("it kept changing, or the standby kept no change"));
            return;
        }
        var _ = completedFuture(this).thenCompose(StreamMirror::round).whenComplete((isDone, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
            } else if (isDone) {
                result.complete(true);
            } else {
                next();
            }
        });
    }

    /** Says whether the goal has been reached, as do the steps that it takes. */
    private CompletableFuture<Boolean> round() {
        if (!copy.isKnown()) {
            return again(copy.look(standby()));
        }
        if (!copy.record().exists() || copy.retention().deleted()) {
            return survey().thenCompose(this::begin);
        }
        if (!copy.record().recovery().isStandby()) {
            throw MirrorException.diverged(
                    "the standby's stream was not made by the mirror, or was recovered by force below cluster version 5");
        }
        if (!copy.record().recovery().isRestore()) {
            // The standby has recovered the stream. Only the earlier record knows what the source has lost.
            return again(
                    copy.remember(standby(), StandbyNote.restoreOf(copy.record().recovery())));
        }
        if (StandbyRecords.restsOnSkip(copy.record(), copy.end())) {
            return again(copy.settleSkip(standby()));
        }
        Response.Surveyed before = seen;
        if (pair.pace != Pace.NONE && before == null) {
            return again(survey());
        }
        Supplier<CompletableFuture<Boolean>> copyPage =
                () -> read(before).thenCompose(page -> survey().thenCompose(state -> compare(before, page, state)));
        // The feed bounds its own news, which must not wait behind history.
        return pair.pace == Pace.NONE ? copyPage.get() : pages.holding(estimatedPageBytes(before), copyPage);
    }

    private CompletableFuture<Boolean> begin(Response.Surveyed state) {
        StreamRecord record = state.record();
        Retention kept = record.retention();
        if (copy.retention().deleted() && !kept.deleted()) {
            throw MirrorException.diverged("it has been deleted for good on the standby, but not at the source");
        }
        if (copy.retention().deleted() || !record.exists()) {
            return completedFuture(true);
        }
        // A stream whose events have all expired still exists to a writer that asks, so it gets one stand-in.
        boolean hasOnlyExpired =
                state.firstPosition() == state.nextPosition() && kept.firstPosition() < state.firstPosition();
        ForcedRecovery recovery =
                StandbyRecords.recoveryFor(record, record.recovery().epoch() + context.firstEpoch(), goneIdsOf(state));
        int factor = context.factorFor(Math.max(record.factor(), record.next().size()));
        Retention left = kept.hidingBelow(state.firstPosition() - (hasOnlyExpired ? 1 : 0));
        Retention from = context.watch().hasFifthVersion() ? left : left.withOnePosition();
        // Every set of metadata makes an epoch.
        if (record.epoch() > 1 && !from.keepsEverything()) {
            retention.doubtMetadata();
        }
        pair.pace = state.bytes() > Limits.PAGE_BYTES ? Pace.APPENDS : pair.pace;
        // Nodes store a record once they are asked for the stream, and a rebuilt registry has only what they store.
        boolean getsNoEvent = state.firstPosition() == state.nextPosition();
        return again(copy.create(creations, new NewStream(name, factor, from, recovery))
                .thenCompose(isNew -> isNew && getsNoEvent ? copy.look(standby()) : completedFuture(isNew)));
    }

    private long readFrom() {
        return copy.end() - (copy.last() == null ? 0 : 1);
    }

    private int readLimit() {
        return pair.pace == Pace.NONE ? FIRST_READ_EVENTS : Limits.MAX_READ_EVENTS;
    }

    private int estimatedPageBytes(Response.@Nullable Surveyed before) {
        if (readsLarge) {
            return Limits.MAX_APPEND_BYTES;
        }
        long estimate = before == null
                ? GUESSED_PAGE_BYTES
                : Math.clamp(before.nextPosition() - readFrom(), 1, readLimit())
                        * (long) PageCursor.eventBytesOf(before);
        return (int) Math.min(estimate, Limits.PAGE_BYTES);
    }

    private CompletableFuture<Response.Page> read(Response.@Nullable Surveyed before) {
        return (readsLarge
                        ? source().readLarge(name, readFrom())
                        : source().read(name, readFrom(), readLimit(), estimatedPageBytes(before)))
                .thenApply(page -> {
                    largestPageBytes = Math.max(largestPageBytes, page.events().sizeBytes());
                    return page;
                });
    }

    private CompletableFuture<Response.Surveyed> survey() {
        return source().survey(name, 0).thenApply(state -> {
            if (Notice.firstKeptOf(state.record()) < firstKept) {
                throw MirrorException.passing("the source: the stream's leader has yet to learn of a deletion");
            }
            seen = state;
            ages = new SourceAges(state.ages(), context.nowMillis());
            goalEnd = Math.min(goalEnd, state.nextPosition());
            return state;
        });
    }

    private CompletableFuture<Boolean> compare(
            Response.@Nullable Surveyed before, Response.Page page, Response.Surveyed state) {
        if (state.record().retention().deleted()) {
            return copy.change(standby(), new RetentionChange(Request.END, null, true));
        }
        int recoveryEpoch = state.record().recovery().epoch();
        boolean isRecorded = divergence.isRecorded(state);
        if (!isRecorded && (before == null || before.record().recovery().epoch() != recoveryEpoch)) {
            // The page may be of the history before that recovery.
            return completedFuture(false);
        }
        long end = copy.end();
        if (state.nextPosition() < end) {
            return divergence.stop(state, "the source has lost events: it ends at " + state.nextPosition());
        }
        if (copy.last() == null) {
            return follow(page, state, false);
        }
        if (page.events().count() > 0 && page.firstPosition() == end - 1) {
            return LastEvent.of(page.events().slice(0, 1)).equals(copy.last())
                    ? follow(page, state, false)
                    : divergence.stop(state, "the source has another event at position " + (end - 1));
        }
        if (state.firstPosition() < end) {
            return completedFuture(false);
        }
        long lostBelow = divergence.lostBelow(state);
        // The source keeps none of the standby's positions, so nothing shows whether a recovery has changed them.
        return lostBelow > 0
                ? divergence.stop(state, Divergence.describeLoss(lostBelow))
                : follow(page, state, !isRecorded);
    }

    /**
     * Takes each action that is needed with the same page, or it would never catch up with a tight limit.
     *
     * @param dropsOld whether the events that the standby shows must go before any others come
     */
    private CompletableFuture<Boolean> follow(Response.Page page, Response.Surveyed state, boolean dropsOld) {
        boolean takesNotes = context.watch().hasFifthVersion();
        // A skip would take the place of the note while the stream is still empty.
        boolean canSkip = takesNotes && state.nextPosition() <= StandbyNote.MAX_POSITION && !isInGap(state);
        Step step = Step.of(copy, page, state, canSkip);
        Retention wanted = state.record().retention();
        if (step.gap() > MAX_GAP_EVENTS) {
            return then(retention.retain(copy.end(), wanted), () -> {
                throw MirrorException.diverged("the source has deleted over " + MAX_GAP_EVENTS
                        + " events beyond the standby's end, which is at " + copy.end());
            });
        }
        if (takesNotes && StandbyRecords.needsNoteToShorten(copy.record(), wanted)) {
            // The limit must be seen at the source again once the note is there.
            return again(copy.note(standby(), new StandbyNote.Shortening()));
        }
        boolean hides = step.leavesGap() && !StandbyRecords.hidesStandIns(wanted);
        Retention limits = hides ? wanted.withLimits(StandbyRecords.HIDING_AGE_MILLIS, wanted.maxCount()) : wanted;
        boolean empties = copy.last() != null && (step.leavesGap() || (dropsOld && !step.restarts()));
        if (takesNotes && empties && step.leavesGap() && hasEvents(state) && !isFilling()) {
            return then(copy.note(standby(), new StandbyNote.Filling()), () -> follow(page, state, dropsOld));
        }
        long first = empties ? copy.end() : step.restarts() ? 0 : truncationFor(state);
        if (!retention.keeps(first, limits)) {
            return then(retention.retain(first, limits), () -> follow(page, state, dropsOld && !empties));
        }
        // Any later change of the record would record the events that have expired as gone.
        return then(
                hides ? completedFuture(true) : retention.copyMetadata(),
                () -> standInsFor(step, state)
                        .thenCompose(standIns -> then(
                                remember(step, standIns, state, dropsOld),
                                () -> step.leavesGap()
                                        ? fillGap(step, page, state)
                                        : store(step, standIns, page, state))));
    }

    private boolean isFilling() {
        return copy.note() instanceof StandbyNote.Filling;
    }

    private boolean isInGap(Response.Surveyed state) {
        return isFilling() && copy.last() == null && hasEvents(state);
    }

    private static boolean hasEvents(Response.Surveyed state) {
        return state.firstPosition() < state.nextPosition();
    }

    private CompletableFuture<StandIns> standInsFor(Step step, Response.Surveyed state) {
        long count = step.restarts() ? step.gap() : 0;
        return count > 0
                        && !state.goneIds().isEmpty()
                        && context.sourceVersion().isFifth()
                ? StandIns.fetch(source(), name, copy.end(), step.position())
                : completedFuture(StandIns.blank(count));
    }

    /** Brings the standby's restore up to what the step needs. */
    private CompletableFuture<Boolean> remember(
            Step step, StandIns standIns, Response.Surveyed state, boolean dropsOld) {
        ForcedRecovery own = copy.record().recovery();
        boolean missesIds = step.gap() > 0 && !standIns.haveIds() && !covers(own.goneIds(), state.goneIds());
        GoneIds gone = missesIds ? goneIdsOf(state) : own.goneIds();
        ForcedRecovery recovery = StandbyRecords.recoveryFor(state.record(), own.epoch(), gone);
        if (step.needsSkip(state.record().retention()) || (step.restarts() && dropsOld)) {
            // Only the mirror that has noted a skip imports under it, and only in that epoch.
            return copy.remember(standby(), new StandbyNote.Skip(step.position()).on(recovery));
        }
        // A skip that is left does no harm, and is not worth an epoch.
        StandbyNote note = divergence.lostBelow(state) > 0
                ? divergence.lossNote(state)
                : copy.note() instanceof StandbyNote.Skip || isInGap(state) ? copy.note() : new StandbyNote.None();
        return note.on(recovery).equals(own) ? completedFuture(true) : copy.remember(standby(), note.on(recovery));
    }

    private CompletableFuture<Boolean> fillGap(Step step, Response.Page page, Response.Surveyed state) {
        roundsInVain = 0;
        return then(
                copy.storeStandIns(standby(), step.position(), context.wallMillis()), () -> follow(page, state, false));
    }

    private CompletableFuture<Boolean> store(
            Step step, StandIns standIns, Response.Page page, Response.Surveyed state) {
        EventBlock events = step.events();
        if (page.events().sizeBytes() > Limits.PAGE_BYTES / 2 && step.position() + events.count() < goalEnd) {
            pair.pace = pair.pace.atLeast(Pace.NETWORK);
        }
        if (events.count() == 0) {
            readsLarge = page.events().count() > 0;
            return finish(state);
        }
        long wallMillis = context.wallMillis();
        boolean followsEvent = copy.last() != null && context.watch().hasFifthVersion();
        var births = ages.birthsOf(step.position(), events, followsEvent, wallMillis, context.nowMillis());
        EventBlock all = step.gap() == 0 ? events : EventBlock.concat(List.of(standIns.events(), events));
        CompletableFuture<Boolean> stored = copy.store(standby(), all, step.withStandIns(births), wallMillis)
                .exceptionallyCompose(failure -> makeRoom(failure, state).thenCompose(_ -> failedFuture(failure)));
        return then(stored, () -> {
            roundsInVain = 0;
            readsLarge = false;
            return then(
                    copy.settleSkip(standby()),
                    () -> then(
                            retention.retain(
                                    truncationFor(state), state.record().retention()),
                            () -> finish(state)));
        });
    }

    /** A truncation beyond the standby's end comes with the next events. If a full disk keeps those out, all but the last event go at once. */
    private CompletableFuture<Boolean> makeRoom(Throwable failure, Response.Surveyed state) {
        boolean isFull = String.valueOf(failure.getMessage()).contains(Response.Failure.DISK_FULL);
        long first = Math.min(divergence.deletedBelow(state), copy.end() - 1);
        return isFull && first > 0 ? retention.retain(first, state.record().retention()) : completedFuture(false);
    }

    /** The source's first position, or 0 if that would empty the standby's stream while the source's has events. It then comes with those. */
    private long truncationFor(Response.Surveyed state) {
        long first = divergence.deletedBelow(state);
        boolean isDue = first < copy.end() || (first == copy.end() && !hasEvents(state));
        return isDue ? first : 0;
    }

    private CompletableFuture<Boolean> finish(Response.Surveyed state) {
        if (isFilling() || copy.end() < goalEnd || (copy.first() < firstKept && divergence.lostBelow(state) == 0)) {
            return completedFuture(false);
        }
        return switch (state.record().recovery().modeAt(state.nextPosition())) {
            case StreamMode.Restoring restoring ->
                throw MirrorException.passing("the source: " + restoring.describeAt(state.nextPosition()));
            case StreamMode.Open _, StreamMode.AwaitingReset _, StreamMode.Standby _ ->
                then(retention.copyMetadata(), () -> divergence.requireNone(state, ages));
        };
    }

    /** After a promotion, the retry of an append whose events the standby never had must not be stored anew. */
    private GoneIds goneIdsOf(Response.Surveyed state) {
        return state.goneIds().seenAt(context.wallMillis() + GONE_IDS_AHEAD_MILLIS);
    }

    private boolean covers(GoneIds held, GoneIds wanted) {
        return wanted.isEmpty()
                || (held.seenMillis() >= context.wallMillis()
                        && wanted.bits().andNot(held.bits()).signum() == 0);
    }

    private Cluster source() {
        return pair.source();
    }

    private Cluster standby() {
        return pair.standby();
    }

    private static CompletableFuture<Boolean> again(CompletableFuture<?> step) {
        return step.thenApply(_ -> false);
    }
}
