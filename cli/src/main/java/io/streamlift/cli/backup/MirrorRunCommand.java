package io.streamlift.cli.backup;

import io.streamlift.backup.mirror.Mirror;
import io.streamlift.backup.mirror.Mirrors;
import io.streamlift.backup.run.Pacer;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.cli.session.Usage;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.mirror.MirrorReport;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "run",
        header = "Copy a cluster's streams to a standby, and then follow them.",
        description =
                "The source needs its feed, and the standby must be a new, empty cluster. The command runs until it is"
                        + " stopped, and goes on where it left off. It waits out any outage, and exits with 1 if it cannot go on.",
        sortOptions = false)
final class MirrorRunCommand implements Runnable {
    @Option(names = "--from", split = ",", paramLabel = "HOST:PORT", description = "Any of the source's nodes.")
    @Nullable
    List<String> from;

    @Option(names = "--from-dir", paramLabel = "DIR", description = "Or the source that 'cluster up' made there.")
    @Nullable
    Path fromDir;

    @Option(names = "--from-tls", paramLabel = "PATH", description = "The source's ca.pem, or an operator's directory.")
    @Nullable
    Path fromTls;

    @Option(names = "--from-token-file", paramLabel = "FILE", description = "Holds a token of the source.")
    @Nullable
    Path fromToken;

    @Option(names = "--to", split = ",", paramLabel = "HOST:PORT", description = "Any of the standby's nodes.")
    @Nullable
    List<String> to;

    @Option(names = "--to-dir", paramLabel = "DIR", description = "Or the standby that 'cluster up' made there.")
    @Nullable
    Path toDir;

    @Option(names = "--to-tls", paramLabel = "PATH", description = "The standby's ca.pem, or an operator's directory.")
    @Nullable
    Path toTls;

    @Option(names = "--to-token-file", paramLabel = "FILE", description = "Holds a token of the standby's admin.")
    @Nullable
    Path toToken;

    @Option(names = "--prefix", paramLabel = "TEXT", description = "Streams whose names begin with this. Default: all.")
    String prefix = "";

    @Option(
            names = "--factor",
            paramLabel = "N",
            description = "The factor of the streams that it creates. Default: that of each source at the time.")
    @Nullable
    Integer factor;

    @Option(
            names = "--timeout",
            paramLabel = "S",
            description = "How long to wait for each cluster at the start. Default: 15 s.")
    double timeoutSeconds = 15;

    @Mixin
    Pacing pacing;

    @Mixin
    Output output;

    @Override
    public void run() {
        Usage.require(
                (from == null) != (fromDir == null), "name the source once, with --from HOST:PORT or --from-dir DIR");
        Usage.require((to == null) != (toDir == null), "name the standby once, with --to HOST:PORT or --to-dir DIR");
        Usage.require(
                factor == null || (factor >= 1 && factor <= Limits.MAX_FACTOR),
                "the factor must be from 1 to " + Limits.MAX_FACTOR);
        Target sourceTarget = Target.of(fromDir, from, fromTls, fromToken, timeoutSeconds);
        try (Session source = of("source", sourceTarget::connect);
                Session standby = of("standby", Target.of(toDir, to, toTls, toToken, timeoutSeconds)::connect);
                Pacer pacer = of("source", () -> pacing.pacerFor(source.client()));
                Log log = new Log(output)) {
            var options = new Mirror.Options(
                    prefix, factor == null ? 0 : factor, sourceTarget.timeout().toMillis());
            Mirrors.run(source.client(), standby.client(), pacer, options, log);
        }
    }

    /** Has a failure say which cluster it is about. */
    private static <T> T of(String cluster, Supplier<T> step) {
        try {
            return step.get();
        } catch (StreamliftException | IllegalArgumentException | IllegalStateException e) {
            throw new IllegalStateException("the " + cluster + ": " + e.getMessage(), e);
        }
    }

    /** Prints on a thread of its own, so that a full pipe does not stop the mirror. */
    private static final class Log implements Mirrors.Observer, AutoCloseable {
        private static final int SECONDS_BETWEEN_LINES = 60;
        private static final int SILENT_SECONDS = 10;

        private final Output output;
        private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().factory());

        private volatile @Nullable MirrorReport latest;
        private @Nullable MirrorReport seen;
        private String standing = "";
        private int silentSeconds;
        private int secondsSinceLine;

        Log(Output output) {
            this.output = output;
        }

        @Override
        public void started(Runnable stop) {
            Runtime.getRuntime().addShutdownHook(new Thread(stop));
            var _ = timer.scheduleWithFixedDelay(this::look, 1, 1, TimeUnit.SECONDS);
        }

        @Override
        public void reported(MirrorReport report) {
            latest = report;
        }

        @Override
        public void note(String sentence) {
            output.warn(sentence);
        }

        private void look() {
            MirrorReport report = latest;
            if (report == null || report.equals(seen)) {
                if (++silentSeconds == SILENT_SECONDS) {
                    standing = "";
                    output.warn("Waiting: another mirror is at work, or the standby does not answer.");
                }
                return;
            }
            seen = report;
            silentSeconds = 0;
            String now = report.phase() + " " + report.count(true) + " " + (report.count(false) > 0) + " "
                    + report.evidence().faults().size() + " "
                    + report.evidence().holdUp().isEmpty();
            if (!now.equals(standing) || ++secondsSinceLine >= SECONDS_BETWEEN_LINES) {
                standing = now;
                secondsSinceLine = 0;
                MirrorView view = MirrorView.of(report, true);
                output.print(view, view.text());
            }
        }

        @Override
        public void close() {
            timer.shutdownNow();
        }
    }
}
