package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;

/**
 * What the cluster has lately done. Times are by the registry leader's clock.
 *
 * @param points oldest first; there are none for the time in which the registry did not run
 * @param loads of the nodes that are up, over their last few seconds
 */
public record Timeline(long nowMillis, int stepMillis, List<Point> points, List<Load> loads) {
    /** One step, of all nodes together, and how far the running waves had come at its end. */
    public record Point(
            long endMillis, long appends, long turnedAway, int p50Micros, int p99Micros, List<Progress> waves) {
        static Point read(WireReader in) {
            return new Point(
                    in.fixed64(),
                    in.varlong(),
                    in.varlong(),
                    in.varint(),
                    in.varint(),
                    in.list(from -> new Progress(from.varlong(), from.varlong())));
        }

        void write(WireWriter out) {
            out.fixed64(endMillis);
            out.varint(appends);
            out.varint(turnedAway);
            out.varint(p50Micros);
            out.varint(p99Micros);
            out.list(waves, (progress, to) -> {
                to.varint(progress.wave);
                to.varint(progress.upgraded);
            });
        }
    }

    public record Progress(long wave, long upgraded) {}

    public record Load(int node, long appendsPerSecond, int p99Micros, long copiedBytesPerSecond) {
        static Load read(WireReader in) {
            return new Load(in.varint(), in.varlong(), in.varint(), in.varlong());
        }

        void write(WireWriter out) {
            out.varint(node);
            out.varint(appendsPerSecond);
            out.varint(p99Micros);
            out.varint(copiedBytesPerSecond);
        }
    }

    static Timeline read(WireReader in) {
        return new Timeline(in.fixed64(), in.varint(), in.list(Point::read), in.list(Load::read));
    }

    void write(WireWriter out) {
        out.fixed64(nowMillis);
        out.varint(stepMillis);
        out.list(points, Point::write);
        out.list(loads, Load::write);
    }
}
