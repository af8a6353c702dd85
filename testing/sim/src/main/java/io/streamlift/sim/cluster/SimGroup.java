package io.streamlift.sim.cluster;

import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.check.FeedHistory;
import io.streamlift.sim.world.Violation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** What one incarnation of a feed's group is owed, and has been told. */
final class SimGroup {
    private record Begun(String worker, long nanos) {}

    private final SimulatedCluster cluster;
    private final Map<StreamName, FeedHistory> histories = new LinkedHashMap<>();
    private final Map<StreamName, Begun> lastBegun = new HashMap<>();
    private long madeNanos = Long.MAX_VALUE;
    private int toldVouches;

    SimGroup(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    boolean isMade() {
        return madeNanos != Long.MAX_VALUE;
    }

    void made() {
        madeNanos = cluster.world().nowNanos();
        cluster.streams().forEach(stream -> historyOf(stream.name()).groupWasMadeAt(stream.record()));
    }

    FeedHistory historyOf(StreamName stream) {
        return histories.computeIfAbsent(
                stream, _ -> new FeedHistory(cluster.stream(stream).history(), () -> madeNanos));
    }

    /** An item that has waited while another worker went on with its stream may have content that the other has seen erased. */
    void begins(String worker, StreamName stream, long readNanos) {
        Begun last = lastBegun.put(stream, new Begun(worker, cluster.world().nowNanos()));
        if (last != null && !last.worker().equals(worker) && last.nanos() > readNanos) {
            throw new Violation(
                    "P10",
                    "%s: %s begins an item that it read before %s took over".formatted(stream, worker, last.worker()));
        }
    }

    void told(FeedItem.Vouched vouch) {
        toldVouches = Math.max(toldVouches, vouch.count());
    }

    int toldVouches() {
        return toldVouches;
    }
}
