package io.streamlift.cli.wave;

import io.streamlift.cli.session.Output;
import io.streamlift.protocol.registry.WaveStatus;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A wave as it is shown. The rate is its average so far, or the recent one while it is being watched. */
record WaveView(
        long id,
        String kind,
        String state,
        String selection,
        int factor,
        List<String> onto,
        long capBytesPerSecond,
        long selected,
        long upgraded,
        long lost,
        double seconds,
        double streamsPerSecond,
        @Nullable Long secondsLeft,
        String obstacle) {
    private static final int BAR_WIDTH = 30;

    static WaveView of(WaveStatus wave) {
        return of(wave, wave.upgraded() / Math.max(0.001, secondsOf(wave)));
    }

    static WaveView of(WaveStatus wave, double streamsPerSecond) {
        boolean foreseeable = wave.state() == WaveStatus.State.RUNNING && wave.counted() && streamsPerSecond > 0;
        long remaining = wave.selected() - wave.upgraded() - wave.lost();
        return new WaveView(
                wave.id(),
                Output.word(wave.kind()),
                Output.word(wave.state()),
                wave.spec().selection().inWords(),
                wave.spec().factor(),
                wave.spec().onto(),
                wave.spec().capBytesPerSecond(),
                wave.selected(),
                wave.upgraded(),
                wave.lost(),
                secondsOf(wave),
                streamsPerSecond,
                foreseeable ? (long) Math.ceil(remaining / streamsPerSecond) : null,
                wave.obstacle());
    }

    String line() {
        long filled = selected == 0 ? (state.equals("done") ? BAR_WIDTH : 0) : BAR_WIDTH * upgraded / selected;
        int full = Math.clamp(filled, 0, BAR_WIDTH);
        return String.format(
                        Locale.ROOT,
                        "wave %d %s [%s%s] %,d of %,d streams, %,.0f/s",
                        id,
                        state,
                        "#".repeat(full),
                        "-".repeat(BAR_WIDTH - full),
                        upgraded,
                        selected,
                        streamsPerSecond)
                + (secondsLeft == null ? "" : ", " + Output.duration(secondsLeft) + " left")
                + (lost == 0 ? "" : ", " + lost + " lost")
                + (obstacle.isEmpty() ? "" : " (" + obstacle + ")");
    }

    private static double secondsOf(WaveStatus wave) {
        long until = wave.hasEnded() ? wave.endedMillis() : System.currentTimeMillis();
        return Math.max(0, until - wave.startedMillis()) / 1000.0;
    }
}
