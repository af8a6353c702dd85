package io.streamlift.registry.activity;

import io.streamlift.protocol.registry.Latencies;
import io.streamlift.protocol.registry.Timeline;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;

/** The last so many steps of one length. */
final class Series {
    private static final int MAX_POINTS = 720;

    final int stepMillis;
    private final ArrayDeque<Timeline.Point> points = new ArrayDeque<>();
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
    void tick(long wallMillis, Supplier<List<Timeline.Progress>> waves) {
        long step = Math.floorDiv(wallMillis, stepMillis);
        if (step == openStep) {
            return;
        }
        long endMillis = step * stepMillis;
        // A new leader's clock may be behind the old one's.
        while (!points.isEmpty() && points.getLast().endMillis() >= endMillis) {
            points.removeLast();
        }
        Latencies appends = open.appends;
        points.add(new Timeline.Point(
                endMillis,
                appends.count(),
                open.turnedAway,
                appends.microsAt(0.5),
                appends.microsAt(0.99),
                waves.get()));
        if (points.size() > MAX_POINTS) {
            points.removeFirst();
        }
        open = new Sum();
        openStep = step;
    }

    List<Timeline.Point> since(long wallMillis) {
        return points.stream().filter(point -> point.endMillis() >= wallMillis).toList();
    }
}
