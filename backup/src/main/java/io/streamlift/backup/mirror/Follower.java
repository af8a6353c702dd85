package io.streamlift.backup.mirror;

import io.streamlift.backup.Listing;
import io.streamlift.backup.mirror.Link.Pace;
import io.streamlift.backup.mirror.StreamMirror.Goal;
import io.streamlift.feed.core.GroupWorker;
import io.streamlift.feed.core.NoticeHandler;
import io.streamlift.feed.core.Receipt;
import io.streamlift.feed.core.Room;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.mirror.MirrorReport.Phase;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The work of a mirror, for as long as its process is the one that reports. It follows the feed from the first moment. A copy of all streams
 * begins once the group exists, and again whenever the feed may have lost news or the standby may have lost events. Between copies it sweeps.
 */
final class Follower implements NoticeHandler {
    /** How many streams the feed may hand over at once. Each waits for two round trips to the source, and one to the standby. */
    private static final int WINDOW = 4_096;

    private static final long PROBLEMS_MILLIS = 2_000;

    private final MirrorContext context;
    private final MirrorReport first;
    private final Consumer<Throwable> fatal;
    private final Streams streams;
    private final SourceNodes nodes;
    private final LagProbes probes;
    private final Lags lags;
    private final SourceClock sourceClock;
    private final GroupNotes groupNotes;
    private final GroupProgress groupProgress;
    private final GroupWorker worker;

    /** What the feed's worker waits for: that a report which says that a copy is owed has been stored. */
    private final List<Runnable> afterReport = new ArrayList<>();

    private @Nullable Pass pass;
    private @Nullable StreamName copiedThrough;

    /** Where the next sweep goes on with the streams that it has too little time for. */
    private @Nullable StreamName doubtedAfter;

    /** Whether the copy that is owed has come to its end. It stays owed while no report can name all that it has left behind. */
    private boolean hasCopied;

    private boolean owesCopy;
    private boolean groupExists;
    private boolean stopped;
    private long vouches;
    private long sweepDueMillis = Long.MIN_VALUE;
    private long problemsDueMillis = Long.MIN_VALUE;

    /** It goes on from a report that this process has just stored. That must name the present feed, or none. */
    Follower(
            MirrorContext context,
            MirrorReport first,
            long reportedMillis,
            Supplier<SettingsStanding> settings,
            Consumer<Throwable> fatal) {
        this.context = context;
        this.first = first;
        this.fatal = fatal;
        streams = new Streams(context, first.problems(), fatal);
        nodes = new SourceNodes(context);
        probes = new LagProbes(context, nodes);
        lags = new Lags(context, streams, settings, first, reportedMillis);
        sourceClock = new SourceClock(context, first.group(), first.evidence().sourceTime(), reportedMillis);
        groupProgress = new GroupProgress(context, probes);
        groupNotes = new GroupNotes(context, first.group(), groupProgress);
        owesCopy = first.phase() == Phase.COPYING;
        copiedThrough = first.copiedThrough();
        vouches = first.evidence().vouches();
        // A group that has existed and is made anew must not pass over the news since.
        var group = new GroupWorker.Group(first.group(), context.prefix(), first.feed() != 0, WINDOW);
        worker = new GroupWorker(context.driver(), context.feed(), context.vouches(), group, Room.AMPLE, this);
        worker.takeAll();
    }

    void tick() {
        worker.tick();
        groupNotes.tick();
        groupProgress.tick();
        long nowMillis = context.nowMillis();
        if (context.watch().vouches() >= 0 && context.watch().vouches() != vouches) {
            vouches = context.watch().vouches();
            oweCopy();
        }
        noteCopied();
        probes.tick(worker).ifPresent(millis -> {
            if (!owesCopy) {
                lags.followed(millis);
            }
        });
        if (pass == null && groupExists && isPassDue(nowMillis) && !stopped) {
            beginPass(nowMillis);
        }
        if (nowMillis >= problemsDueMillis && !stopped) {
            problemsDueMillis = nowMillis + PROBLEMS_MILLIS;
            streams.checkProblems();
        }
    }

    /** The clock is as in {@link MirrorReport.Evidence}. */
    MirrorReport report(long clockMillis) {
        return new MirrorReport(
                first.source(),
                first.prefix(),
                first.group(),
                first.process(),
                owesCopy ? Phase.COPYING : Phase.FOLLOWING,
                groupExists ? context.feed().id() : first.feed(),
                copiedThrough,
                context.wallMillis(),
                lags.lagMillis(),
                lags.sweepLagMillis(),
                lags.problems(),
                new MirrorReport.Evidence(
                        clockMillis,
                        vouches,
                        nodes.canTell(),
                        nodes.holdUp(),
                        lags.faults(),
                        sourceClock.at(context.nowMillis())));
    }

    /** Gives what is to be run once a report from this moment has been stored. */
    Runnable onceReported() {
        List<Runnable> covered = List.copyOf(afterReport);
        return () -> {
            afterReport.removeAll(covered);
            covered.forEach(Runnable::run);
        };
    }

    void stop(Runnable done) {
        stopped = true;
        endPass();
        streams.stop();
        worker.close(done);
    }

    @Override
    public void catchUp(Notice rest, boolean hasFailedBefore, Outcome outcome) {
        if (!Listing.isOfApplications(rest.stream())) {
            outcome.report(true, 0);
            return;
        }
        Goal goal = new Goal(rest.toExclusive(), rest.firstKept(), false, hasFailedBefore ? Pace.NETWORK : Pace.NONE);
        var _ = streams.follow(rest.stream(), goal)
                .thenAccept(result -> outcome.report(result.isSettled(), result.pageBytes()))
                .exceptionally(this::fail);
    }

    /** The group has fallen behind, or there has been a vouch. Either way any stream may have changed unannounced. */
    @Override
    public void handle(FeedItem item, Receipt receipt) {
        oweCopy();
        afterReport.add(receipt::handled);
    }

    @Override
    public void groupExists() {
        groupExists = true;
    }

    @Override
    public void failed(Response.Failure failure) {
        String advice = switch (failure.code()) {
            case DENIED ->
                "The mirror's token needs --read '$feed/' and --append '"
                        + context.feed().leasesPrefix(first.group()) + "'";
            case DELETED -> "Run the mirror again, with a feed on. It then makes up for what it has missed";
            default -> "Disable the feed, enable it again, and run the mirror again. It then compares every stream";
        };
        fatal.accept(MirrorException.fatal("the source: " + failure.message() + ". " + advice));
    }

    private void oweCopy() {
        endPass();
        owesCopy = true;
        hasCopied = false;
        copiedThrough = null;
    }

    /** The next process knows only the problems that a report names, so it must meet the others in its own copy. */
    private void noteCopied() {
        if (!owesCopy || streams.hasUnnamedProblems()) {
            return;
        }
        if (hasCopied) {
            lags.copied();
            owesCopy = false;
            copiedThrough = null;
        } else if (pass != null) {
            copiedThrough = pass.doneThrough();
        }
    }

    private boolean isPassDue(long nowMillis) {
        return (owesCopy && !hasCopied)
                || nowMillis >= sweepDueMillis
                || (lags.awaitsPass() && context.watch().isWhole());
    }

    private void beginPass(long begunMillis) {
        boolean copies = owesCopy && !hasCopied;
        boolean seesAll = !copies || copiedThrough == null;
        Pass begun = copies ? Pass.copy(context, streams, copiedThrough) : Pass.sweep(context, streams, doubtedAfter);
        pass = begun;
        var _ = begun.run(sourceClock)
                .thenAccept(isWhole -> {
                    if (isWhole) {
                        sweepDueMillis = context.nowMillis() + (copies ? 0 : begun.pauseMillis());
                        doubtedAfter = begun.doubtedAfter();
                        hasCopied |= copies;
                        pass = null;
                        if (seesAll) {
                            lags.passed(begunMillis);
                        }
                    }
                })
                .exceptionally(this::fail);
    }

    private void endPass() {
        if (pass != null) {
            pass.stop();
            pass = null;
        }
    }

    private @Nullable Void fail(Throwable failure) {
        fatal.accept(failure);
        return null;
    }
}
