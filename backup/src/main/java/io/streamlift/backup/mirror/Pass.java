package io.streamlift.backup.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.streamlift.backup.Listing;
import io.streamlift.backup.mirror.Link.Pace;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the source's streams. A <i>copy</i> checks every stream, and so makes up for any news that the feed did not bring. A
 * <i>sweep</i> checks only those whose records differ or that have metadata, since the feed never announces those changes.
 */
final class Pass {
    private static final int STREAMS_AT_ONCE_IN_COPY = 512;

    /** A sweep is not paced, since it would then hold up the feed's news of the streams that it checks. */
    private static final int STREAMS_AT_ONCE_IN_SWEEP = 32;

    private static final long RETRY_MILLIS = 1_000;
    private static final long LEAST_PAUSE_MILLIS = 5_000;

    /** What sweeps may cost the clusters on average. Their own duration would not do, since an outage stretches that. */
    private static final int LISTED_PER_MILLI = 20;

    private static final int CHECKED_PER_MILLI = 1;

    /** Bounds a sweep's checks of streams whose records agree, but for a first position that may have been raised by mistake. */
    private static final int MAX_DOUBTED = 10_000;

    private final MirrorContext context;
    private final Streams streams;
    private final boolean isCopy;
    private final Walk walk;
    private @Nullable StreamName doubtedAfter;
    private int doubted;
    private long listedStreams;
    private long checkedStreams;
    private boolean leavesShorterAge;
    private boolean stopped;

    private Pass(MirrorContext context, Streams streams, boolean isCopy, @Nullable StreamName after) {
        this.context = context;
        this.streams = streams;
        this.isCopy = isCopy;
        walk = new Walk(isCopy ? STREAMS_AT_ONCE_IN_COPY : STREAMS_AT_ONCE_IN_SWEEP, after, this::pageAfter);
    }

    static Pass copy(MirrorContext context, Streams streams, @Nullable StreamName after) {
        return new Pass(context, streams, true, after);
    }

    /** It is given what the last sweep's {@link #doubtedAfter} gave. */
    static Pass sweep(MirrorContext context, Streams streams, @Nullable StreamName doubtedAfter) {
        Pass sweep = new Pass(context, streams, false, null);
        sweep.doubtedAfter = doubtedAfter;
        return sweep;
    }

    /** Ends with true once each stream has been checked or is among the problems. It waits out every failure that can pass. */
    CompletableFuture<Boolean> run(SourceClock sourceClock) {
        if (isCopy) {
            return walk.run();
        }
        return ExpiryPermit.prepare(context, sourceClock)
                .thenCompose(permit -> walk.run()
                        .thenCompose(isWhole -> isWhole && !leavesShorterAge ? permit.grant() : completedFuture(null)))
                .thenApply(_ -> !stopped);
    }

    void stop() {
        stopped = true;
        walk.stop();
    }

    @Nullable
    StreamName doneThrough() {
        return walk.doneThrough();
    }

    /** The last doubted stream that it has checked, if it had no time for more. */
    @Nullable
    StreamName doubtedAfter() {
        return doubted == MAX_DOUBTED ? doubtedAfter : null;
    }

    /** How long the next sweep is to wait after this one. */
    long pauseMillis() {
        return Math.max(LEAST_PAUSE_MILLIS, listedStreams / LISTED_PER_MILLI + checkedStreams / CHECKED_PER_MILLI);
    }

    private CompletableFuture<Walk.Page> pageAfter(@Nullable StreamName after) {
        return context.source()
                .list(context.prefix(), after)
                .thenCompose(page -> plan(after, page))
                .exceptionallyCompose(failure -> MirrorException.kindOf(failure) == MirrorException.Kind.PASSING
                        ? later(() -> pageAfter(after))
                        : failedFuture(failure));
    }

    private CompletableFuture<Walk.Page> plan(@Nullable StreamName after, RegistryReply.Streams page) {
        List<StreamEntry> listed = page.streams().stream()
                .filter(each -> Listing.isOfApplications(each.stream()))
                .toList();
        if (listed.isEmpty()) {
            return completedFuture(new Walk.Page(List.of(), page.resumeAfter()));
        }
        CompletableFuture<Map<StreamName, StreamRecord>> copies = isCopy
                ? completedFuture(Map.of())
                : recordsOnStandby(after, listed.getLast().stream(), new HashMap<>());
        return withMetadata(listed).thenCombine(copies, (described, held) -> {
            List<Supplier<CompletableFuture<?>>> tasks = new ArrayList<>();
            for (StreamEntry each : listed) {
                boolean hasMetadata = described.contains(each.stream());
                StreamRecord copy = held.get(each.stream());
                // The feed announces nothing of an application's streams under its own prefix.
                boolean isUnannounced = hasMetadata || FeedSetting.owns(each.stream());
                if (copy == null
                        || isUnannounced
                        || !StandbyRecords.agree(each.record(), copy)
                        || takesUpDoubt(each, copy)) {
                    boolean expiresSooner = copy != null && StandbyRecords.mayExpireSooner(each.record(), copy);
                    tasks.add(() -> check(each.stream(), copy == null ? 0 : copy.epoch(), hasMetadata)
                            .thenAccept(isSettled -> leavesShorterAge |= expiresSooner && !isSettled));
                }
            }
            listedStreams += listed.size();
            checkedStreams += tasks.size();
            return new Walk.Page(tasks, page.resumeAfter());
        });
    }

    /** Only the source's leader can say whether a limit has taken what the standby has deleted. It is asked once in each epoch. */
    private boolean takesUpDoubt(StreamEntry source, StreamRecord copy) {
        StreamName stream = source.stream();
        if (!StandbyRecords.mayHaveDeletedMore(source.record(), copy)
                || streams.hasSeen(stream, copy.epoch())
                || doubted == MAX_DOUBTED
                || (doubtedAfter != null && stream.compareTo(doubtedAfter) <= 0)) {
            return false;
        }
        doubted++;
        doubtedAfter = stream;
        return true;
    }

    /** Those that have any in either cluster. */
    private CompletableFuture<Set<StreamName>> withMetadata(List<StreamEntry> listed) {
        var request = new AdminRequest.FindMetadata(
                listed.stream().map(StreamEntry::stream).toList());
        return context.source()
                .ask(request, RegistryReply.Streams.class)
                .thenCombine(
                        context.standby().ask(request, RegistryReply.Streams.class),
                        (theirs, own) -> Stream.concat(theirs.streams().stream(), own.streams().stream())
                                .map(StreamEntry::stream)
                                .collect(Collectors.toSet()));
    }

    private CompletableFuture<Map<StreamName, StreamRecord>> recordsOnStandby(
            @Nullable StreamName after, StreamName last, Map<StreamName, StreamRecord> found) {
        return context.standby().list(context.prefix(), after).thenCompose(page -> {
            page.streams().forEach(each -> found.put(each.stream(), each.record()));
            StreamName reached = page.resumeAfter();
            return reached == null || reached.compareTo(last) >= 0
                    ? completedFuture(found)
                    : recordsOnStandby(reached, last, found);
        });
    }

    /** Says whether the stream is settled. One that fails is left to the problems, if they have room for it. */
    private CompletableFuture<Boolean> check(StreamName stream, int listedEpoch, boolean withMetadata) {
        return streams.check(stream, listedEpoch, withMetadata, isCopy ? Pace.APPENDS : Pace.NONE)
                .thenCompose(outcome -> outcome.isSettled() || outcome.isNoted()
                        ? completedFuture(outcome.isSettled())
                        : later(() -> check(stream, listedEpoch, withMetadata)));
    }

    /** Never completes if the pass has been stopped by then. */
    private <T> CompletableFuture<T> later(Supplier<CompletableFuture<T>> step) {
        CompletableFuture<Boolean> due = new CompletableFuture<>();
        context.driver().timer().after(RETRY_MILLIS, () -> {
            if (!stopped) {
                due.complete(true);
            }
        });
        return due.thenCompose(_ -> step.get());
    }
}
