package io.streamlift.workload.report;

import io.streamlift.workload.check.Violations;
import io.streamlift.workload.measure.Latencies;
import io.streamlift.workload.measure.Operations;
import io.streamlift.workload.measure.Sample;
import io.streamlift.workload.measure.Tally;
import io.streamlift.workload.report.Recording.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The tables that the terminal and the page share. The first row of each holds its headings. */
public final class Summary {
    private Summary() {}

    /** The whole summary, for a terminal. */
    public static String text(Recording recording) {
        return Stream.of(
                        List.of(align(spans(recording))),
                        List.of(align(worstWaits(recording))),
                        besideTheNetwork(recording),
                        waves(recording),
                        failovers(recording),
                        slowest(recording),
                        limits(recording),
                        verdict(recording.verdict()))
                .filter(lines -> !lines.isEmpty())
                .map(lines -> String.join("\n", lines))
                .collect(Collectors.joining("\n\n"));
    }

    /** The outcome of the checks in sentences, with the verdict last. */
    public static List<String> verdict(Verdict verdict) {
        List<String> lines = new ArrayList<>();
        lines.add("Read back " + Words.count(verdict.eventsRead()) + " events of " + Words.count(verdict.streamsRead())
                + " streams, and checked " + Words.count(verdict.subscriptions()) + " subscriptions."
                + (verdict.lostStreams() == 0
                        ? ""
                        : " Excused " + Words.count(verdict.lostStreams())
                                + " streams whose only copy was destroyed."));
        for (Violations.Finding finding : verdict.findings()) {
            if (finding.violations() > 0) {
                lines.add("Check " + finding.check().number() + " ("
                        + finding.check().promise() + ") failed " + Words.count(finding.violations()) + " times:");
                finding.examples().stream().limit(5).forEach(example -> lines.add("  " + example));
            }
        }
        verdict.failures().stream().limit(3).forEach(failure -> lines.add("Failed " + failure));
        verdict.omissions().forEach(omission -> lines.add("Not performed: " + omission));
        lines.add(verdict.passed() ? "PASSED: every check holds." : verdict.checksHold() ? "INCOMPLETE" : "FAILED");
        return lines;
    }

    private static String earlyShare(Recording.Wave wave) {
        double all = wave.shareOfAppendsAtFactor(0.2, true);
        double others = wave.shareOfAppendsAtFactor(0.2, false);
        return Double.isNaN(others)
                ? ""
                : " After a fifth of that time, " + (int) (100 * all) + "% of their appends were at that factor, and "
                        + (int) (100 * others) + "% without the hot streams.";
    }

    static List<String> waves(Recording recording) {
        return recording.waves().stream()
                .map(wave -> wave.span().name() + ": " + Words.count(wave.streams()) + " streams to factor "
                        + wave.factor() + (wave.finished() ? " in " : ", UNFINISHED after ")
                        + Words.seconds(wave.span().seconds()) + ", " + Words.count(wave.streamsPerSecond())
                        + " a second, " + Words.bytes(wave.span().bytesCopied()) + " copied." + earlyShare(wave))
                .toList();
    }

    /** What lets runs on different days and machines be compared. A run on the runner's own cluster has none of it. */
    private static List<String> besideTheNetwork(Recording recording) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("", "bare round trip p99", "append p99 in those", "runners that kept up", "their append p99"));
        for (Span span : timedSpans(recording)) {
            Tally tally = span.tally();
            if (tally.bareTrips().count() > 0) {
                long keptUp = span.lagP99Millis().stream()
                        .filter(lag -> lag <= Tally.MOST_LAG_P99_MILLIS)
                        .count();
                rows.add(List.of(
                        span.name(),
                        at(tally.bareTrips(), 0.99),
                        Words.format("%.1f", tally.appendP99InBareTrips()),
                        keptUp + " of " + span.lagP99Millis().size(),
                        at(tally.keptUp().appends(), 0.99)));
            }
        }
        return rows.size() == 1 ? List.of() : List.of(align(rows));
    }

    static List<String> limits(Recording recording) {
        return WaveLimits.of(recording).map(WaveLimits::sentences).orElse(List.of());
    }

    static List<String> failovers(Recording recording) {
        return recording.happenings().stream()
                .filter(fault -> fault.failover().firstSecond().count() > 0)
                .map(fault -> {
                    Latencies waits = fault.failover().firstSecond();
                    Latencies deliveries = fault.deliveryFailover().firstSecond();
                    return fault.what() + " of " + String.join(" and ", fault.targets()) + " at "
                            + Words.seconds(fault.at()) + ": the " + Words.count(waits.count())
                            + " streams led there and written in the next second took an append after p50 "
                            + at(waits, 0.5) + ", p99 " + at(waits, 0.99) + "."
                            + (deliveries.count() == 0
                                    ? ""
                                    : " Their tails had the first event after p99 " + at(deliveries, 0.99) + ".");
                })
                .toList();
    }

    private static List<String> slowest(Recording recording) {
        Map<String, Operations> groups = new LinkedHashMap<>();
        if (recording.happenings().stream().anyMatch(Recording.Happening::fault)) {
            groups.put("Streams with no faulted node", recording.overall(Tally::unfaulted));
            groups.put(
                    "Factor-3 streams with one faulted node, until a minute after its return",
                    recording.overall(Tally::factor3Faulted));
        }
        groups.put("Streams known to be at factor 3", recording.overall(Tally::factor3));
        groups.values().removeIf(group -> group.appends().count() == 0);
        List<String> lines = new ArrayList<>();
        groups.forEach((name, group) ->
                lines.add(name + ": slowest append " + at(group.appends().served(), 1)
                        + ", read " + at(group.pages().served(), 1) + ", delivery "
                        + at(group.deliveries().served(), 1) + "; "
                        + Words.count(group.failed()) + " failed."));
        return lines;
    }

    static List<Span> timedSpans(Recording recording) {
        List<Span> spans = new ArrayList<>(recording.phases());
        recording.waves().forEach(wave -> spans.add(wave.span()));
        spans.removeIf(span -> !span.timed());
        return spans;
    }

    static List<List<String>> spans(Recording recording) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of(
                "",
                "appends/s",
                "failed",
                "p50",
                "p99",
                "p99.9",
                "max",
                "read p99",
                "delivery p99",
                "cores",
                "lag p99",
                "stolen"));
        for (Span span : timedSpans(recording)) {
            Operations all = span.tally().all();
            rows.add(List.of(
                    span.name(),
                    Words.count(span.tally().answered().of(Sample.APPEND, Sample.CONFLICT) / span.seconds()),
                    Words.count(all.failed()),
                    at(all.appends(), 0.5),
                    at(all.appends(), 0.99),
                    at(all.appends(), 0.999),
                    at(all.appends(), 1),
                    at(all.pages(), 0.99),
                    at(all.deliveries(), 0.99),
                    Words.format("%.1f", span.serverCpuSeconds() / span.seconds()),
                    Words.millis(span.worstLagP99Millis()),
                    Words.percent(span.medianStolenShare())));
        }
        return rows;
    }

    static List<List<String>> groups(Span span) {
        Map<String, Operations> groups = new LinkedHashMap<>();
        groups.put("inside the wave", span.tally().insideWave());
        groups.put("outside the wave", span.tally().outsideWave());
        groups.put("with a faulted node", span.tally().faulted());
        groups.put("with no faulted node", span.tally().unfaulted());
        groups.put("known to be at factor 3", span.tally().factor3());
        groups.put("at factor 3, with one faulted node", span.tally().factor3Faulted());
        groups.putAll(span.tally().hot());
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of(
                "streams", "appends", "failed", "p50", "p99", "p99.9", "max", "read p99", "delivery p99", "lag p99"));
        groups.forEach((name, group) -> rows.add(List.of(
                name,
                Words.count(group.appends().count()),
                Words.count(group.failed()),
                at(group.appends(), 0.5),
                at(group.appends(), 0.99),
                at(group.appends(), 0.999),
                at(group.appends(), 1),
                at(group.pages(), 0.99),
                at(group.deliveries(), 0.99),
                at(group.lag(), 0.99))));
        return rows;
    }

    static List<List<String>> machines(Span span) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("machine", "user", "kernel", "stolen", "flushes/s", "written/s", "packets/s"));
        span.machines()
                .forEach(machine -> rows.add(List.of(
                        machine.name(),
                        Words.percent(machine.userShare()),
                        Words.percent(machine.kernelShare()),
                        Words.percent(machine.stolenShare()),
                        Words.count(machine.flushesPerSecond()),
                        Words.bytes((long) machine.writtenBytesPerSecond()),
                        Words.count(machine.packetsPerSecond()))));
        return rows;
    }

    static List<List<String>> processes(Span span) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("process", "cores", "memory", "disk", "copied"));
        span.processes()
                .forEach(process -> rows.add(List.of(
                        process.name(),
                        Words.format("%.2f", process.cpuSeconds() / span.seconds()),
                        Words.bytes(process.residentBytes()),
                        Words.bytes(process.diskBytes()),
                        Words.bytes(process.bytesCopied()))));
        return rows;
    }

    static List<List<String>> waits(Span span) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(Stream.concat(Stream.of("p50, p99, p99.9 in ms"), Wait.NAMES.stream())
                .toList());
        for (ProcessUse process : span.processes()) {
            if (!process.waits().isEmpty()) {
                Stream<String> cells = Wait.NAMES.stream()
                        .map(process.waits()::get)
                        .map(wait -> wait == null
                                ? "-"
                                : Words.format("%.1f, %.1f, %.1f", wait.p50(), wait.p99(), wait.p999()));
                rows.add(Stream.concat(Stream.of(process.name()), cells).toList());
            }
        }
        return rows;
    }

    /** For each of the nodes' own histograms, the highest p99 and p99.9 of any node. */
    private static List<List<String>> worstWaits(Recording recording) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(Stream.concat(
                        Stream.of("worst node, p99/p99.9"),
                        Wait.NAMES.stream().map(name -> name.replace("append_", "")))
                .toList());
        for (Span span : timedSpans(recording)) {
            Stream<String> cells = Wait.NAMES.stream()
                    .map(name ->
                            Words.format("%.1f/%.1f", worst(span, name, Wait::p99), worst(span, name, Wait::p999)));
            rows.add(Stream.concat(Stream.of(span.name()), cells).toList());
        }
        return rows;
    }

    private static double worst(Span span, String name, ToDoubleFunction<Wait> figure) {
        return span.processes().stream()
                .flatMap(process -> Stream.ofNullable(process.waits().get(name)))
                .mapToDouble(figure)
                .max()
                .orElse(0);
    }

    private static String at(Latencies latencies, double quantile) {
        return latencies.count() == 0 ? "-" : Words.millis(latencies.millisAt(quantile));
    }

    private static String align(List<List<String>> rows) {
        int[] widths = new int[rows.getFirst().size()];
        rows.forEach(row ->
                Arrays.setAll(widths, i -> Math.max(widths[i], row.get(i).length())));
        return rows.stream()
                .map(row -> IntStream.range(0, widths.length)
                        .mapToObj(i -> {
                            String padding = " ".repeat(widths[i] - row.get(i).length());
                            return i == 0 ? row.get(i) + padding : padding + row.get(i);
                        })
                        .collect(Collectors.joining("  ")))
                .collect(Collectors.joining("\n"));
    }
}
