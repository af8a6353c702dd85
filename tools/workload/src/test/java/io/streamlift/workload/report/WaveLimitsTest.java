package io.streamlift.workload.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.workload.check.Violations;
import io.streamlift.workload.format.Scaling;
import io.streamlift.workload.measure.Recorder;
import io.streamlift.workload.measure.Sample;
import io.streamlift.workload.measure.Window;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The phase "wave" lasts from 0 to 20 s, its wave until 10 s unless said, and "after" until 30 s. Every append takes 4 ms unless said. */
class WaveLimitsTest {
    private static final long MILLI = 1_000_000;
    private static final long SECOND = 1_000 * MILLI;
    private static final int HOT = 7;

    @Test
    void anEvenRunIsWithinEveryLimit() {
        WaveLimits judged = judge(10, 0, _ -> {});

        assertThat(judged.hold()).isTrue();
        assertThat(judged.limits()).hasSize(1 + 2 * 2 * 6);
        assertThat(judged.disturbances()).isEmpty();
    }

    @Test
    void aHotStreamIsJudgedAloneAgainstItsOwnBaseline() {
        assertThat(misses(judge(10, 0, recorder -> add(recorder, Sample.APPEND, HOT, 5, 15, 7))))
                .containsExactly("wave 1/hot/append_p99_ms");
    }

    @Test
    void whatFollowsTheWaveCountsForItsPhase() {
        assertThat(misses(judge(10, 0, recorder -> add(recorder, Sample.APPEND, 1, 15, 1, 2_100))))
                .containsExactly("wave/all streams/append_max_ms");
    }

    @Test
    void readersHaveLimitsToo() {
        WaveLimits judged = judge(10, 0, recorder -> {
            add(recorder, Sample.DELIVERY, 1, 15, 1, 60);
            recorder.failed(Sample.LATER_PAGE, 1, 15 * SECOND, 16 * SECOND);
        });

        assertThat(misses(judged))
                .containsExactly(
                        "wave/all streams/delivery_p99_ms", "wave/all streams/read_p99_ms", "wave/all streams/failed");
    }

    @Test
    void aSlowBaselineMakesNoRoomBeyondTwentyMilliseconds() {
        WaveLimits judged = judge(10, 0, recorder -> {
            add(recorder, Sample.APPEND, 1, 15, 1_000, 25);
            add(recorder, Sample.APPEND, 1, 25, 1_000, 25);
        });

        assertThat(misses(judged)).containsExactly("wave/all streams/append_p99_ms");
    }

    @Test
    void aWaveThatOutlastsItsPhaseHasNoBaseline() {
        assertThat(misses(judge(21, 0, _ -> {}))).containsExactly("wave 1/all streams/seconds_into_after");
    }

    @Test
    void theMedianMachinesStolenTimeVoidsARunAndOneStarvedMachineIsOnlyNamed() {
        assertThat(judge(10, 0.06, _ -> {}).disturbances()).contains("in wave, the median machine's host stole 6.0%");

        WaveLimits judged = judge(10, 0.04, _ -> {});
        assertThat(judged.disturbances()).isEmpty();
        assertThat(judged.starved()).hasSize(3).contains("in wave, the host of starved stole 30.0%");
    }

    private static List<String> misses(WaveLimits judged) {
        return judged.limits().stream()
                .filter(limit -> !limit.holds())
                .map(limit -> limit.span() + "/" + limit.streams() + "/" + limit.figure())
                .toList();
    }

    private static void add(Recorder recorder, Sample sample, int stream, int second, int count, long millis) {
        for (int i = 0; i < count; i++) {
            recorder.answered(sample, stream, second * SECOND, second * SECOND + millis * MILLI);
        }
    }

    private static WaveLimits judge(int waveSeconds, double stolenShare, Consumer<Recorder> more) {
        Recorder recorder = Recorder.start();
        List<MachineUse> machines = List.of(
                new MachineUse("starved", 0, 0, 0.3, 0, 0, 0),
                new MachineUse("spared", 0, 0, 0, 0, 0, 0),
                new MachineUse("median", 0, 0, stolenShare, 0, 0, 0));
        Recording.Span wave = span("wave 1", 0, waveSeconds, recorder, machines);
        List<Recording.Span> phases =
                List.of(span("wave", 0, 20, recorder, machines), span("after", 20, 30, recorder, machines));
        try (recorder) {
            for (int second = 0; second < 30; second++) {
                add(recorder, Sample.APPEND, 1, second, 1_000, 4);
                add(recorder, Sample.APPEND, HOT, second, 100, 4);
            }
            more.accept(recorder);
        }
        return WaveLimits.of(new Recording(
                        new Recording.Setup(
                                "w",
                                1,
                                Scaling.DEFAULT,
                                3,
                                10,
                                true,
                                0,
                                false,
                                "now",
                                1,
                                List.of(0),
                                new Recording.Preload(0, 0, 0)),
                        phases,
                        List.of(new Recording.Wave(wave, 3, 10, 0, true, List.of(), List.of())),
                        recorder.timeline(),
                        List.of(),
                        new Recording.Tails(0, 0),
                        new Verdict(new Violations().findings(), List.of(), List.of(), 0, 0, 0, 0)))
                .orElseThrow();
    }

    private static Recording.Span span(String name, int start, int end, Recorder recorder, List<MachineUse> machines) {
        Window window = new Window(start * SECOND, _ -> true, Map.of(HOT, "hot"));
        window.endAt(end * SECOND);
        recorder.watch(window);
        return new Recording.Span(name, true, start, end, window.tally(), List.of(), machines, List.of(0.1));
    }
}
