package io.streamlift.registry.activity;

import io.streamlift.protocol.registry.Activity;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Timeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Append latency beside the progress of waves for up to a day, and each node's present load. */
public final class ActivityLog {
    /** A few heartbeats, so that a node's 99th percentile rests on more than a handful of appends. */
    private static final long LOAD_MILLIS = 1_900;

    private static final class Node {
        int boot;
        long sequence;
        Sum open = new Sum();
        Sum closed = new Sum();
    }

    /** They reach back 12 minutes, 2 hours and a day. */
    private final List<Series> finestFirst = List.of(new Series(1_000), new Series(10_000), new Series(120_000));

    private final Map<Integer, Node> nodes = new HashMap<>();

    /** What has come since the last tick. */
    private Sum arrived = new Sum();

    private long nowMillis;

    /** Takes a heartbeat that the registry has accepted. A repeat of the last is not counted again. */
    public void take(DiskWatermark sender, long sequence, Activity activity) {
        Node node = nodes.computeIfAbsent(sender.node(), _ -> new Node());
        if (node.boot == sender.boot() && node.sequence >= sequence) {
            return;
        }
        node.boot = sender.boot();
        node.sequence = sequence;
        node.open.add(activity);
        if (node.open.millis >= LOAD_MILLIS) {
            node.closed = node.open;
            node.open = new Sum();
        }
        arrived.add(activity);
    }

    /** Asks how far the running waves have come, and how many streams each wave has moved, only when a step ends. */
    public void tick(long wallMillis, Supplier<List<Timeline.Progress>> waves, Supplier<Map<Long, Long>> moved) {
        nowMillis = wallMillis;
        for (Series series : finestFirst) {
            series.add(arrived);
            series.tick(wallMillis, waves, moved);
        }
        arrived = new Sum();
    }

    /** In the finest steps that reach that far back. */
    public Timeline last(int seconds, IntPredicate isUp) {
        long spanMillis = 1000L * seconds;
        Series series = reaching(spanMillis);
        List<Timeline.Load> loads = new ArrayList<>();
        new TreeMap<>(nodes).forEach((id, node) -> {
            Sum sum = node.closed;
            if (isUp.test(id) && sum.millis > 0) {
                loads.add(new Timeline.Load(
                        id,
                        Math.round(1e3 * sum.appends.count() / sum.millis),
                        sum.appends.microsAt(0.99),
                        Math.round(1e3 * sum.copiedBytes / sum.millis)));
            }
        });
        return new Timeline(nowMillis, series.stepMillis, series.since(nowMillis - spanMillis), loads);
    }

    /** For the steps of {@link #last}. */
    public RegistryReply.PastMoves movesInLast(int seconds) {
        long spanMillis = 1000L * seconds;
        return reaching(spanMillis).movesSince(nowMillis - spanMillis);
    }

    private Series reaching(long spanMillis) {
        return finestFirst.stream()
                .filter(each -> each.reachMillis() >= spanMillis)
                .findFirst()
                .orElse(finestFirst.getLast());
    }
}
