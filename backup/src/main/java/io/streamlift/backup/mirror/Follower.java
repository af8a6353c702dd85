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
import org.jspecify.annotations.Nullable;

/**
 * The work of a mirror, for as long as its process is the one that reports. It follows the feed from the first moment. A copy of all streams
 * begins once the group exists, and again whenever the feed may have lost news. Between copies it sweeps.
 */
final class Follower implements NoticeHandler {
    /** How many streams the feed may hand over at once. Each waits for two round trips to the source, and one to the standby. */
    private static final int WINDOW = 4_096;

    private static final long PROBLEMS_MILLIS = 2_000;

    private final MirrorContext context;
    private final MirrorReport first;
    private final Consumer<Throwable> fatal;
    private final Streams streams;
    private final LagProbes probes;
    private final GroupWorker worker;

    /** What the feed's worker waits for: that a report which says that a copy is owed has been stored. */
    private final List<Runnable> afterReport = new ArrayList<>();

    private @Nullable Pass pass;
    private @Nullable StreamName copiedThrough;
    private boolean owesCopy;
    private boolean groupExists;
    private boolean stopped;
    private long caughtUpMillis;
    private long sweptMillis;
    private long sweepDueMillis = Long.MIN_VALUE;
    private long problemsDueMillis = Long.MIN_VALUE;

    /** It goes on from a report that this process has just stored. That must name the present feed, or none. */
    Follower(MirrorContext context, MirrorReport first, long reportedMillis, Consumer<Throwable> fatal) {
        this.context = context;
        this.first = first;
        this.fatal = fatal;
        streams = new Streams(context, first.problems(), fatal);
        probes = new LagProbes(context);
        owesCopy = first.phase() == Phase.COPYING;
        copiedThrough = first.copiedThrough();
        caughtUpMillis = reportedMillis - first.lagMillis();
        sweptMillis = reportedMillis - first.sweptMillis();
        // A group that has existed and is made anew must not pass over the news since.
        var group = new GroupWorker.Group(first.group(), context.prefix(), first.feed() != 0, WINDOW);
        worker = new GroupWorker(context.driver(), context.feed(), context.vouches(), group, Room.AMPLE, this);
        worker.takeAll();
    }

    void tick() {
        worker.tick();
        long nowMillis = context.nowMillis();
        probes.tick(worker).ifPresent(millis -> {
            if (!owesCopy && !streams.hasWaiting()) {
                caughtUpMillis = millis;
            }
        });
        if (pass == null && groupExists && (owesCopy || nowMillis >= sweepDueMillis) && !stopped) {
            beginPass(nowMillis);
        }
        if (nowMillis >= problemsDueMillis && !stopped) {
            problemsDueMillis = nowMillis + PROBLEMS_MILLIS;
            streams.checkProblems();
        }
    }

    MirrorReport report() {
        long nowMillis = context.nowMillis();
        return new MirrorReport(
                first.source(),
                first.prefix(),
                first.group(),
                first.process(),
                owesCopy ? Phase.COPYING : Phase.FOLLOWING,
                groupExists ? context.feed().id() : first.feed(),
                !owesCopy ? null : pass == null ? copiedThrough : pass.doneThrough(),
                context.wallMillis(),
                nowMillis - caughtUpMillis,
                nowMillis - sweptMillis,
                streams.problems());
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
        endPass();
        owesCopy = true;
        copiedThrough = null;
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

    private void beginPass(long begunMillis) {
        boolean seesAll = copiedThrough == null;
        Pass begun = owesCopy ? Pass.copy(context, streams, copiedThrough) : Pass.sweep(context, streams);
        pass = begun;
        var _ = begun.run()
                .thenAccept(isWhole -> {
                    if (isWhole) {
                        sweepDueMillis = context.nowMillis() + (owesCopy ? 0 : begun.pauseMillis());
                        sweptMillis = seesAll ? begunMillis : sweptMillis;
                        pass = null;
                        owesCopy = false;
                        copiedThrough = null;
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
