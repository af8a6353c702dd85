package io.streamlift.registry.nodes;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.registry.ClockReport;
import io.streamlift.protocol.registry.NodeRequest.GetClock;
import io.streamlift.protocol.registry.NodeRequest.ReportClock;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.registry.replay.releases.FirstReleaseBounds;
import io.streamlift.registry.table.Globals;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Tables;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Stores each node's age clock for its next boot, and finds the nodes whose time of day is far off. */
public final class NodeClocks {
    /** A node pings so many of those that follow it, and so knows their timers. */
    private static final int SUCCESSORS = 4;

    private final NodeTable nodes;
    private final Globals globals;

    /** Each node's last report. What is not in its row decides nothing here, so it is not stored. */
    private final Map<Integer, ReportClock> reports = new HashMap<>();

    public NodeClocks(Tables tables) {
        nodes = tables.nodes;
        globals = tables.globals;
    }

    public RegistryReply.Time report(ReportClock request) {
        long replacedAgeMillis = 0;
        if (nodes.exists(request.node())
                && nodes.get(request.node()).boot == request.report().boot()) {
            NodeEntry node = nodes.edit(request.node());
            if (node.clockReport.boot() != node.boot) {
                replacedAgeMillis = lastOf(node).ageMillis();
            }
            node.clockReport = request.report();
            node.clockReportedMillis = globals.nowMillis;
            reports.put(request.node(), request);
        }
        return new RegistryReply.Time(
                globals.nowMillis, globals.wallMillis, timerAfter(request.node()), replacedAgeMillis);
    }

    public RegistryReply.LastClock get(GetClock request) {
        NodeEntry node = nodes.exists(request.node()) ? nodes.get(request.node()) : nodes.withToken(request.token());
        return new RegistryReply.LastClock(node == null ? null : lastOf(node));
    }

    /** A clock starts at the last time that the first release agreed on, so that the stamps of its events are readings. */
    public ClockReport.Aged lastOf(NodeEntry node) {
        if (node.clockReport.boot() != 0) {
            return new ClockReport.Aged(node.clockReport, globals.nowMillis - node.clockReportedMillis);
        }
        long originMillis = Math.max(0, globals.reachedMillis);
        return new ClockReport.Aged(
                ClockReport.startingAt(originMillis),
                originMillis == 0 ? 0 : globals.nowMillis - FirstReleaseBounds.upgradedMillis(globals));
    }

    /** Tests whether a node's time of day is far from that of most machines or, if most do not agree, from the leader's. */
    public IntPredicate farOff() {
        long right = skewOfMostMillis();
        return node -> reports.containsKey(node) && !isClose(reports.get(node).skewMillis(), right);
    }

    /** The later of the leader's time of day and that of most machines. */
    public long laterWallMillis() {
        return globals.wallMillis + Math.max(0, skewOfMostMillis());
    }

    private long skewOfMostMillis() {
        LongStream ofNodes = reports.values().stream()
                .filter(report -> nodes.isUp(report.node()))
                .mapToLong(ReportClock::skewMillis);
        long[] skews = LongStream.concat(LongStream.of(0), ofNodes).sorted().toArray();
        long median = skews[skews.length / 2];
        long agreeing =
                Arrays.stream(skews).filter(skew -> isClose(skew, median)).count();
        return 2 * agreeing > skews.length ? median : 0;
    }

    /** The timer that was last reported by one of the running nodes that follow this one in the ring of ids. */
    private RegistryReply.Time.@Nullable PeerTimer timerAfter(int node) {
        RegistryReply.Time.PeerTimer latest = null;
        int count = nodes.exists(node) ? nodes.all().size() : 0;
        for (int step = 0, found = 0; step < count - 1 && found < SUCCESSORS; step++) {
            NodeEntry peer = nodes.get((node + step) % count + 1);
            ReportClock report = peer.isUp() ? reports.get(peer.id()) : null;
            long ageMillis = globals.nowMillis - peer.clockReportedMillis;
            found += peer.isUp() ? 1 : 0;
            if (report != null && (latest == null || ageMillis < latest.ageMillis())) {
                latest = new RegistryReply.Time.PeerTimer(
                        peer.id(), report.report().boot(), report.timerMillis(), ageMillis);
            }
        }
        return latest;
    }

    private static boolean isClose(long oneMillis, long otherMillis) {
        return Math.abs(oneMillis - otherMillis) <= Limits.MAX_CLOCK_SKEW_MILLIS;
    }
}
