package io.streamlift.backup.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.feed.core.Driver;
import io.streamlift.feed.core.Inheritance;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.registry.StreamEntry;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * P12: a group of the source's feed may have handled events and deletions that the standby lacks, in streams that nobody can name. So it is
 * told to rebuild its data, unless a promotion has been seen to lose nothing and has marked its note as {@link Inheritance#WHOLE}. The mark
 * is in the record, so it needs no room on a disk.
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

    CompletableFuture<Boolean> markIfWhole() {
        if (!losesNothing) {
            return completedFuture(true);
        }
        return new Walk(
                        NOTES_AT_ONCE,
                        null,
                        after -> standby.list(NOTES_PREFIX, after)
                                .thenApply(page -> new Walk.Page(
                                        page.streams().stream()
                                                .<Supplier<CompletableFuture<?>>>map(note -> () -> mark(note))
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

    /** The survey makes the note's leader learn of the mark. If either fails, that group is only told needlessly. */
    private CompletableFuture<?> mark(StreamEntry note) {
        return standby.recordRestore(note.stream(), note.record().epoch(), Inheritance.WHOLE)
                .thenCompose(record -> standby.survey(note.stream(), record.epoch()))
                .handle((_, _) -> true);
    }
}
