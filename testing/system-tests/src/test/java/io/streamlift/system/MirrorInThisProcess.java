package io.streamlift.system;

import io.streamlift.backup.mirror.Mirror;
import io.streamlift.backup.mirror.Mirrors;
import io.streamlift.backup.run.Pacer;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.mirror.MirrorReport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A mirror whose connections the test can cut. */
final class MirrorInThisProcess implements Mirrors.Observer, AutoCloseable {
    final StreamliftClient toSource;
    final StreamliftClient toStandby;
    private final Pacer pacer = Pacer.fixed(0);
    private final CompletableFuture<Runnable> stop = new CompletableFuture<>();
    private final CompletableFuture<Void> ended;

    MirrorInThisProcess(TestCluster source, TestCluster standby, String prefix) {
        toSource = source.connect();
        toStandby = standby.connect();
        ended = CompletableFuture.runAsync(
                () -> Mirrors.run(
                        toSource,
                        toStandby,
                        pacer,
                        new Mirror.Options(prefix, 0, TestCluster.PATIENCE.toMillis()),
                        this),
                Thread::startVirtualThread);
        CompletableFuture.anyOf(stop, ended).join();
    }

    /** Waits until both lags say that the standby has all that the source has now. */
    static void awaitCurrent(TestCluster standby) throws InterruptedException {
        long begunNanos = System.nanoTime();
        TestCluster.eventually("the mirror says that it has caught up", () -> {
            long waitedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - begunNanos);
            MirrorReport report =
                    Mirrors.status(standby.client, TestCluster.PATIENCE).report();
            return report.phase() == MirrorReport.Phase.FOLLOWING
                    && Math.max(report.lagMillis(), report.sweptMillis()) < waitedMillis;
        });
    }

    @Override
    public void started(Runnable action) {
        stop.complete(action);
    }

    @Override
    public void reported(MirrorReport report) {}

    @Override
    public void note(String sentence) {}

    @Override
    public void close() {
        try (toSource;
                toStandby;
                pacer) {
            stop.join().run();
            ended.join();
        }
    }
}
