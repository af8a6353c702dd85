package io.streamlift.cli.wave;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.BlockingClient;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.WaveStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import picocli.CommandLine.Option;

/** Gives a command that starts or shows a wave {@code --watch}. */
public final class Watch {
    private static final long POLL_MILLIS = 500;
    private static final int POLLS_IN_RATE = 20;

    // Shows progress, and gives an exit code that says whether the wave was done. Off, because a wave can take hours.
    // Turn it on when a person or a script must wait for it. The gain was not measured. See
    // journal/bugs/wave-done-too-soon.md.
    @Option(names = "--watch", description = "Show progress until the wave ends. Interrupting leaves it running.")
    boolean enabled;

    private record Sample(long nanos, long moved) {}

    public boolean isEnabled() {
        return enabled;
    }

    /** Makes a request that is answered by a wave. When watching, fails unless every stream reaches the goal. */
    public int show(Target target, AdminRequest request, Output output) throws InterruptedException {
        try (Session session = target.connect()) {
            return show(session, session.wave(request), output);
        }
    }

    public int show(Session session, WaveStatus first, Output output) throws InterruptedException {
        WaveStatus wave = first;
        Deque<Sample> recent = new ArrayDeque<>();
        while (enabled && !wave.hasEnded()) {
            Long moved = movedByWave(session).get(wave.id());
            WaveView view = WaveView.of(
                    wave,
                    moved,
                    appendsTo(wave, session),
                    moved == null ? 0 : rate(recent, new Sample(System.nanoTime(), moved)));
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

    private static double rate(Deque<Sample> recent, Sample now) {
        recent.addLast(now);
        Sample then = recent.size() > POLLS_IN_RATE ? recent.removeFirst() : recent.getFirst();
        return Math.max(0, now.moved - then.moved) * 1e9 / Math.max(1, now.nanos - then.nanos);
    }
}
