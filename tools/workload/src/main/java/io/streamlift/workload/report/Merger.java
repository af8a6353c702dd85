package io.streamlift.workload.report;

import io.streamlift.workload.check.Violations;
import io.streamlift.workload.measure.Operations;
import io.streamlift.workload.report.Recording.Preload;
import io.streamlift.workload.report.Recording.Setup;
import io.streamlift.workload.report.Recording.Span;
import io.streamlift.workload.report.Recording.Wave;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Adds up the recordings of the runners that shared a run. Histograms are added, so no percentile is averaged. */
public final class Merger {
    private Merger() {}

    /** Uses up its arguments. Where runners differ, as on when a wave ended, the lowest share's word counts. */
    public static Recording merge(List<Recording> parts) {
        Recording all = parts.stream()
                .sorted(Comparator.comparing(part -> part.setup().shares().getFirst()))
                .reduce(Merger::add)
                .orElseThrow();
        List<String> absent = IntStream.range(0, all.setup().runners())
                .filter(share -> !all.setup().shares().contains(share))
                .mapToObj(share -> "the report of share " + share + " is missing")
                .toList();
        Verdict verdict = add(all.verdict(), new Verdict(List.of(), absent, List.of(), 0, 0, 0, 0));
        return new Recording(
                all.setup(), all.phases(), all.waves(), all.timeline(), all.happenings(), all.tails(), verdict);
    }

    /** Adds a machine on which no runner ran. */
    public static Recording withMachine(Recording all, Function<Span, Optional<MachineUse>> machine) {
        UnaryOperator<Span> with = span -> new Span(
                span.name(),
                span.timed(),
                span.start(),
                span.end(),
                span.tally(),
                span.processes(),
                concat(span.machines(), machine.apply(span).stream().toList()),
                span.lagP99Millis());
        return new Recording(
                all.setup(),
                all.phases().stream().map(with).toList(),
                all.waves().stream()
                        .map(wave -> new Wave(
                                with.apply(wave.span()),
                                wave.factor(),
                                wave.streams(),
                                wave.lost(),
                                wave.finished(),
                                wave.progress(),
                                wave.appends()))
                        .toList(),
                all.timeline(),
                all.happenings(),
                all.tails(),
                all.verdict());
    }

    private static Recording add(Recording a, Recording b) {
        return new Recording(
                add(a.setup(), b.setup()),
                zip(a.phases(), b.phases(), Merger::add),
                zip(a.waves(), b.waves(), Merger::add),
                zip(a.timeline(), b.timeline(), Operations::add),
                a.happenings(),
                a.tails().plus(b.tails()),
                add(a.verdict(), b.verdict()));
    }

    private static Setup add(Setup a, Setup b) {
        if (!identity(a).equals(identity(b))) {
            throw new IllegalArgumentException("these are not parts of one run: " + identity(a) + ", " + identity(b));
        }
        if (!Collections.disjoint(a.shares(), b.shares())) {
            throw new IllegalArgumentException("share " + b.shares() + " is given twice");
        }
        return new Setup(
                a.workload(),
                a.seed(),
                a.scaling(),
                a.nodes(),
                a.streams(),
                a.paced(),
                a.capBytesPerSecond(),
                a.cachesDropped(),
                a.startedAt(),
                a.runners(),
                concat(a.shares(), b.shares()),
                new Preload(
                        a.preload().events() + b.preload().events(),
                        a.preload().bytes() + b.preload().bytes(),
                        Math.max(a.preload().seconds(), b.preload().seconds())));
    }

    private static List<Object> identity(Setup setup) {
        return List.of(setup.workload(), setup.seed(), setup.scaling(), setup.startedAt(), setup.runners());
    }

    private static Span add(Span a, Span b) {
        return new Span(
                a.name(),
                a.timed(),
                a.start(),
                a.end(),
                a.tally().add(b.tally()),
                concat(a.processes(), b.processes()),
                concat(a.machines(), b.machines()),
                concat(a.lagP99Millis(), b.lagP99Millis()));
    }

    private static Wave add(Wave a, Wave b) {
        return new Wave(
                add(a.span(), b.span()),
                a.factor(),
                a.streams(),
                a.lost(),
                a.finished(),
                a.progress(),
                Stream.concat(a.appends().stream(), b.appends().stream()).toList());
    }

    private static Verdict add(Verdict a, Verdict b) {
        return new Verdict(
                zip(a.findings(), b.findings(), Violations.Finding::plus),
                concat(a.omissions(), b.omissions()).stream().distinct().toList(),
                concat(a.failures(), b.failures()),
                a.streamsRead() + b.streamsRead(),
                a.eventsRead() + b.eventsRead(),
                a.subscriptions() + b.subscriptions(),
                a.lostStreams() + b.lostStreams());
    }

    private static <T> List<T> zip(List<T> a, List<T> b, BinaryOperator<T> add) {
        return IntStream.range(0, Math.max(a.size(), b.size()))
                .mapToObj(i -> i >= a.size() ? b.get(i) : i >= b.size() ? a.get(i) : add.apply(a.get(i), b.get(i)))
                .toList();
    }

    private static <T> List<T> concat(List<T> a, List<T> b) {
        return Stream.concat(a.stream(), b.stream()).toList();
    }
}
