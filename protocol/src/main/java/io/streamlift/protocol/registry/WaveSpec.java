package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;

/**
 * What an operator wants of a wave.
 *
 * @param factor the factor to reach; 0, which keeps each stream's own, only in a drain or a rebalance
 * @param onto the names of the only nodes that the streams may end up on, or empty for any
 * @param capBytesPerSecond the most that each node may copy for it, or 0 for no cap
 * @param paced false to copy with no regard for foreground latency
 */
public record WaveSpec(Selection selection, int factor, List<String> onto, long capBytesPerSecond, boolean paced) {
    /** A paced wave with no cap, onto any nodes. */
    public static WaveSpec of(Selection selection, int factor) {
        return new WaveSpec(selection, factor, List.of(), 0, true);
    }

    public WaveSpec withOnto(List<String> nodes) {
        return new WaveSpec(selection, factor, List.copyOf(nodes), capBytesPerSecond, paced);
    }

    public WaveSpec withCap(long bytesPerSecond) {
        return new WaveSpec(selection, factor, onto, bytesPerSecond, paced);
    }

    // An operator's numbers travel at fixed width, so that a negative one reaches the registry and gets its sentence.
    public static WaveSpec read(WireReader in) {
        return new WaveSpec(Selection.read(in), in.fixed32(), in.list(WireReader::string), in.fixed64(), in.bool());
    }

    public void write(WireWriter out) {
        selection.write(out);
        out.fixed32(factor);
        out.list(onto, (name, to) -> to.string(name));
        out.fixed64(capBytesPerSecond);
        out.bool(paced);
    }
}
