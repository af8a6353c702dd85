package io.streamlift.backup.mirror;

import io.streamlift.backup.run.Pacer;
import io.streamlift.backup.run.Progress;
import io.streamlift.client.ClientHooks;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.core.ClientCore;
import io.streamlift.feed.Ticker;
import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.stream.StreamName;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs a mirror or a promotion over real clients. Every method waits, and throws {@link MirrorException} for what an operator must mend. */
public final class Mirrors {
    private static final long SETTINGS_SECONDS = 5;
    private static final int MAX_NOTES = 100;

    /** Is told how a mirror gets on. */
    public interface Observer {
        /** Both clusters have been checked. The action stops the mirror, and waits until it has. */
        void started(Runnable stop);

        /** It is called on the mirror's thread, and must not block. */
        void reported(MirrorReport report);

        void note(String sentence);
    }

    private Mirrors() {}

    /** Returns only once it has been stopped. The pacer admits the source's calls that copy history. */
    public static void run(
            StreamliftClient source, StreamliftClient standby, Pacer pacer, Mirror.Options options, Observer observer) {
        Ticker ticker = new Ticker(source);
        ScheduledExecutorService settings = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().factory());
        try (Pacer fromSource = Pacer.fixed(0);
                Pacer toStandby = Pacer.fixed(0)) {
            Mirror mirror = await(
                    source,
                    core -> Mirror.start(
                            new SocketLink(source, source, fromSource, pacer),
                            new SocketLink(standby, source, toStandby, toStandby),
                            ticker.driverOf(core),
                            System::currentTimeMillis,
                            options,
                            observer::reported));
            Runnable save = savingSettings(source, standby, options.prefix(), sentence -> {
                if (!settings.isShutdown()) {
                    observer.note(sentence);
                }
            });
            var _ = settings.scheduleWithFixedDelay(save, 0, SETTINGS_SECONDS, TimeUnit.SECONDS);
            observer.started(() -> {
                ClientHooks.onCore(source, _ -> mirror.stop());
                mirror.ended().exceptionally(_ -> false).join();
            });
            var _ = await(source, _ -> mirror.ended());
        } finally {
            settings.shutdownNow();
            ticker.stop();
        }
    }

    /** The mirror's last report, with its lags as of now by this machine's clock, and how old it is. */
    public record Status(MirrorReport report, long ageMillis) {}

    public static Status status(StreamliftClient standby, Duration timeout) {
        try (Pacer network = Pacer.fixed(0)) {
            var reports = new Reports(
                    Cluster.standby(new SocketLink(standby, network)).waiting(timeout.toMillis()),
                    new SecureRandom(),
                    System::currentTimeMillis);
            Reports.Stored stored = await(standby, _ -> reports.last());
            return new Status(stored.report(), stored.ageMillis());
        }
    }

    /** Gives the mirror's last report, which is one of a promotion if this is a repeat. It has ended unless the progress counts a failure. */
    public static MirrorReport promote(
            StreamliftClient standby, Duration timeout, boolean acceptsIncomplete, Progress progress) {
        try (Pacer network = Pacer.fixed(0)) {
            var promotion = new Promotion(
                    new SocketLink(standby, network),
                    timeout.toMillis(),
                    new SecureRandom(),
                    System::currentTimeMillis);
            MirrorReport last = await(standby, _ -> promotion.begin(acceptsIncomplete));
            if (last.phase() == MirrorReport.Phase.PROMOTED) {
                return last;
            }
            // First, so that a stream which an application creates gets the source's defaults.
            MirroredSettings.restore(standby, progress);
            await(
                    standby,
                    _ -> promotion.openStreams(last.prefix(), new Promotion.Listener() {
                        @Override
                        public void opened(StreamName stream) {
                            progress.streamDone();
                        }

                        @Override
                        public void failed(StreamName stream, String reason) {
                            progress.streamFailed(stream.toString(), reason);
                        }
                    }));
            if (progress.counts().failed() == 0) {
                MirroredSettings.delete(standby);
                await(standby, _ -> promotion.finish());
            }
            return last;
        }
    }

    /** Each sentence is told once. An outage is left to the lag. */
    private static Runnable savingSettings(
            StreamliftClient source, StreamliftClient standby, String prefix, Consumer<String> notes) {
        Set<String> told = ConcurrentHashMap.newKeySet();
        Progress progress = new Progress(sentence -> {
            if (told.size() < MAX_NOTES && told.add(sentence)) {
                notes.accept(sentence);
            }
        });
        return () -> {
            try {
                MirroredSettings.save(source, standby, prefix, progress);
            } catch (RuntimeException e) {
                progress.note("Tokens, settings and defaults stay as they were last mirrored: " + e.getMessage());
            }
        };
    }

    private static <T> T await(StreamliftClient home, Function<ClientCore, CompletableFuture<T>> step) {
        CompletableFuture<ClientCore> core = new CompletableFuture<>();
        CompletableFuture<T> result = core.thenCompose(step);
        ClientHooks.onCore(home, core::complete);
        try {
            return result.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
