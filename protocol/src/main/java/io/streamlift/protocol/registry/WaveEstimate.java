package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a wave would do.
 *
 * @param toMove how many of the selected streams are short of the goal
 * @param bytes what would be copied, if each stream were as large as the mean on the node that sends it
 * @param copiesByNode how many new replicas each node would get, by name
 */
public record WaveEstimate(long selected, long toMove, long bytes, Map<String, Long> copiesByNode) {
    public static final WaveEstimate NOTHING = new WaveEstimate(0, 0, 0, Map.of());

    /** Adds the next page of a dry run. */
    public WaveEstimate plus(WaveEstimate page) {
        Map<String, Long> copies = new TreeMap<>(copiesByNode);
        page.copiesByNode.forEach((node, count) -> copies.merge(node, count, Long::sum));
        return new WaveEstimate(selected + page.selected, toMove + page.toMove, bytes + page.bytes, copies);
    }

    static WaveEstimate read(WireReader in) {
        WaveEstimate estimate = new WaveEstimate(in.varlong(), in.varlong(), in.varlong(), new TreeMap<>());
        for (int left = in.count(); left > 0; left--) {
            estimate.copiesByNode.put(in.string(), in.varlong());
        }
        return estimate;
    }

    void write(WireWriter out) {
        out.varint(selected);
        out.varint(toMove);
        out.varint(bytes);
        out.varint(copiesByNode.size());
        copiesByNode.forEach((node, count) -> {
            out.string(node);
            out.varint(count);
        });
    }
}
