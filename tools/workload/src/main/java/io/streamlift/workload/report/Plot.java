package io.streamlift.workload.report;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Lines over the time of a run, as SVG, with its phases, waves and faults marked behind them. */
final class Plot {
    private static final int WIDTH = 1000;
    private static final int HEIGHT = 260;
    private static final int LEFT = 76;
    private static final int RIGHT = WIDTH - 10;
    private static final int TOP = 22;
    private static final int BOTTOM = HEIGHT - 24;
    private static final List<String> COLOURS = List.of("#0072b2", "#e69f00", "#999999", "#009e73", "#cc79a7");

    private final Recording recording;
    private final boolean logarithmic;
    private final List<Line> lines = new ArrayList<>();
    private final StringBuilder svg = new StringBuilder();
    private final double seconds;
    private double low;
    private double high;

    /** An infinite value is drawn along the top. */
    record Point(double at, double value) {}

    private record Line(String label, List<Point> points) {}

    Plot(Recording recording, boolean logarithmic) {
        this.recording = recording;
        this.logarithmic = logarithmic;
        this.seconds = Summary.timedSpans(recording).stream()
                .mapToDouble(Recording.Span::end)
                .reduce(recording.phases().getLast().end(), Math::max);
    }

    Plot line(String label, List<Point> points) {
        lines.add(new Line(
                label, points.stream().filter(point -> point.at <= seconds).toList()));
        return this;
    }

    /** Nothing, if there are no points. */
    String html(String title) {
        var values = lines.stream()
                .flatMap(line -> line.points.stream())
                .mapToDouble(Point::value)
                .filter(value -> Double.isFinite(value) && value > 0)
                .summaryStatistics();
        if (values.getCount() == 0) {
            return "";
        }
        double step = logarithmic ? 1 : roundStep(values.getMax() / 5);
        low = logarithmic ? Math.floor(Math.log10(values.getMin())) : 0;
        high = step * (Math.floor((logarithmic ? Math.log10(values.getMax()) : values.getMax()) / step) + 1);
        backdrop();
        axes(step);
        StringBuilder legend = new StringBuilder();
        for (int i = lines.size() - 1; i >= 0; i--) {
            String colour = COLOURS.get(i % COLOURS.size());
            String points = lines.get(i).points.stream()
                    .map(point -> Words.format(
                            "%.1f,%.1f", x(point.at), y(logarithmic ? Math.log10(point.value) : point.value)))
                    .collect(Collectors.joining(" "));
            svg.append(Words.format("<polyline stroke='%s' points='%s'/>", colour, points));
            legend.insert(0, Words.format(" <small style='color:%s'>&#9632; %s</small>", colour, lines.get(i).label));
        }
        return Words.format(
                "<h2>%s%s</h2><svg viewBox='0 0 %d %d' role='img' aria-label='%s'>%s</svg>%n",
                title, legend, WIDTH, HEIGHT, title, svg);
    }

    private void backdrop() {
        recording
                .waves()
                .forEach(wave -> band(
                        "wave",
                        wave.span().start(),
                        wave.span().end(),
                        wave.span().name()));
        for (Recording.Happening each : recording.happenings()) {
            if (each.fault()) {
                band("fault", each.at(), each.until(), each.what() + " " + each.targets());
            }
        }
        for (Recording.Span phase : recording.phases()) {
            svg.append(Words.format("<path class='phase' d='M%.1f 6V%d'/>", x(phase.start()), BOTTOM));
            text(x(phase.start()) + 4, 15, "start", phase.name());
        }
    }

    private void axes(double step) {
        for (int tick = 0; low + tick * step <= high; tick++) {
            double level = low + tick * step;
            svg.append(Words.format("<path class='grid' d='M%d %.1fH%d'/>", LEFT, y(level), RIGHT));
            String label = level < 0 ? Double.toString(1 / Math.pow(10, -level)) : Words.count(Math.pow(10, level));
            text(LEFT - 6, y(level) + 4, "end", logarithmic ? label + " ms" : Words.count(level));
        }
        int timeStep = (int) roundStep(seconds / 12);
        for (int at = 0; at < seconds; at += timeStep) {
            text(x(at), HEIGHT - 6, "middle", at + " s");
        }
    }

    private void band(String style, double from, double until, String title) {
        svg.append(Words.format(
                "<rect class='%s' x='%.1f' y='%d' width='%.1f' height='%d'><title>%s</title></rect>",
                style, x(from), TOP, Math.max(1, x(until) - x(from)), BOTTOM - TOP, HtmlReport.escape(title)));
    }

    private void text(double x, double y, String anchor, String text) {
        svg.append(Words.format(
                "<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>", x, y, anchor, HtmlReport.escape(text)));
    }

    private double x(double at) {
        return LEFT + (RIGHT - LEFT) * Math.min(1, at / seconds);
    }

    private double y(double level) {
        return BOTTOM - (BOTTOM - TOP) * Math.clamp((level - low) / (high - low), 0, 1);
    }

    /** The least of 1, 2, 5, 10, 20... that is no smaller. */
    private static double roundStep(double least) {
        double decade = Math.pow(10, Math.floor(Math.log10(Math.max(1, least))));
        return decade * (least <= decade ? 1 : least <= 2 * decade ? 2 : least <= 5 * decade ? 5 : 10);
    }
}
