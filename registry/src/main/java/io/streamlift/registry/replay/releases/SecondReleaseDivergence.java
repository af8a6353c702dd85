package io.streamlift.registry.replay.releases;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.NodeRequest.Heartbeat;
import io.streamlift.registry.table.Tables;
import java.util.HashMap;
import java.util.Map;

/** The second release logged no digests, and is the one that let members diverge. The heartbeats in its log show how its leader answered. */
public final class SecondReleaseDivergence {
    private record Refusal(int boot, long position) {}

    private final Tables tables;

    /** By node, the first heartbeat of a boot that is not the current one here. It is not stored, since the next two show the same. */
    private final Map<Integer, Refusal> refusals = new HashMap<>();

    public SecondReleaseDivergence(Tables tables) {
        this.tables = tables;
    }

    /** Takes a heartbeat of a boot that is not current here. Its sender echoes the position of the last one that the leader accepted. */
    public boolean isShownBy(Heartbeat refused) {
        DiskWatermark disk = refused.disk();
        if (tables.globals.clusterVersion != ClusterVersion.SECOND || !tables.nodes.exists(disk.node())) {
            return false;
        }
        Refusal first = refusals.get(disk.node());
        if (first == null || first.boot() != disk.boot()) {
            refusals.put(disk.node(), new Refusal(disk.boot(), tables.globals.position));
            return false;
        }
        return refused.registryPosition() > first.position();
    }
}
