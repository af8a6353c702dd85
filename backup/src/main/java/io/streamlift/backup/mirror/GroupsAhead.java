package io.streamlift.backup.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.feed.core.Driver;
import io.streamlift.feed.core.Inheritance;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * P12: a group of the source's feed may have handled events and deletions that the standby lacks, in streams that nobody can name. So unless
 * a promotion is seen to lose nothing, it marks the stream of each {@link Inheritance} as restored, and the group is told to rebuild its data.
 * The mark is in the record, so it needs no room on a disk, and no late mirror can take it back.
 */
final class GroupsAhead {
    private static final int NOTES_AT_ONCE = 64;
    private static final long PAUSE_MILLIS = 250;

    /** A promotion waits for no mirror that is further behind. */
    private static final long MAX_LAG_MILLIS = 5_000;

    private static final String NOTES_PREFIX = FeedSetting.NEVER.groupsPrefix();

    private final Cluster standby;
    private final Reports reports;
    private final Driver.Timer timer;
    private boolean losesNothing;

    GroupsAhead(Cluster standby, Reports reports, Driver.Timer timer) {
        this.standby = standby;
        this.reports = reports;
        this.timer = timer;
    }

    /** Gives a running mirror the time to show that it has all that the source had at this call. Writing there has ended by then. */
    CompletableFuture<?> awaitMirror() {
        return standby.list(NOTES_PREFIX, null)
                .thenCompose(page -> page.streams().isEmpty() ? completedFuture(false) : catchesUp(0))
                .thenAccept(hasCaughtUp -> losesNothing = hasCaughtUp);
    }

    CompletableFuture<Boolean> tell(Promotion.Listener listener) {
        if (losesNothing) {
            return completedFuture(true);
        }
        return new Walk(
                        NOTES_AT_ONCE,
                        null,
                        after -> standby.list(NOTES_PREFIX, after)
                                .thenApply(page -> new Walk.Page(
                                        page.streams().stream()
                                                .<Supplier<CompletableFuture<?>>>map(
                                                        note -> () -> markOrName(note, listener))
                                                .toList(),
                                        page.resumeAfter())))
                .run();
    }

    private CompletableFuture<Boolean> catchesUp(long waitedMillis) {
        return reports.last().thenCompose(stored -> {
            MirrorReport report = stored.report();
            if (report.phase() != MirrorReport.Phase.FOLLOWING
                    || !report.evidence().asksNodes()
                    || !report.problems().isEmpty()
                    || report.lagMillis() > MAX_LAG_MILLIS) {
                return completedFuture(false);
            }
            if (report.lagMillis() <= waitedMillis) {
                return completedFuture(true);
            }
            CompletableFuture<Boolean> paused = new CompletableFuture<>();
            timer.after(PAUSE_MILLIS, () -> paused.complete(true));
            return paused.thenCompose(_ -> catchesUp(waitedMillis + PAUSE_MILLIS));
        });
    }

    /** The survey makes the note's leader learn of the mark. */
    private CompletableFuture<?> markOrName(StreamEntry note, Promotion.Listener listener) {
        StreamName stream = note.stream();
        if (note.record().retention().deleted()) {
            return completedFuture(null);
        }
        return standby.recordRestore(stream, note.record().epoch(), ForcedRecovery.NONE.restoredInPlace())
                .thenCompose(record -> standby.survey(stream, record.epoch()))
                .handle((state, failure) -> {
                    if (failure != null) {
                        listener.failed(
                                stream,
                                String.valueOf(MirrorException.causeOf(failure).getMessage()));
                    } else if (state.record().recovery().epoch() == 0) {
                        listener.failed(stream, "its record has changed meanwhile");
                    }
                    return true;
                });
    }
}
