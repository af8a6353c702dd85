package io.streamlift.workload.trial;

import io.streamlift.local.ClusterOptions;
import io.streamlift.workload.format.Action;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.Scaling;
import io.streamlift.workload.format.Workload;
import io.streamlift.workload.report.ProcessUse;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.run.Plan;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives a few one-core nodes just the share of a workload that each of the file's many nodes has, and reports how much of
 * its core each uses. No nodes are added for the wave, as that would thin out the load.
 *
 * @param seconds of the warm-up, and of the phases before and after the wave
 * @param fullHot whether hot streams keep their whole rate, as in a scaled run, instead of being shared out too
 */
public record OneCore(Workload file, int nodes, double depth, int seconds, boolean fullHot) implements Trial {
    @Override
    public ClusterOptions cluster() {
        return ClusterOptions.of(nodes).withSmallNodes();
    }

    @Override
    public void measure(Rig rig) {
        Plan plan = Loads.plan(share(), depth);
        rig.preload(plan);
        Recording recording = rig.play(plan);
        rig.count(
                "appends_per_second_per_node",
                Math.round(recording.phase("after").tally().acknowledged() / (double) seconds / nodes));
        rig.count("subscriptions_per_node", recording.verdict().subscriptions() / nodes);
        report(rig, "before", recording.phase("before"));
        report(rig, "during", recording.waves().getFirst().span());
        report(rig, "after", recording.phase("after"));
        rig.note("wave_seconds", recording.waves().getFirst().span().seconds());
        rig.count(
                "most_resident_mib",
                recording.phases().stream()
                                .flatMap(OneCore::nodesIn)
                                .mapToLong(ProcessUse::residentBytes)
                                .max()
                                .orElseThrow()
                        >> 20);
    }

    private Workload share() {
        if (file.waves().isEmpty()) {
            throw new IllegalArgumentException("the workload must have a wave");
        }
        double scale = (double) nodes / file.nodes();
        Workload scaled = new Scaling(scale, depth, nodes).apply(file);
        Phase load = scaled.phases().getFirst();
        List<Phase.Hot> hot = fullHot
                ? load.hot()
                : file.phases().getFirst().hot().stream()
                        .map(entry -> times(scale, entry))
                        .toList();
        List<Phase> phases = List.of(
                phase("warmup", seconds, load, hot), phase("before", seconds, load, hot),
                phase("during", 1, load, hot), phase("after", seconds, load, hot));
        Action.Wave wave = file.waves().getFirst();
        return new Workload(
                file.name(),
                file.seed(),
                nodes,
                file.factor(),
                scaled.streams(),
                file.streamName(),
                file.history(),
                scaled.giants(),
                file.eventBytes(),
                phases,
                List.of(new Action.Wave(2 * seconds, wave.low(), wave.high(), wave.factor(), 0)),
                List.of());
    }

    private static Phase.Hot times(double scale, Phase.Hot hot) {
        return new Phase.Hot(
                hot.place(),
                hot.appendRate() * scale,
                hot.readRate() * scale,
                hot.subscriptions(),
                hot.conditionalShare(),
                hot.coldReadShare(),
                hot.racers());
    }

    private static Phase phase(String name, double length, Phase load, List<Phase.Hot> hot) {
        return new Phase(
                name,
                length,
                load.appendRate(),
                load.activeShare(),
                load.rankShift(),
                load.zipf(),
                load.createShare(),
                load.conditionalShare(),
                load.racers(),
                load.readRate(),
                load.readPages(),
                load.coldReadShare(),
                load.subscriptions(),
                0,
                hot);
    }

    private static void report(Rig rig, String when, Recording.Span span) {
        DoubleSummaryStatistics percent = nodesIn(span)
                .mapToDouble(node -> 100 * node.cpuSeconds() / span.seconds())
                .summaryStatistics();
        rig.note("mean_cpu_percent_" + when, percent.getAverage());
        rig.note("most_cpu_percent_" + when, percent.getMax());
        rig.note("append_p99_" + when + "_ms", span.tally().all().appends().millisAt(0.99));
        rig.note("append_p999_" + when + "_ms", span.tally().all().appends().millisAt(0.999));
    }

    private static Stream<ProcessUse> nodesIn(Recording.Span span) {
        return span.processes().stream().filter(process -> process.role() == ProcessUse.Role.NODE);
    }
}
