package io.streamlift.workload.report;

import io.streamlift.workload.measure.Latencies;
import io.streamlift.workload.measure.Operations;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** The report for people: one page that needs no script and no other file. */
public final class HtmlReport {
    private static final String STYLE = """
            :root { color-scheme: light dark; font: 15px/1.5 system-ui, sans-serif }
            body { max-width: 1040px; margin: 2em auto; padding: 0 1em }
            h2 { font-size: 1.1em; margin: 1.8em 0 .3em } small { font-weight: 500; margin-left: .8em }
            .passed { color: #009e73 } .failed { color: #d55e00 } summary { cursor: pointer }
            table { border-collapse: collapse; margin: .8em 0; font-variant-numeric: tabular-nums }
            td, th { padding: .2em .7em; text-align: right; border-bottom: 1px solid #8884 }
            td:first-child, th:first-child { text-align: left } pre { white-space: pre-wrap; font: inherit }
            text { font-size: 12px; fill: currentColor; opacity: .7 } polyline { fill: none; stroke-width: 1.5 }
            .grid { stroke: #8883 } .phase { stroke: #8889; stroke-dasharray: 3 3 }
            .wave { fill: #009e7322 } .fault { fill: #d55e0026 }
            """;

    private final Recording recording;
    private final StringBuilder page = new StringBuilder();

    private HtmlReport(Recording recording) {
        this.recording = recording;
    }

    public static String of(Recording recording) {
        HtmlReport report = new HtmlReport(recording);
        report.heading();
        report.plots();
        report.details();
        return report.page.toString();
    }

    static String escape(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    }

    private void heading() {
        Recording.Setup setup = recording.setup();
        String name = escape(setup.workload());
        String outcome = recording.verdict().passed() ? "passed" : "failed";
        page.append("<!doctype html><html lang='en'><meta charset='utf-8'>")
                .append("<meta name='viewport' content='width=device-width'>")
                .append(Words.format("<title>%s</title><style>%s</style>%n", name, STYLE))
                .append(Words.format("<h1>%s <span class='%s'>%s</span></h1>", name, outcome, outcome))
                .append(Words.format(
                        "<p>Scale %s, depth %s: %,d streams on %d nodes, with %,d events preloaded. Waves %s. Begun %s.</p>",
                        setup.scaling().scale(),
                        setup.scaling().depth(),
                        setup.streams(),
                        setup.nodes(),
                        setup.preload().events(),
                        setup.paced() ? "paced" : "not paced",
                        escape(setup.startedAt())));
        List<String> sentences = new ArrayList<>(Summary.waves(recording));
        sentences.addAll(Summary.failovers(recording));
        sentences.addAll(Summary.limits(recording));
        sentences.addAll(Summary.verdict(recording.verdict()));
        page.append("<pre>").append(escape(String.join("\n", sentences))).append("</pre>");
        table(Summary.spans(recording));
        page.append("<p>Each point below is one second. Waves are shaded green, and faults red.</p>");
    }

    private void plots() {
        latency("Append latency", Operations::appends);
        Plot progress = new Plot(recording, false);
        for (Recording.Wave wave : recording.waves()) {
            progress.line(
                    escape(wave.span().name()),
                    wave.progress().stream()
                            .map(step -> new Plot.Point(step.at(), step.upgraded()))
                            .toList());
        }
        page.append(progress.html("Streams upgraded"));
        latency("Delivery latency", Operations::deliveries);
        latency("Read latency, a page", Operations::pages);
        page.append(new Plot(recording, false)
                .line("offered", points(Operations::appends, each -> each.count()))
                .line("failed", points(Operations::appends, each -> each.failed()))
                .html("Appends a second"));
        latency("How late the runner was", Operations::lag);
    }

    private void latency(String title, Function<Operations, Latencies> kind) {
        page.append(new Plot(recording, true)
                .line("p99", points(kind, each -> each.millisAt(0.99)))
                .line("p50", points(kind, each -> each.millisAt(0.5)))
                .line("max", points(kind, each -> each.millisAt(1)))
                .html(title));
    }

    private List<Plot.Point> points(Function<Operations, Latencies> kind, ToDoubleFunction<Latencies> figure) {
        List<Plot.Point> points = new ArrayList<>();
        for (int second = 0; second < recording.timeline().size(); second++) {
            Latencies latencies = kind.apply(recording.timeline().get(second));
            if (latencies.count() > 0) {
                points.add(new Plot.Point(second + 0.5, figure.applyAsDouble(latencies)));
            }
        }
        return points;
    }

    private void details() {
        if (!recording.happenings().isEmpty()) {
            List<List<String>> rows = new ArrayList<>();
            rows.add(List.of("what", "from", "until", "on", "note"));
            recording
                    .happenings()
                    .forEach(each -> rows.add(List.of(
                            each.what(),
                            Words.seconds(each.at()),
                            Words.seconds(each.until()),
                            String.join(", ", each.targets()),
                            each.note())));
            page.append("<h2>Actions and faults</h2>");
            table(rows);
        }
        page.append("<h2>By stream and by process</h2>");
        for (Recording.Span span : Summary.timedSpans(recording)) {
            page.append("<details><summary>").append(escape(span.name())).append("</summary>");
            table(Summary.groups(span));
            table(Summary.machines(span));
            table(Summary.processes(span));
            table(Summary.waits(span));
            page.append("</details>\n");
        }
    }

    private void table(List<List<String>> rows) {
        page.append("<table>");
        for (int i = 0; i < rows.size(); i++) {
            String cell = i == 0 ? "<th>" : "<td>";
            page.append("<tr>");
            rows.get(i).forEach(text -> page.append(cell).append(escape(text)));
        }
        page.append("</table>\n");
    }
}
