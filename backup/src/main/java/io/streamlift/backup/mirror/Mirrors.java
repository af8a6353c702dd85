package io.streamlift.backup.mirror;

import io.streamlift.backup.run.Pacer;
import io.streamlift.backup.run.Progress;
import io.streamlift.client.ClientHooks;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.core.ClientCore;
import io.streamlift.feed.Ticker;
import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.mirror.StoredReport;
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
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs a mirror or a promotion over real clients. Every method waits, and throws {@link MirrorException} for what an operator must mend. */
public final class Mirrors {
    private static final long SETTINGS_SECONDS = 5;
    private static final int MAX_NOTES = 100;
    private static final Duration WATCH_PERIOD = Duration.ofMillis(200);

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
        SettingsSaver saver = new SettingsSaver(source, standby, options.prefix(), onceEach(sentence -> {
            if (!settings.isShutdown()) {
                observer.note(sentence);
            }
        }));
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
                            saver::standing,
                            observer::reported));
            var _ = settings.scheduleWithFixedDelay(saver, 0, SETTINGS_SECONDS, TimeUnit.SECONDS);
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

    /** The mirror's last report. If its age is in doubt, this waits for the next, or until the mirror counts as stopped. */
    public static StoredReport status(StreamliftClient standby, Duration timeout) {
        try (Pacer network = Pacer.fixed(0)) {
            var reports = new Reports(
                    Cluster.standby(new SocketLink(standby, network)).waiting(timeout.toMillis()),
                    new SecureRandom(),
                    System::currentTimeMillis);
            StoredReport first = await(standby, _ -> reports.last());
            StoredReport stored = first;
            while (stored.isDoubtful() && stored.isRunning() && stored.end() == first.end()) {
                LockSupport.parkNanos(WATCH_PERIOD.toNanos());
                stored = await(standby, _ -> reports.last());
            }
            return stored;
        }
    }

    /** Gives the mirror's last report, which is one of a promotion if this is a repeat. It has ended unless the progress counts a failure. */
    public static MirrorReport promote(
            StreamliftClient standby, Duration timeout, boolean acceptsIncomplete, Progress progress) {
        try (Pacer network = Pacer.fixed(0)) {
            var promotion = new Promotion(
                    new SocketLink(standby, network),
                    timeout.toMillis(),
                    acceptsIncomplete,
                    new SecureRandom(),
                    System::currentTimeMillis,
                    (millis, task) -> CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS)
                            .execute(() -> ClientHooks.onCore(standby, _ -> task.run())));
            MirrorReport last = await(standby, _ -> promotion.begin());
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

    private static Consumer<String> onceEach(Consumer<String> notes) {
        Set<String> told = ConcurrentHashMap.newKeySet();
        return sentence -> {
            if (told.size() < MAX_NOTES && told.add(sentence)) {
                notes.accept(sentence);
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
