package io.streamlift.workload.report;

import io.streamlift.workload.measure.Counts;
import io.streamlift.workload.measure.Failover;
import io.streamlift.workload.measure.Latencies;
import io.streamlift.workload.measure.Operations;
import io.streamlift.workload.measure.Sample;
import io.streamlift.workload.measure.Tally;
import io.streamlift.workload.report.Recording.Span;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The report for programs: the figures, and last the recording that they came from, for merging. */
public final class JsonReport {
    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    /** JSON has no infinity, but parsers read this as one, so that a limit on a failed latency cannot pass. */
    private static final BigDecimal INFINITE = new BigDecimal("1e999");

    private final Recording recording;

    private JsonReport(Recording recording) {
        this.recording = recording;
    }

    public static String of(Recording recording) {
        return JSON.writerWithDefaultPrettyPrinter().writeValueAsString(new JsonReport(recording).root()) + "\n";
    }

    public static Recording read(Path report) throws IOException {
        try {
            JsonNode raw = JSON.readTree(Files.readString(report)).required("recording");
            return JSON.treeToValue(raw, Recording.class);
        } catch (JacksonException e) {
            throw new IllegalArgumentException(report + " is not a workload report: " + e.getOriginalMessage(), e);
        }
    }

    /** A figure as a JSON number, to three decimals. */
    public static BigDecimal number(double value) {
        return Double.isFinite(value) ? BigDecimal.valueOf(Math.round(value * 1000), 3) : INFINITE;
    }

    private ObjectNode root() {
        Verdict verdict = recording.verdict();
        Recording.Setup setup = recording.setup();
        ObjectNode root = JSON.createObjectNode()
                .put("passed", verdict.passed())
                .put("complete", verdict.omissions().isEmpty())
                .put("workload", setup.workload())
                .put("scale", setup.scaling().scale())
                .put("depth", setup.scaling().depth())
                .put("nodes", setup.nodes());
        root.putPOJO("setup", setup);
        ArrayNode checks = root.putArray("checks");
        verdict.findings()
                .forEach(finding -> checks.addObject()
                        .put("check", finding.check().number())
                        .put("promise", finding.check().promise())
                        .put("violations", finding.violations())
                        .putPOJO("examples", finding.examples()));
        WaveLimits.of(recording).ifPresent(judged -> limits(root.putObject("wave_limits"), judged));
        root.putPOJO("not_performed", verdict.omissions());
        root.putPOJO("first_failures", verdict.failures());
        root.putObject("read_back")
                .put("streams", verdict.streamsRead())
                .put("events", verdict.eventsRead())
                .put("subscriptions", verdict.subscriptions())
                .put("lost_streams", verdict.lostStreams());
        operations(root.putObject("unfaulted"), recording.overall(Tally::unfaulted));
        operations(root.putObject("factor_3"), recording.overall(Tally::factor3));
        operations(root.putObject("factor_3_faulted"), recording.overall(Tally::factor3Faulted));
        ObjectNode phases = root.putObject("phases");
        for (Span phase : recording.phases()) {
            String key = phase.name();
            for (int repeat = 2; phases.has(key); repeat++) {
                key = phase.name() + "#" + repeat;
            }
            span(phases.putObject(key), phase);
        }
        ArrayNode waves = root.putArray("waves");
        recording.waves().forEach(wave -> wave(waves.addObject(), wave));
        ArrayNode actions = root.putArray("actions");
        ArrayNode faults = root.putArray("faults");
        recording.happenings().forEach(each -> happening((each.fault() ? faults : actions).addObject(), each));
        root.putPOJO("recording", recording);
        return root;
    }

    private static void limits(ObjectNode out, WaveLimits judged) {
        out.put("hold", judged.hold())
                .putPOJO("disturbances", judged.disturbances())
                .putPOJO("starved", judged.starved());
        ArrayNode limits = out.putArray("limits");
        judged.limits()
                .forEach(limit -> limits.addObject()
                        .put("span", limit.span())
                        .put("streams", limit.streams())
                        .put("figure", limit.figure())
                        .put("value", number(limit.value()))
                        .put("most", number(limit.most()))
                        .put("holds", limit.holds()));
    }

    private static void happening(ObjectNode out, Recording.Happening happening) {
        out.put("at", happening.at())
                .put("until", happening.until())
                .put("what", happening.what())
                .put("fault", happening.fault())
                .putPOJO("targets", happening.targets())
                .put("note", happening.note());
        if (happening.fault()) {
            failover(out.putObject("first_append_ms"), happening.failover());
            failover(out.putObject("first_delivery_ms"), happening.deliveryFailover());
        }
    }

    private static void failover(ObjectNode out, Failover failover) {
        latencies(out.putObject("first_second"), failover.firstSecond());
        latencies(out.putObject("whole_fault"), failover.wholeFault());
    }

    private void wave(ObjectNode out, Recording.Wave wave) {
        out.put("streams", wave.streams())
                .put("factor", wave.factor())
                .put("finished", wave.finished())
                .put("lost_streams", wave.lost())
                .put("streams_per_second", number(wave.streamsPerSecond()));
        shares(out.putObject("share_of_appends_at_factor"), wave, true);
        shares(out.putObject("share_of_appends_at_factor_without_hot"), wave, false);
        span(out, wave.span());
    }

    private static void shares(ObjectNode out, Recording.Wave wave, boolean withHot) {
        out.put("after_a_fifth", share(wave.shareOfAppendsAtFactor(0.2, withHot)));
        ArrayNode tenths = out.putArray("by_tenth");
        for (int tenth = 1; tenth <= 10; tenth++) {
            tenths.add(share(wave.shareOfAppendsAtFactor(tenth / 10.0, withHot)));
        }
    }

    private static @Nullable BigDecimal share(double value) {
        return Double.isNaN(value) ? null : number(value);
    }

    private void span(ObjectNode out, Span span) {
        Tally tally = span.tally();
        out.put("start", number(span.start()))
                .put("seconds", number(span.seconds()))
                .put("timed", span.timed())
                .put("appends", tally.acknowledged())
                .put("conflicts", tally.offered().of(Sample.CONFLICT))
                .put("reads", tally.offered().of(Sample.FIRST_PAGE))
                .put("failed", tally.all().failed())
                .put("server_cpu_seconds", number(span.serverCpuSeconds()))
                .put("appends_per_server_cpu_second", number(span.appendsPerCpuSecond()))
                .put("bytes_copied", span.bytesCopied());
        rates(out.putObject("offered_per_second"), tally.offered(), span.seconds());
        rates(out.putObject("achieved_per_second"), tally.answered(), span.seconds());
        if (span.timed()) {
            operations(out, tally.all());
            worstWindow(out, "append_ms", span, Operations::appends);
            worstWindow(out, "read_ms", span, Operations::pages);
            worstWindow(out, "delivery_ms", span, Operations::deliveries);
            operations(out.putObject("runners_that_kept_up"), tally.keptUp());
            if (tally.bareTrips().count() > 0) {
                latencies(out.putObject("bare_round_trip_ms"), tally.bareTrips());
                out.put("append_p99_in_bare_round_trips", number(tally.appendP99InBareTrips()));
            }
            operations(out.putObject("inside_wave"), tally.insideWave());
            operations(out.putObject("outside_wave"), tally.outsideWave());
            ObjectNode hot = out.putObject("hot");
            tally.hot().forEach((name, each) -> operations(hot.putObject(name), each));
            operations(out.putObject("faulted"), tally.faulted());
            operations(out.putObject("unfaulted"), tally.unfaulted());
            operations(out.putObject("factor_3"), tally.factor3());
            operations(out.putObject("factor_3_faulted"), tally.factor3Faulted());
        }
        latencies(out.putObject("runner_lag_ms"), tally.all().lag());
        out.put("worst_runner_lag_p99_ms", number(span.worstLagP99Millis()));
        out.put("median_stolen_share", number(span.medianStolenShare()));
        out.put("worst_stolen_share", number(span.stolenShare()));
        out.putPOJO("machines", span.machines());
        out.putPOJO("processes", span.processes());
    }

    private void worstWindow(ObjectNode out, String key, Span span, Function<Operations, Latencies> kind) {
        out.withObjectProperty(key).put("worst_10s_p99", number(recording.worstWindowP99(span, kind)));
    }

    private static void rates(ObjectNode out, Counts counts, double seconds) {
        out.put("appends", number(counts.of(Sample.APPEND, Sample.CONFLICT) / seconds))
                .put("reads", number(counts.of(Sample.FIRST_PAGE) / seconds))
                .put("read_pages", number(counts.of(Sample.FIRST_PAGE, Sample.LATER_PAGE) / seconds))
                .put("deliveries", number(counts.of(Sample.DELIVERY) / seconds));
    }

    private static void operations(ObjectNode out, Operations operations) {
        latencies(out.putObject("append_ms"), operations.appends());
        latencies(out.putObject("read_ms"), operations.pages());
        latencies(out.putObject("delivery_ms"), operations.deliveries());
        latencies(out.putObject("runner_lag_ms"), operations.lag());
    }

    private static void latencies(ObjectNode out, Latencies latencies) {
        out.put("count", latencies.count())
                .put("failed", latencies.failed())
                .put("p50", number(latencies.millisAt(0.5)))
                .put("p99", number(latencies.millisAt(0.99)))
                .put("p999", number(latencies.millisAt(0.999)))
                .put("max", number(latencies.millisAt(1)));
    }
}
