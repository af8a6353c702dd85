package io.streamlift.workload.operate;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.workload.measure.Reservoir;
import io.streamlift.workload.measure.Window;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.traffic.RunClock;
import io.streamlift.workload.traffic.Stage;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Measures how many of the appends to a wave's hot streams, or to its others, are at its factor. It looks up the streams of a sample of the runner's own appends, just
 * after they were answered, and so does not rely on the share that the cluster reports. Any thread may use it.
 */
final class TrafficAtFactor {
    private final Stage stage;
    private final Desk desk;
    private final Reservoir appends;
    private final boolean hot;
    private final int factor;
    private final BitSet arrived = new BitSet();
    private final Map<Long, Recording.Appends> bySecond = new TreeMap<>();

    TrafficAtFactor(Stage stage, Desk desk, Window window, boolean hot, int factor) {
        this.stage = stage;
        this.desk = desk;
        this.hot = hot;
        appends = window.appendsInsideWave(hot);
        this.factor = factor;
    }

    /** Does not wait for the answers. A stream whose lookup fails counts as short of the factor. */
    synchronized void sample() {
        Reservoir.Drawn drawn = appends.take();
        long second = (long) RunClock.seconds(stage.clock().now());
        for (int stream : new TreeSet<>(drawn.streams())) {
            double weight = (double) drawn.appends()
                    * Collections.frequency(drawn.streams(), stream)
                    / drawn.streams().size();
            if (arrived.get(stream)) {
                count(second, stream, weight, true);
            } else {
                var _ = desk.client()
                        .admin()
                        .send(new AdminRequest.Describe(stage.population().name(stream)), RegistryReply.Records.class)
                        .whenComplete((reply, _) -> count(
                                second,
                                stream,
                                weight,
                                reply != null && reply.records().getFirst().factor() == factor));
            }
        }
    }

    synchronized List<Recording.Appends> bySecond() {
        return List.copyOf(bySecond.values());
    }

    private synchronized void count(long second, int stream, double weight, boolean atFactor) {
        if (atFactor) {
            arrived.set(stream);
        }
        bySecond.merge(
                second, new Recording.Appends(second, hot, weight, atFactor ? weight : 0), Recording.Appends::plus);
    }
}
