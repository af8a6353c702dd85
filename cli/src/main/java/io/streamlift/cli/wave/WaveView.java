package io.streamlift.cli.wave;

import io.streamlift.cli.session.Output;
import io.streamlift.protocol.registry.RegistryReply.WaveAppends;
import io.streamlift.protocol.registry.WaveStatus;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A wave as it is shown.
 *
 * @param counted false while {@code selected} and {@code upgraded} are only of the streams that have been counted so far
 * @param moved how many of the {@code upgraded} it moved itself; null, like the rate, if it began under the first release
 * @param streamsPerSecond its present rate where that has been measured, and otherwise the average rate of those moves
 * @param secondsLeft at its present rate; null if that has not been measured
 * @param shareOfAppends of the last seconds' appends to its streams, those whose streams have reached the goal; null if there are too few to tell
 */
record WaveView(
        long id,
        String kind,
        String state,
        String selection,
        int factor,
        List<String> onto,
        long capBytesPerSecond,
        long selected,
        boolean counted,
        long upgraded,
        @Nullable Long moved,
        long lost,
        double seconds,
        @Nullable Double streamsPerSecond,
        @Nullable Long secondsLeft,
        @Nullable Double shareOfAppends,
        String obstacle) {
    private static final int BAR_WIDTH = 30;

    static WaveView of(WaveStatus wave, @Nullable Long moved, WaveAppends appends) {
        return of(wave, moved, appends, moved == null ? 0 : moved / Math.max(0.001, secondsOf(wave)), false);
    }

    static WaveView of(WaveStatus wave, @Nullable Long moved, WaveAppends appends, double presentRate) {
        return of(wave, moved, appends, presentRate, true);
    }

    private static WaveView of(
            WaveStatus wave, @Nullable Long moved, WaveAppends appends, double streamsPerSecond, boolean isPresent) {
        boolean foreseeable = isPresent
                && wave.state() == WaveStatus.State.RUNNING
                && wave.counted()
                && streamsPerSecond > 0
                && !wave.obstacle().contains(WaveStatus.TAKEN_OVER);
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
                wave.counted(),
                wave.upgraded(),
                moved,
                wave.lost(),
                secondsOf(wave),
                moved == null ? null : streamsPerSecond,
                foreseeable ? (long) Math.ceil(remaining / streamsPerSecond) : null,
                appends.shareAtGoal(),
                wave.obstacle());
    }

    String line() {
        long filled = selected == 0 ? (state.equals("done") ? BAR_WIDTH : 0) : BAR_WIDTH * upgraded / selected;
        int full = Math.clamp(filled, 0, BAR_WIDTH);
        return String.format(
                        Locale.ROOT,
                        "wave %d %s [%s%s] %,d of %,d streams",
                        id,
                        state,
                        "#".repeat(full),
                        "-".repeat(BAR_WIDTH - full),
                        upgraded,
                        selected)
                + (counted ? "" : " counted so far")
                + (shareOfAppends == null ? "" : ", which take " + (int) (100 * shareOfAppends) + "% of the appends")
                + (streamsPerSecond == null ? "" : String.format(Locale.ROOT, ", %,.0f/s", streamsPerSecond))
                + (secondsLeft == null ? "" : ", " + Output.duration(secondsLeft) + " left")
                + (lost == 0 ? "" : ", " + lost + " lost")
                + (obstacle.isEmpty() ? "" : " (" + obstacle + ")");
    }

    private static double secondsOf(WaveStatus wave) {
        long until = wave.hasEnded() ? wave.endedMillis() : System.currentTimeMillis();
        return Math.max(0, until - wave.startedMillis()) / 1000.0;
    }
}
