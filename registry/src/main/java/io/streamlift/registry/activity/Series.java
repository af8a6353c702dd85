package io.streamlift.registry.activity;

import io.streamlift.protocol.registry.Latencies;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Timeline;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The last so many steps of one length. */
final class Series {
    private static final int MAX_POINTS = 720;

    private record Step(Timeline.Point point, RegistryReply.Moves moves) {}

    final int stepMillis;
    private final ArrayDeque<Step> steps = new ArrayDeque<>();
    private Sum open = new Sum();
    private long openStep;

    Series(int stepMillis) {
        this.stepMillis = stepMillis;
    }

    long reachMillis() {
        return (long) MAX_POINTS * stepMillis;
    }

    void add(Sum more) {
        open.add(more);
    }

    /** Closes the open step if the time has left it. */
    void tick(long wallMillis, Supplier<List<Timeline.Progress>> waves, Supplier<Map<Long, Long>> moved) {
        long step = Math.floorDiv(wallMillis, stepMillis);
        if (step == openStep) {
            return;
        }
        long endMillis = step * stepMillis;
        // A new leader's clock may be behind the old one's.
        while (!steps.isEmpty() && steps.getLast().point().endMillis() >= endMillis) {
            steps.removeLast();
        }
        Latencies appends = open.appends;
        var point = new Timeline.Point(
                endMillis,
                appends.count(),
                open.turnedAway,
                appends.microsAt(0.5),
                appends.microsAt(0.99),
                waves.get());
        Map<Long, Long> ofRunning = new TreeMap<>(point.waves().isEmpty() ? Map.of() : moved.get());
        ofRunning
                .keySet()
                .retainAll(point.waves().stream().map(Timeline.Progress::wave).toList());
        steps.add(new Step(point, new RegistryReply.Moves(ofRunning)));
        if (steps.size() > MAX_POINTS) {
            steps.removeFirst();
        }
        open = new Sum();
        openStep = step;
    }

    List<Timeline.Point> since(long wallMillis) {
        return stepsSince(wallMillis).map(Step::point).toList();
    }

    RegistryReply.PastMoves movesSince(long wallMillis) {
        Map<Long, RegistryReply.Moves> byEndMillis = new TreeMap<>();
        stepsSince(wallMillis).forEach(step -> byEndMillis.put(step.point().endMillis(), step.moves()));
        return new RegistryReply.PastMoves(byEndMillis);
    }

    private Stream<Step> stepsSince(long wallMillis) {
        return steps.stream().filter(step -> step.point().endMillis() >= wallMillis);
    }
}
