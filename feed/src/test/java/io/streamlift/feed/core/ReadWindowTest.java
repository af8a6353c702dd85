package io.streamlift.feed.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

class ReadWindowTest {
    private static final int MOST_STEPS = 1_024;
    private static final long TIMEOUT_MILLIS = 3_000;

    private record Outcome(int mostAtOnce, long slowestMillis) {}

    @Test
    void onANarrowLinkNoPageComesAfterItsTimeout() {
        assertThat(fetch(64 << 10, 1_250).slowestMillis()).isLessThan(TIMEOUT_MILLIS);
    }

    @Test
    void onAFastLinkItHoldsNothingBack() {
        assertThat(fetch(64 << 10, 1_250_000).mostAtOnce()).isEqualTo(MOST_STEPS);
        assertThat(fetch(200, 1_250).mostAtOnce()).isEqualTo(MOST_STEPS);
    }

    /** The link carries the pages one after another. */
    private static Outcome fetch(int pageBytes, int bytesPerMilli) {
        ReadWindow window = new ReadWindow();
        ArrayDeque<ReadWindow.Read> underWay = new ArrayDeque<>();
        int mostAtOnce = 0;
        long slowestMillis = 0;
        long nowMillis = 0;
        for (long page = 1; page <= 5_000; page++) {
            while (underWay.size() < MOST_STEPS && window.hasRoom(false)) {
                underWay.add(window.begin(nowMillis));
            }
            mostAtOnce = Math.max(mostAtOnce, underWay.size());
            nowMillis = page * pageBytes / bytesPerMilli;
            ReadWindow.Read first = underWay.remove();
            slowestMillis = Math.max(slowestMillis, nowMillis - first.begunMillis());
            window.answered(first, pageBytes, nowMillis);
        }
        return new Outcome(mostAtOnce, slowestMillis);
    }
}
