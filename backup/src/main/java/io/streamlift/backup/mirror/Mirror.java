package io.streamlift.backup.mirror;

import io.streamlift.feed.core.Driver;
import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.mirror.MirrorReport.Phase;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One process of a mirror. It has no state of its own: it goes on from the standby's last report. Of several processes, the one that keeps
 * reporting works, and the others wait until it falls silent. No promise rests on that, since two at once only repeat work.
 */
public final class Mirror {
    private static final long REPORT_MILLIS = 500;
    private static final long TAKEOVER_MILLIS = 3_000;

    /** A process that cannot reach the standby must leave the feed's partitions to one that can. */
    private static final long GIVE_UP_MILLIS = 10_000;

    /**
     * What to mirror.
     *
     * @param factor that of each new stream of the standby, or 0 for its source's, as far as the standby has the nodes
     * @param startMillis how long each of the first checks may take
     */
    public record Options(String prefix, int factor, long startMillis) {}

    private final MirrorContext context;
    private final Reports reports;
    private final Supplier<SettingsStanding> settings;
    private final Consumer<MirrorReport> reported;
    private final long self;
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

    private @Nullable Follower follower;

    /** Where the reports ended when they were last seen, and since when. */
    private long end = -1;

    private long changedMillis;
    private long dueMillis = Long.MIN_VALUE;
    private boolean mustRead = true;
    private boolean busy;
    private boolean stopped;

    private Mirror(MirrorContext context, Supplier<SettingsStanding> settings, Consumer<MirrorReport> reported) {
        this.context = context;
        this.settings = settings;
        this.reported = reported;
        reports = new Reports(context.standby(), context.driver().random(), context.timeOfDay());
        self = context.driver().random().nextLong(1, Long.MAX_VALUE);
    }

    /**
     * Checks both clusters, and fails with a {@link MirrorException} unless the second can be a standby of the first.
     *
     * @param driver that of the source's client, whose thread is the mirror's
     * @param settings is asked on that thread, and must not block
     * @param reported is given each report that this process stores
     */
    public static CompletableFuture<Mirror> start(
            Link source,
            Link standby,
            Driver driver,
            LongSupplier timeOfDay,
            Options options,
            Supplier<SettingsStanding> settings,
            Consumer<MirrorReport> reported) {
        return new Setup(source, standby, driver, timeOfDay, options).run().thenApply(context -> {
            Mirror mirror = new Mirror(context, settings, reported);
            mirror.tick();
            return mirror;
        });
    }

    /** Completes normally after {@link #stop}, and otherwise with what has ended the mirror. It waits out every failure that can pass. */
    public CompletableFuture<Boolean> ended() {
        return ended;
    }

    /** Begins nothing more, and makes one attempt to save how far the group has got. */
    public void stop() {
        stop(() -> ended.complete(true));
    }

    private void tick() {
        if (stopped) {
            return;
        }
        context.driver().timer().after(Driver.TICK_MILLIS, this::tick);
        try {
            work();
        } catch (RuntimeException bug) {
            // It would otherwise end only the client's thread, and the process would stay.
            fail(bug);
        }
    }

    private void work() {
        long nowMillis = context.nowMillis();
        if (follower != null && nowMillis - changedMillis > GIVE_UP_MILLIS) {
            stepDown(() -> {});
        }
        context.sourceVersion().tick();
        context.watch().tick();
        if (follower != null) {
            follower.tick();
        }
        if (!busy && !stopped && nowMillis >= dueMillis) {
            busy = true;
            dueMillis = nowMillis + REPORT_MILLIS;
            var _ = (follower == null || mustRead ? read() : report(follower)).whenComplete((_, failure) -> {
                busy = false;
                if (failure != null && MirrorException.kindOf(failure) == MirrorException.Kind.FATAL) {
                    fail(failure);
                }
            });
        }
    }

    private CompletableFuture<?> report(Follower working) {
        return reports.clockFor(end).thenCompose(clockMillis -> {
            Runnable onceReported = working.onceReported();
            return write(working.report(clockMillis)).thenAccept(isStored -> {
                if (isStored) {
                    onceReported.run();
                }
            });
        });
    }

    private CompletableFuture<Boolean> read() {
        long askedMillis = context.nowMillis();
        return reports.last().thenCompose(stored -> {
            MirrorReport last = stored.report();
            if (!last.phase().isMirroring()) {
                throw Setup.promoted();
            }
            long nowMillis = context.nowMillis();
            if (stored.end() != end) {
                changedMillis = end < 0 ? nowMillis - stored.ageMillis() : nowMillis;
                end = stored.end();
            }
            mustRead = false;
            if (last.process() != self) {
                stepDown(() -> {});
            }
            boolean isFree =
                    last.process() == 0 || last.process() == self || nowMillis - changedMillis >= TAKEOVER_MILLIS;
            return follower == null && isFree
                    ? reports.clockFor(end).thenCompose(clockMillis -> takeOver(last, askedMillis, clockMillis))
                    : CompletableFuture.completedFuture(false);
        });
    }

    /** If the feed is another, the report says that a copy is owed before the group is made there. */
    private CompletableFuture<Boolean> takeOver(MirrorReport last, long readMillis, long clockMillis) {
        boolean isSameFeed = last.feed() == context.feed().id();
        long nowMillis = context.nowMillis();
        var first = new MirrorReport(
                context.sourceId(),
                last.prefix(),
                last.group(),
                self,
                isSameFeed ? last.phase() : Phase.COPYING,
                isSameFeed ? last.feed() : 0,
                isSameFeed ? last.copiedThrough() : null,
                context.wallMillis(),
                last.lagMillis() + nowMillis - readMillis,
                last.sweptMillis() + nowMillis - readMillis,
                last.problems(),
                last.evidence().at(clockMillis, nowMillis - readMillis));
        return write(first).thenApply(isStored -> {
            if (isStored && !stopped) {
                follower = new Follower(context, first, nowMillis, settings, this::fail);
            }
            return isStored;
        });
    }

    private CompletableFuture<Boolean> write(MirrorReport report) {
        // Unless it is answered, only the stream can say whether it was stored, or who came first.
        mustRead = true;
        return reports.append(end, report).thenApply(isStored -> {
            if (isStored) {
                mustRead = false;
                end++;
                changedMillis = context.nowMillis();
                reported.accept(report);
            }
            return isStored;
        });
    }

    private void fail(Throwable failure) {
        stop(() -> ended.completeExceptionally(MirrorException.causeOf(failure)));
    }

    private void stop(Runnable done) {
        if (!stopped) {
            stopped = true;
            stepDown(done);
        }
    }

    private void stepDown(Runnable done) {
        Follower working = follower;
        follower = null;
        if (working == null) {
            done.run();
        } else {
            working.stop(done);
        }
    }
}
