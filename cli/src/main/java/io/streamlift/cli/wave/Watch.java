package io.streamlift.cli.wave;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.BlockingClient;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.WaveStatus;
import java.util.Map;
import picocli.CommandLine.Option;

/** Gives a command that starts or shows a wave {@code --watch}. */
public final class Watch {
    private static final long POLL_MILLIS = 500;

    /** A single status measures the rate for this long. */
    private static final long MEASURING_MILLIS = 1_000;

    // Shows progress, and gives an exit code that says whether the wave was done. Off, because a wave can take hours.
    // Turn it on when a person or a script must wait for it. The gain was not measured. See
    // journal/bugs/wave-done-too-soon.md.
    @Option(names = "--watch", description = "Show progress until the wave ends. Interrupting leaves it running.")
    boolean enabled;

    public boolean isEnabled() {
        return enabled;
    }

    /** Makes a request that is answered by a wave. When watching, fails unless every stream reaches the goal. */
    public int show(Target target, AdminRequest request, Output output) throws InterruptedException {
        try (Session session = target.connect()) {
            return show(session, session.wave(request), output);
        }
    }

    /** The same for a wave's status, for which a running wave's rate is measured even if it is not watched. */
    int showStatus(Target target, long id, Output output) throws InterruptedException {
        try (Session session = target.connect()) {
            WaveStatus wave = session.wave(new AdminRequest.GetWave(id));
            if (!enabled && wave.state() == WaveStatus.State.RUNNING) {
                PresentRate rate = new PresentRate();
                var _ = measure(wave, rate, session);
                Thread.sleep(MEASURING_MILLIS);
                wave = session.wave(new AdminRequest.GetWave(id));
                if (!wave.hasEnded()) {
                    WaveView view = measure(wave, rate, session);
                    output.print(view, view.line());
                    return 0;
                }
            }
            return show(session, wave, output);
        }
    }

    public int show(Session session, WaveStatus first, Output output) throws InterruptedException {
        WaveStatus wave = first;
        PresentRate rate = new PresentRate();
        while (enabled && !wave.hasEnded()) {
            WaveView view = measure(wave, rate, session);
            output.progress(view, view.line());
            Thread.sleep(POLL_MILLIS);
            wave = session.wave(new AdminRequest.GetWave(wave.id()));
        }
        WaveView view = WaveView.of(wave, movedByWave(session).get(wave.id()), appendsTo(wave, session));
        output.print(view, view.line());
        return !enabled || (wave.state() == WaveStatus.State.DONE && wave.lost() == 0) ? 0 : 1;
    }

    static Map<Long, Long> movedByWave(Session session) {
        return session.ask(new AdminRequest.CountMoves(), RegistryReply.Moves.class)
                .byWave();
    }

    /** A watch goes on without this figure if the registry is too busy to give it. */
    private static RegistryReply.WaveAppends appendsTo(WaveStatus wave, Session session) {
        return wave.hasEnded()
                ? RegistryReply.WaveAppends.NONE
                : BlockingClient.await(session.client()
                        .admin()
                        .waveAppends(wave.id())
                        .exceptionally(_ -> RegistryReply.WaveAppends.NONE));
    }

    private static WaveView measure(WaveStatus wave, PresentRate rate, Session session) {
        long nanos = System.nanoTime();
        Long moved = movedByWave(session).get(wave.id());
        double streamsPerSecond =
                moved == null ? 0 : rate.after(new PresentRate.Sample(nanos, moved, wave.upgraded(), wave.counted()));
        return WaveView.of(wave, moved, appendsTo(wave, session), streamsPerSecond);
    }
}
