package io.streamlift.cli.backup;

import io.streamlift.cli.session.Output;
import io.streamlift.protocol.mirror.MirrorReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A mirror's report, as the commands print it. */
record MirrorView(
        String phase,
        boolean running,
        String source,
        String prefix,
        double lagSeconds,
        double sweepLagSeconds,
        @Nullable String copiedThrough,
        List<Problem> diverged,
        List<Problem> waiting,
        List<String> faults,
        @Nullable String heldUp,
        boolean lagIsFromFeed) {
    private static final String STOPPED = "The mirror is NOT RUNNING, or cannot reach this cluster. ";

    record Problem(String stream, String reason) {}

    static MirrorView of(MirrorReport report, boolean running) {
        MirrorReport.Evidence evidence = report.evidence();
        return new MirrorView(
                Output.word(report.phase()),
                running,
                report.source().toString(),
                report.prefix(),
                report.lagMillis() / 1e3,
                report.sweptMillis() / 1e3,
                report.copiedThrough() == null ? null : report.copiedThrough().toString(),
                problemsOf(report, true),
                problemsOf(report, false),
                evidence.faults(),
                evidence.holdUp().isEmpty() ? null : evidence.holdUp(),
                !evidence.asksNodes());
    }

    String text() {
        List<String> lines = new ArrayList<>();
        lines.add(
                switch (phase) {
                    case "copying" ->
                        (running ? "The mirror is copying all streams" : STOPPED + "It has not copied all streams")
                                + (copiedThrough == null ? "." : ", and has got as far as " + copiedThrough + ".");
                    case "following" -> (running ? "The mirror follows its source. " : STOPPED) + lags("is");
                    case "promoting" ->
                        "A promotion has begun. If it is not running, run `streamlift mirror promote` again.";
                    default -> "This cluster has been promoted. " + lags("was then");
                });
        lines.addAll(problemLines());
        return String.join("\n", lines);
    }

    String lags(String verb) {
        return "The lag " + verb + " " + inWords(lagSeconds) + " for events and deletions, and "
                + inWords(sweepLagSeconds) + " for limits, metadata and tokens."
                + (heldUp == null ? "" : " It grew because " + heldUp + ".")
                + (lagIsFromFeed
                        ? " It counts only from the source's feed, until the source and the mirror are upgraded."
                        : "");
    }

    List<String> problemLines() {
        List<String> lines = new ArrayList<>(faults);
        diverged.forEach(each -> lines.add(each.stream() + " has DIVERGED: " + each.reason()));
        waiting.forEach(each -> lines.add(each.stream() + " is behind: " + each.reason()));
        if (Math.max(diverged.size(), waiting.size()) >= MirrorReport.MAX_PROBLEMS) {
            lines.add("There may be more. Only " + MirrorReport.MAX_PROBLEMS + " of each kind are named.");
        }
        return lines;
    }

    private static String inWords(double seconds) {
        if (seconds >= MirrorReport.UNKNOWN_LAG_MILLIS / 1e3) {
            return "unknown";
        }
        return seconds < 10 ? String.format(Locale.ROOT, "%.1f s", seconds) : Output.duration(Math.round(seconds));
    }

    private static List<Problem> problemsOf(MirrorReport report, boolean diverged) {
        return report.problems().stream()
                .filter(each -> each.diverged() == diverged)
                .map(each -> new Problem(each.stream().toString(), each.reason()))
                .toList();
    }
}
