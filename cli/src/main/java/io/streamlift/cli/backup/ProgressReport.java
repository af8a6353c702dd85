package io.streamlift.cli.backup;

import io.streamlift.backup.run.Progress;
import io.streamlift.cli.session.Output;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Shows a transfer's progress and failures on standard error, and its totals on standard output. */
final class ProgressReport implements AutoCloseable {
    private static final long EVERY_SECONDS = 2;

    private final Output output;
    private final Progress progress;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().factory());

    ProgressReport(Output output) {
        this(output, ProgressReport::inWords);
    }

    ProgressReport(Output output, Function<Progress.Counts, String> soFar) {
        this.output = output;
        progress = new Progress(output::warn);
        var _ = timer.scheduleAtFixedRate(
                () -> output.warn("So far: " + soFar.apply(progress.counts())),
                EVERY_SECONDS,
                EVERY_SECONDS,
                TimeUnit.SECONDS);
    }

    Progress progress() {
        return progress;
    }

    /** Prints the totals after a word such as "Saved", and returns the exit code. */
    int finish(String verb) {
        timer.close();
        Progress.Counts counts = progress.counts();
        output.print(counts, verb + " " + inWords(counts));
        return exitCode();
    }

    int exitCode() {
        return progress.counts().failed() == 0 ? 0 : 1;
    }

    @Override
    public void close() {
        timer.close();
    }

    private static String inWords(Progress.Counts counts) {
        return String.format(
                Locale.ROOT,
                "%,d streams in %s (%,d events, %s, %s/s).%s",
                counts.streams(),
                Output.duration(Math.round(counts.seconds())),
                counts.events(),
                Output.bytes(counts.bytes()),
                Output.bytes((long) (counts.bytes() / counts.seconds())),
                counts.failed() == 0 ? "" : " " + counts.failed() + " more FAILED.");
    }
}
