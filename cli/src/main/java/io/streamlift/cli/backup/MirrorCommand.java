package io.streamlift.cli.backup;

import io.streamlift.backup.mirror.Mirrors;
import io.streamlift.backup.run.Progress;
import io.streamlift.cli.session.Durations;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.mirror.StoredReport;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "mirror",
        header = "Keep a standby cluster up to date, and promote it after a disaster.",
        subcommands = MirrorRunCommand.class,
        footer = {
            "%nExample:",
            "  streamlift feed enable --dir /tmp/c",
            "  streamlift mirror run --from-dir /tmp/c --to-dir /tmp/standby",
            "  streamlift mirror status --dir /tmp/standby",
            "  streamlift mirror promote --dir /tmp/standby"
        })
public final class MirrorCommand {
    /** {@code mirror} is how that stood when the promotion began. */
    record Promoted(boolean promoted, long streams, long failed, MirrorView mirror) {}

    @Command(
            name = "status",
            header = "Ask a standby how far it is behind its source.",
            exitCodeListHeading = "%nExit codes:%n",
            exitCodeList = {
                "0:the mirror runs, has copied all streams, is within --max-lag and names no stream or fault; or the standby has been promoted",
                "1:anything else"
            })
    int status(
            @Option(
                            names = "--max-lag",
                            paramLabel = "TIME",
                            defaultValue = "1m",
                            description = "Exit with 1 if events are further behind. Default: ${DEFAULT-VALUE}.")
                    String maxLag,
            @Mixin Target target,
            @Mixin Output output) {
        long maxLagMillis = Durations.millis("--max-lag", maxLag);
        try (Session session = target.connect()) {
            StoredReport status = Mirrors.status(session.client(), target.timeout());
            MirrorReport report = status.report();
            MirrorView view = MirrorView.of(report, status.isRunning());
            output.print(view, view.text());
            boolean follows = report.phase() == MirrorReport.Phase.FOLLOWING
                    && view.running()
                    && report.lagMillis() <= maxLagMillis
                    && report.problems().isEmpty()
                    && view.faults().isEmpty();
            return follows || report.phase() == MirrorReport.Phase.PROMOTED ? 0 : 1;
        }
    }

    @Command(
            name = "promote",
            header = "Make a standby a cluster that takes appends.",
            description =
                    "It needs neither the source nor the mirror, and shuts every mirror out for good. Whatever the standby"
                            + " lacks is given up, as in a restore. Unless it exits with 0, run it again.")
    int promote(
            // Promotes a standby that may lack whole streams. Off, because the source may still be there to finish the
            // copy. Turn it on when the source is gone for good. See journal/mirror.md.
            @Option(
                            names = "--accept-incomplete",
                            description =
                                    "Promote it though the mirror has not finished copying all streams, or was in the middle of a large gap in one.")
                    boolean acceptsIncomplete,
            @Mixin Target target,
            @Mixin Output output) {
        ProgressReport report = new ProgressReport(output, MirrorCommand::opened);
        MirrorReport last;
        try (report;
                Session session = target.connect()) {
            last = Mirrors.promote(session.client(), target.timeout(), acceptsIncomplete, report.progress());
        }
        MirrorView view = MirrorView.of(last, false);
        Progress.Counts counts = report.progress().counts();
        view.problemLines().forEach(output::warn);
        output.print(
                new Promoted(counts.failed() == 0, counts.streams(), counts.failed(), view),
                last.phase() == MirrorReport.Phase.PROMOTED
                        ? "This cluster has been promoted already."
                        : outcome(counts, view));
        return report.exitCode();
    }

    private static String outcome(Progress.Counts counts, MirrorView view) {
        if (counts.failed() > 0) {
            return opened(counts) + " " + counts.failed() + " more FAILED, and may take no appends. Run this again.";
        }
        return "Promoted. " + opened(counts) + " " + view.lags("was")
                + "\nPositions beyond each stream's end will be used again. Move each subscriber that stores a bare position"
                + " back to that end, or to 0 if its stream is missing, and then run `streamlift stream confirm-reset --all`."
                + " Until then a tail that resumes from a later position is told \"lost\"."
                + "\nA group of the feed that the source made after the mirror's last report is not known here. Start its first worker"
                + " from the start of the feed, or it misses what came before.";
    }

    private static String opened(Progress.Counts counts) {
        return String.format(
                Locale.ROOT,
                "%,d streams were opened in %s.",
                counts.streams(),
                Output.duration(Math.round(counts.seconds())));
    }
}
