package io.streamlift.backup.mirror;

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
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.Objects;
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
 * <p>No step leaves the standby's stream empty unless the source's was, but for a gap that one import cannot fill. See {@link Step}.
 */
final class StreamMirror {
    private static final int MAX_ROUNDS_IN_VAIN = 10;
    private static final int FIRST_READ_EVENTS = 1_000;
    private static final int GUESSED_PAGE_BYTES = 4 << 10;

    /** Their stand-ins take four gigabytes until they are freed. */
    private static final long MAX_GAP_EVENTS = 100_000_000;

    /** A filter of gone ids is dated ahead, so that a stream which keeps losing events need not record it each time. */
    private static final long GONE_IDS_AHEAD_MILLIS = 10_000;

    /** The longest that the two clusters may differ on when an event expires. */
    private static final long EXPIRY_SLACK_MILLIS = 2_000;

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
    private final long firstKept;
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();

    private long goalEnd;
    private boolean wantsMetadata;
    private Pace pace;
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
            Goal goal) {
        this.context = context;
        this.creations = creations;
        this.pages = pages;
        this.name = name;
        this.copy = copy;
        firstKept = goal.firstKept();
        goalEnd = goal.end();
        wantsMetadata = goal.withMetadata();
        pace = goal.pace();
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
        if (StandbyRecords.restsOnSkip(copy.record(), copy.end())) {
            return again(copy.settleSkip(standby()));
        }
        Response.Surveyed before = seen;
        if (pace != Pace.NONE && before == null) {
            return again(survey());
        }
        Supplier<CompletableFuture<Boolean>> copyPage =
                () -> read(before).thenCompose(page -> survey().thenCompose(state -> compare(before, page, state)));
        // The feed bounds its own news, which must not wait behind history.
        return pace == Pace.NONE ? copyPage.get() : pages.holding(estimatedPageBytes(before), copyPage);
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
        Retention retention = kept.from(state.firstPosition() - (hasOnlyExpired ? 1 : 0));
        // Every set of metadata makes an epoch.
        wantsMetadata |= record.epoch() > 1 && !retention.keepsEverything();
        pace = state.bytes() > Limits.PAGE_BYTES ? Pace.APPENDS : pace;
        // Nodes store a record once they are asked for the stream, and a rebuilt registry has only what they store.
        boolean getsNoEvent = state.firstPosition() == state.nextPosition();
        return again(copy.create(creations, new NewStream(name, factor, retention, recovery))
                .thenCompose(isNew -> isNew && getsNoEvent ? copy.look(standby()) : completedFuture(isNew)));
    }

    private long readFrom() {
        return copy.end() - (copy.last() == null ? 0 : 1);
    }

    private int readLimit() {
        return pace == Pace.NONE ? FIRST_READ_EVENTS : Limits.MAX_READ_EVENTS;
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
        boolean isRecorded = isRecorded(state);
        if (!isRecorded && (before == null || before.record().recovery().epoch() != recoveryEpoch)) {
            // The page may be of the history before that recovery.
            return completedFuture(false);
        }
        long end = copy.end();
        long lostBelow = lostBelow(state);
        if (lostBelow > 0) {
            return diverge(state, "the source's recovery has given up the events below " + lostBelow);
        }
        if (state.nextPosition() < end) {
            return diverge(state, "the source has lost events: it ends at " + state.nextPosition());
        }
        if (copy.last() == null) {
            return follow(page, state, false);
        }
        if (page.events().count() > 0 && page.firstPosition() == end - 1) {
            return LastEvent.of(page.events().slice(0, 1)).equals(copy.last())
                    ? follow(page, state, false)
                    : diverge(state, "the source has another event at position " + (end - 1));
        }
        if (state.firstPosition() < end) {
            return completedFuture(false);
        }
        // The source keeps none of the standby's positions, so nothing shows whether a recovery has changed them.
        return follow(page, state, !isRecorded);
    }

    /**
     * Takes the first action that is needed, and then goes on with the same page, or it would never catch up with a tight limit.
     *
     * @param dropsOld whether the events that the standby shows must go before any others come
     */
    private CompletableFuture<Boolean> follow(Response.Page page, Response.Surveyed state, boolean dropsOld) {
        Step step = Step.of(
                copy,
                page,
                state,
                context.watch().hasFifthVersion() && state.nextPosition() <= StandbyNote.MAX_POSITION);
        Supplier<CompletableFuture<Boolean>> rest = () -> follow(page, state, dropsOld);
        if (step.gap() > MAX_GAP_EVENTS) {
            throw MirrorException.diverged("the source has deleted over " + MAX_GAP_EVENTS
                    + " events beyond the standby's end, which is at " + copy.end());
        }
        Retention wanted = state.record().retention();
        boolean hides = step.leavesGap() && !StandbyRecords.hidesStandIns(wanted);
        boolean empties = copy.last() != null && (step.leavesGap() || (dropsOld && !step.restarts()));
        Retention next = new Retention(
                empties ? copy.end() : step.restarts() ? 0 : truncationFor(state),
                hides ? StandbyRecords.HIDING_AGE_MILLIS : wanted.maxAgeMillis(),
                wanted.maxCount(),
                false);
        if (!keeps(next)) {
            return then(retain(next), () -> follow(page, state, dropsOld && !empties));
        }
        // Any later change of the record would count the events that have expired as deleted.
        if (wantsMetadata && !hides) {
            return then(copyMetadata(), rest);
        }
        ForcedRecovery own = copy.record().recovery();
        GoneIds gone = step.gap() > 0 && !covers(own.goneIds(), state.goneIds()) ? goneIdsOf(state) : own.goneIds();
        ForcedRecovery recovery = StandbyRecords.recoveryFor(state.record(), own.epoch(), gone);
        if (step.needsSkip(wanted) || (step.restarts() && dropsOld)) {
            // Only the mirror that has noted a skip imports under it, and only in that epoch.
            return then(
                    copy.remember(standby(), new StandbyNote.Skip(step.position()).on(recovery)),
                    () -> store(step, page, state));
        }
        if (!StandbyRecords.remembers(own, state.record(), gone) || StandbyNote.of(own) instanceof StandbyNote.Lost) {
            return then(copy.remember(standby(), recovery), () -> fill(step, page, state));
        }
        return fill(step, page, state);
    }

    private CompletableFuture<Boolean> fill(Step step, Response.Page page, Response.Surveyed state) {
        if (!step.leavesGap()) {
            return store(step, page, state);
        }
        roundsInVain = 0;
        return then(
                copy.storeStandIns(standby(), step.position(), context.wallMillis()), () -> follow(page, state, false));
    }

    private CompletableFuture<Boolean> store(Step step, Response.Page page, Response.Surveyed state) {
        EventBlock events = step.events();
        if (page.events().sizeBytes() > Limits.PAGE_BYTES / 2 && step.position() + events.count() < goalEnd) {
            pace = pace.atLeast(Pace.NETWORK);
        }
        if (events.count() == 0) {
            readsLarge = page.events().count() > 0;
            return finish(state);
        }
        long wallMillis = context.wallMillis();
        boolean followsEvent = copy.last() != null && context.watch().hasFifthVersion();
        var births = ages.birthsOf(step.position(), events, followsEvent, wallMillis, context.nowMillis());
        return then(copy.store(standby(), step.toImport(), step.withStandIns(births), wallMillis), () -> {
            roundsInVain = 0;
            readsLarge = false;
            Retention wanted = limitsFrom(truncationFor(state), state);
            return then(
                    copy.settleSkip(standby()),
                    () -> then(keeps(wanted) ? completedFuture(true) : retain(wanted), () -> finish(state)));
        });
    }

    /** The source's truncation, or 0 if that would empty the standby's stream while the source's has events. It then comes with those. */
    private long truncationFor(Response.Surveyed state) {
        long first = state.record().retention().firstPosition();
        boolean isEmpty = state.firstPosition() == state.nextPosition();
        return first < copy.end() || (first == copy.end() && isEmpty) ? first : 0;
    }

    private static Retention limitsFrom(long firstPosition, Response.Surveyed state) {
        Retention limits = state.record().retention();
        return new Retention(firstPosition, limits.maxAgeMillis(), limits.maxCount(), false);
    }

    private boolean keeps(Retention wanted) {
        return copy.retention().hasLimitsOf(wanted) && copy.retention().firstPosition() >= wanted.firstPosition();
    }

    private CompletableFuture<Boolean> retain(Retention wanted) {
        boolean changesLimits = !copy.retention().hasLimitsOf(wanted);
        // A change of limits gives the metadata a revision of the standby's own.
        wantsMetadata |= changesLimits;
        var limits = changesLimits ? new RetentionChange.Limits(wanted.maxAgeMillis(), wanted.maxCount()) : null;
        return copy.change(standby(), new RetentionChange(wanted.firstPosition(), limits, false));
    }

    private CompletableFuture<Boolean> finish(Response.Surveyed state) {
        if (copy.end() < goalEnd || copy.first() < firstKept) {
            return completedFuture(false);
        }
        return switch (state.record().recovery().modeAt(state.nextPosition())) {
            case StreamMode.Restoring restoring ->
                throw MirrorException.passing("the source: " + restoring.describeAt(state.nextPosition()));
            case StreamMode.Open _, StreamMode.AwaitingReset _, StreamMode.Standby _ ->
                then(copyMetadata(), () -> requireAllKept(state));
        };
    }

    private CompletableFuture<Boolean> copyMetadata() {
        return wantsMetadata
                ? compareMetadata().thenApply(isEqual -> {
                    wantsMetadata = !isEqual;
                    return isEqual;
                })
                : completedFuture(true);
    }

    private CompletableFuture<Boolean> compareMetadata() {
        return metadataIn(source()).thenCompose(wanted -> {
            StreamMetadata latest = wanted.latest();
            return metadataIn(standby()).thenCompose(held -> {
                if (Objects.equals(latest, held.latest())) {
                    return completedFuture(true);
                }
                if (latest == null) {
                    return requireNoMetadataYet();
                }
                return copy.change(standby(), new RetentionChange(0, null, false).with(latest));
            });
        });
    }

    /** Metadata cannot be removed. The source is asked again, since another mirror may just have brought its first. */
    private CompletableFuture<Boolean> requireNoMetadataYet() {
        return metadataIn(source()).thenApply(wanted -> {
            if (wanted.latest() == null) {
                throw MirrorException.diverged("the standby has been given metadata, and the source has none");
            }
            return false;
        });
    }

    private CompletableFuture<RegistryReply.Metadata> metadataIn(Cluster cluster) {
        return cluster.ask(new AdminRequest.GetMetadata(name, null), RegistryReply.Metadata.class);
    }

    /** The standby has more deleted if somebody truncated it, or if events expired there before it heard that the limit was lifted. */
    private CompletableFuture<Boolean> requireAllKept(Response.Surveyed state) {
        long first = copy.retention().firstPosition();
        if (first <= state.firstPosition()) {
            return completedFuture(true);
        }
        Retention limits = state.record().retention();
        return source().read(name, first - 1, 1, GUESSED_PAGE_BYTES).thenApply(page -> {
            long wallMillis = context.wallMillis();
            if (page.events().count() > 0
                    && page.firstPosition() < first
                    && !limits.hasExpired(
                            ages.birthOf(first - 1, page.events().timeMillis(0), wallMillis, context.nowMillis()),
                            wallMillis + EXPIRY_SLACK_MILLIS)) {
                throw MirrorException.diverged(
                        "the standby has deleted the events below " + first + ", but the source keeps some");
            }
            return true;
        });
    }

    /**
     * The position below which the standby shows events that a recovery at the source may have lost, or 0. The source's record does not say
     * whether damage or a truncation raised its first position. So that counts as a loss, until the source lets go of a later event.
     */
    private long lostBelow(Response.Surveyed state) {
        Retention theirs = state.record().retention();
        long below = lossNote(state).belowPosition();
        boolean isOverCount =
                theirs.maxCount() != Retention.UNLIMITED && state.nextPosition() - theirs.maxCount() >= below;
        return copy.first() < Math.min(below, copy.end()) && state.firstPosition() <= below && !isOverCount ? below : 0;
    }

    private StandbyNote.Lost lossNote(Response.Surveyed state) {
        ForcedRecovery own = copy.record().recovery();
        if (StandbyNote.of(own) instanceof StandbyNote.Lost noted) {
            return noted;
        }
        boolean isNews = !isRecorded(state) && own.isRestore();
        return new StandbyNote.Lost(
                isNews ? Math.min(state.record().retention().firstPosition(), StandbyNote.MAX_POSITION) : 0);
    }

    /** Whether the standby's record has the source's last recovery. */
    private boolean isRecorded(Response.Surveyed state) {
        return copy.record().recovery().earlierEpoch()
                == state.record().recovery().epoch();
    }

    /** The standby keeps its events, which may be the only copies. Deletions still apply, and no position of the source is trusted on it. */
    private CompletableFuture<Boolean> diverge(Response.Surveyed state, String reason) {
        ForcedRecovery own = copy.record().recovery();
        long theirFirst = state.record().retention().firstPosition();
        if (!(StandbyNote.of(own) instanceof StandbyNote.Lost)) {
            ForcedRecovery restore =
                    own.isRestore() ? own : StandbyRecords.recoveryFor(StreamRecord.NONE, own.epoch(), GoneIds.NONE);
            ForcedRecovery noted = lossNote(state).on(restore.withCuts(restore.cut(), 0));
            return then(copy.remember(standby(), noted), () -> diverge(state, reason));
        }
        Retention wanted = limitsFrom(lostBelow(state) > 0 ? 0 : Math.min(theirFirst, copy.end()), state);
        if (!keeps(wanted)) {
            return then(retain(wanted), () -> diverge(state, reason));
        }
        return failedFuture(MirrorException.diverged(reason + ". The standby stays at its end of " + copy.end()));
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
        return context.source().at(pace);
    }

    private Cluster standby() {
        return context.standby().at(pace);
    }

    private static CompletableFuture<Boolean> again(CompletableFuture<?> step) {
        return step.thenApply(_ -> false);
    }

    /** If the change was not made, the round ends, and the next looks at the standby anew. */
    private static CompletableFuture<Boolean> then(
            CompletableFuture<Boolean> change, Supplier<CompletableFuture<Boolean>> rest) {
        return change.thenCompose(isMade -> isMade ? rest.get() : completedFuture(false));
    }
}
