package io.streamlift.node.log;

import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where a replica's log ended when it found that a move had left it alone with the stream. If its disk was old, the copies
 * that left may go on from there with other events than it does. Every leader hands these on, since a copy that has left
 * may mend any later member.
 *
 * @param epoch that of the move
 */
public record DivergencePoint(int epoch, long end) {
    private static final int MAX_KEPT = 8;

    public static List<DivergencePoint> readAll(WireReader in) {
        int count = in.varint();
        if (count > MAX_KEPT) {
            throw new MalformedException("too many partings");
        }
        List<DivergencePoint> all = new ArrayList<>();
        while (all.size() < count) {
            all.add(new DivergencePoint(in.varint(), in.varlong()));
        }
        return List.copyOf(all);
    }

    public static void writeAll(List<DivergencePoint> all, WireWriter out) {
        out.varint(all.size());
        for (DivergencePoint each : all) {
            out.varint(each.epoch);
            out.varint(each.end);
        }
    }

    /** Adds this one to those before it. Beyond a few, the oldest two count as one, which can only refuse more. */
    List<DivergencePoint> after(List<DivergencePoint> earlier) {
        List<DivergencePoint> all = new ArrayList<>(earlier);
        all.removeIf(each -> each.end >= end);
        all.add(this);
        if (all.size() > MAX_KEPT) {
            long oldestEnd = all.removeFirst().end;
            all.set(0, new DivergencePoint(all.getFirst().epoch, oldestEnd));
        }
        return List.copyOf(all);
    }

    /** Refuses all that either list does. */
    static List<DivergencePoint> merge(List<DivergencePoint> some, List<DivergencePoint> others) {
        List<DivergencePoint> all = List.of();
        for (DivergencePoint each : Stream.concat(some.stream(), others.stream())
                .sorted(Comparator.comparingInt(DivergencePoint::epoch)
                        .thenComparingLong(divergence -> -divergence.end))
                .toList()) {
            all = each.after(all);
        }
        return all;
    }

    /** Whether a list already refuses all that this does. */
    boolean isCoveredBy(List<DivergencePoint> all) {
        return endSharedWith(epoch, all) <= end;
    }

    /** How far a copy whose entries are of that epoch at most is sure to have the same events. */
    static long endSharedWith(int copyEpoch, List<DivergencePoint> all) {
        return all.stream()
                .filter(each -> each.epoch >= copyEpoch)
                .mapToLong(DivergencePoint::end)
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
