package io.streamlift.storage.engine;

import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The latest statement of each node. Entries only rise, so statements may be merged in any order. */
final class WitnessTable {
    private final Map<Integer, DiskWatermark> latest = new TreeMap<>();

    boolean isEmpty() {
        return latest.isEmpty();
    }

    boolean knows(int node) {
        return latest.containsKey(node);
    }

    boolean covers(DiskWatermark disk) {
        DiskWatermark held = latest.get(disk.node());
        return held != null
                && (held.boot() > disk.boot() || (held.boot() == disk.boot() && held.position() >= disk.position()));
    }

    /** Says whether the statement was news. */
    boolean raise(DiskWatermark disk) {
        boolean news = !covers(disk);
        if (news) {
            latest.put(disk.node(), disk);
        }
        return news;
    }

    List<DiskWatermark> watermarks() {
        return List.copyOf(latest.values());
    }

    byte[] encode() {
        WireWriter out = new WireWriter();
        out.list(watermarks(), DiskWatermark::write);
        return out.toByteArray();
    }

    void merge(byte[] encoded) {
        new WireReader(encoded).list(DiskWatermark::read).forEach(this::raise);
    }
}
