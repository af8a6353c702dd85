package io.streamlift.workload.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.streamlift.workload.check.Violations;
import io.streamlift.workload.format.Scaling;
import io.streamlift.workload.measure.Exposure;
import io.streamlift.workload.measure.Latencies;
import io.streamlift.workload.measure.Recorder;
import io.streamlift.workload.measure.Sample;
import io.streamlift.workload.measure.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** From samples to figures, through the recorder, the files and the merge. */
class ReportTest {
    private static final long MILLI = 1_000_000;
    private static final long SECOND = 1000 * MILLI;

    @TempDir
    Path dir;

    @Test
    void failuresAreInfinitelySlow() {
        JsonNode appends = figures(record(0, 1, recorder -> {
                    steady(recorder, 0, 995, MILLI);
                    for (int i = 0; i < 5; i++) {
                        recorder.failed(Sample.APPEND, 0, SECOND, 31 * SECOND);
                    }
                }))
                .at("/phases/main");
        assertThat(appends.at("/appends").asLong()).isEqualTo(995);
        assertThat(appends.at("/failed").asLong()).isEqualTo(5);
        assertThat(appends.at("/append_ms/p99").asDouble()).isCloseTo(1, withinPercentage(1));
        assertThat(appends.at("/append_ms/p999").numberValue().doubleValue()).isInfinite();
    }

    @Test
    void theWorstWindowShowsAStallThatTheWholePhaseHides() {
        JsonNode appends = figures(record(0, 1, recorder -> {
                    steady(recorder, 0, 4000, MILLI);
                    for (int i = 0; i < 20; i++) {
                        recorder.answered(Sample.APPEND, 0, 15 * SECOND, 15 * SECOND + 500 * MILLI);
                    }
                }))
                .at("/phases/main/append_ms");
        assertThat(appends.at("/p99").asDouble()).isCloseTo(1, withinPercentage(1));
        assertThat(appends.at("/worst_10s_p99").asDouble()).isCloseTo(500, withinPercentage(1));
    }

    @Test
    void aBacklogShowsAsLessAchievedThanOffered() {
        JsonNode phase = figures(record(0, 1, recorder -> steady(recorder, 0, 4000, 20 * SECOND)))
                .at("/phases/main");
        assertThat(phase.at("/offered_per_second/appends").asDouble()).isEqualTo(100);
        assertThat(phase.at("/achieved_per_second/appends").asDouble()).isEqualTo(50);
    }

    @Test
    void streamsAreToldApartByWaveHeatAndFault() {
        JsonNode phase = figures(record(0, 1, recorder -> {
                    Exposure fault = new Exposure(10 * SECOND);
                    recorder.watch(fault);
                    steady(recorder, 1, 400, MILLI);
                    steady(recorder, 7, 40, MILLI);
                    fault.endAt(20 * SECOND);
                    fault.include(BitSet.valueOf(new long[] {1 << 1}));
                }))
                .at("/phases/main");
        assertThat(phase.at("/inside_wave/append_ms/count").asLong()).isEqualTo(400);
        assertThat(phase.at("/outside_wave/append_ms/count").asLong()).isEqualTo(40);
        assertThat(phase.at("/hot/seven/append_ms/count").asLong()).isEqualTo(40);
        assertThat(phase.at("/faulted/append_ms/count").asLong()).isEqualTo(100);
        assertThat(phase.at("/unfaulted/append_ms/count").asLong()).isEqualTo(340);
    }

    @Test
    void aFailoverLastsFromAStreamsFirstAppendUntilAnyIsAcknowledged() {
        Exposure fault = new Exposure(10 * SECOND);
        record(0, 1, recorder -> {
            recorder.watch(fault);
            fault.tookHoldAt(10_020 * MILLI);
            // The victim itself answered the first. The third overtook the second.
            recorder.answered(Sample.APPEND, 1, 10_001 * MILLI, 10_002 * MILLI);
            recorder.answered(Sample.APPEND, 1, 10_100 * MILLI, 12_000 * MILLI);
            recorder.answered(Sample.APPEND, 1, 10_800 * MILLI, 10_900 * MILLI);
            recorder.failed(Sample.APPEND, 2, 10_500 * MILLI, 40_500 * MILLI);
            recorder.answered(Sample.APPEND, 3, 15_000 * MILLI, 15_005 * MILLI);
            recorder.answered(Sample.APPEND, 4, 10_100 * MILLI, 10_101 * MILLI);
            fault.endAt(20 * SECOND);
            fault.setLed(BitSet.valueOf(new long[] {0b01110}));
            fault.include(BitSet.valueOf(new long[] {0b11110}));
        });

        Latencies firstSecond = fault.failover().firstSecond();
        assertThat(firstSecond.count()).isEqualTo(2);
        assertThat(firstSecond.millisAt(0.5)).isCloseTo(800, withinPercentage(1));
        assertThat(firstSecond.millisAt(1)).isInfinite();
        assertThat(fault.failover().wholeFault().count()).isEqualTo(3);
    }

    @Test
    void aFirstDeliveryLastsUntilTheFirstEventHasReachedEveryTail() {
        Exposure fault = new Exposure(10 * SECOND);
        record(0, 1, recorder -> {
            recorder.watch(fault);
            fault.tookHoldAt(10 * SECOND);
            recorder.answered(Sample.DELIVERY, 1, 10_200 * MILLI, 15_000 * MILLI);
            recorder.answered(Sample.DELIVERY, 1, 10_100 * MILLI, 10_900 * MILLI);
            recorder.answered(Sample.DELIVERY, 1, 10_100 * MILLI, 10_300 * MILLI);
            fault.setLed(BitSet.valueOf(new long[] {0b10}));
            fault.include(BitSet.valueOf(new long[] {0b10}));
        });
        assertThat(fault.deliveryFailover().firstSecond().millisAt(1)).isCloseTo(800, withinPercentage(1));
    }

    @Test
    void aStreamCountsAsAtFactorThreeOnlyOnceThatIsKnown() {
        JsonNode report = figures(record(0, 1, recorder -> {
            recorder.factors().set(0, 0, 10, 1);
            recorder.factors().set(30 * SECOND, 0, 2, 3);
            steady(recorder, 1, 40, MILLI);
            steady(recorder, 2, 40, MILLI);
        }));
        assertThat(report.at("/factor_3/append_ms/count").asLong()).isEqualTo(10);
    }

    @Test
    void aFactorThreeStreamIsWatchedAfterItsNodeReturnsButNotWhileTwoAreFaulted() {
        JsonNode report = figures(record(0, 1, recorder -> {
            Exposure fault = new Exposure(10 * SECOND);
            recorder.watch(fault);
            fault.endAt(20 * SECOND);
            fault.setHitTwice(BitSet.valueOf(new long[] {0b0100}));
            fault.addFaultTolerant(BitSet.valueOf(new long[] {0b0110}), 11 * SECOND);
            fault.include(BitSet.valueOf(new long[] {0b1110}));
            steady(recorder, 1, 40, MILLI);
            steady(recorder, 2, 400, MILLI);
            steady(recorder, 3, 4000, MILLI);
        }));
        assertThat(report.at("/factor_3_faulted/append_ms/count").asLong()).isEqualTo(30 + 200);
    }

    @Test
    void mergingAddsHistograms() throws IOException {
        Recording fast = reread(record(0, 2, recorder -> steady(recorder, 0, 900, MILLI)));
        Recording slow = reread(record(1, 2, recorder -> steady(recorder, 0, 100, 80 * MILLI)));
        Recording merged = Merger.merge(List.of(slow, fast));
        JsonNode report = figures(merged);

        assertThat(report.at("/passed").asBoolean()).isTrue();
        assertThat(report.at("/phases/main/appends").asLong()).isEqualTo(1000);
        assertThat(report.at("/phases/main/append_ms/p50").asDouble()).isCloseTo(1, withinPercentage(1));
        assertThat(report.at("/phases/main/append_ms/p99").asDouble()).isCloseTo(80, withinPercentage(1));
        assertThat(HtmlReport.of(merged))
                .contains("a &lt;test&gt;", "<polyline")
                .doesNotContain("NaN", "http");
    }

    @Test
    void aMergeNeedsEveryShareOnce() {
        assertThat(Merger.merge(List.of(record(0, 2, _ -> {}))).verdict().passed())
                .isFalse();
        assertThatThrownBy(() -> Merger.merge(List.of(record(0, 2, _ -> {}), record(0, 2, _ -> {}))))
                .hasMessageContaining("twice");
    }

    private Recording reread(Recording recording) throws IOException {
        return JsonReport.read(Files.writeString(dir.resolve("report.json"), JsonReport.of(recording)));
    }

    private static JsonNode figures(Recording recording) {
        return new JsonMapper().readTree(JsonReport.of(recording));
    }

    /** Appends spread evenly over the 40 seconds of the phase. */
    private static void steady(Recorder recorder, int stream, int count, long latency) {
        for (int i = 0; i < count; i++) {
            long at = 40 * SECOND * i / count;
            recorder.answered(Sample.APPEND, stream, at, at + latency);
        }
    }

    private static Recording record(int share, int runners, Consumer<Recorder> traffic) {
        Window window = new Window(0, stream -> stream < 5, Map.of(7, "seven"));
        window.endAt(40 * SECOND);
        Recorder recorder = Recorder.start();
        try (recorder) {
            recorder.watch(window);
            traffic.accept(recorder);
        }
        Recording.Preload preload = new Recording.Preload(0, 0, 0);
        return new Recording(
                new Recording.Setup(
                        "a <test>", 1, Scaling.DEFAULT, 3, 10, true, 0, false, "now", runners, List.of(share), preload),
                List.of(new Recording.Span("main", true, 0, 40, window.tally(), List.of(), List.of(), List.of())),
                List.of(),
                recorder.timeline(),
                List.of(),
                new Recording.Tails(0, 0),
                new Verdict(new Violations().findings(), List.of(), List.of(), 0, 0, 0, 0));
    }
}
