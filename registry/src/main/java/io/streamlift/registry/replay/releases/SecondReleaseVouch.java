package io.streamlift.registry.replay.releases;

import io.streamlift.registry.table.DiskEvidence;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The second release's vouch. It marked the last boot and the last request to start of every node, whether or not that still ran. */
public final class SecondReleaseVouch {
    private SecondReleaseVouch() {}

    /** Returns the nodes that it reported as covered. */
    public static List<NodeEntry> apply(Tables tables, long beforeMillis, Predicate<NodeEntry> isStarting) {
        List<NodeEntry> covered = new ArrayList<>();
        for (NodeEntry node : tables.nodes.all()) {
            DiskEvidence disk = tables.nodes.edit(node.id()).disk;
            boolean askerRuns = disk.asker.equals(node.process());
            if (node.bootedMillis < beforeMillis || (askerRuns && disk.firstAskedMillis < beforeMillis)) {
                disk.vouchedBoot = node.boot;
            }
            disk.askerVouched |= !askerRuns && disk.firstAskedMillis < beforeMillis;
            if (isStarting.test(node)
                    ? disk.askerVouched
                    : node.mayBeRunning(tables.globals.nowMillis) && disk.vouchedBoot == node.boot) {
                covered.add(node);
            }
        }
        return covered;
    }
}
