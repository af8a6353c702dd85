package io.streamlift.node.log;

import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Where a replica's log ended when it found that a move had left it alone with the stream. If its disk was old, the copies
 * that left may go on from there with other events than it does.
 *
 * @param epoch that of the move
 */
record Parting(int epoch, long end) {
    private static final int MAX_KEPT = 8;

    static List<Parting> readAll(WireReader in) {
        int count = in.varint();
        if (count > MAX_KEPT) {
            throw new MalformedException("too many partings");
        }
        List<Parting> all = new ArrayList<>();
        while (all.size() < count) {
            all.add(new Parting(in.varint(), in.varlong()));
        }
        return List.copyOf(all);
    }

    static void writeAll(List<Parting> all, WireWriter out) {
        out.varint(all.size());
        for (Parting each : all) {
            out.varint(each.epoch);
            out.varint(each.end);
        }
    }

    /** Adds this one to those before it. Beyond a few, the oldest two count as one, which can only refuse more. */
    List<Parting> after(List<Parting> earlier) {
        List<Parting> all = new ArrayList<>(earlier);
        all.removeIf(each -> each.end >= end);
        all.add(this);
        if (all.size() > MAX_KEPT) {
            long oldestEnd = all.removeFirst().end;
            all.set(0, new Parting(all.getFirst().epoch, oldestEnd));
        }
        return List.copyOf(all);
    }

    /** How far a copy whose entries are of that epoch at most is sure to have the same events. */
    static long endSharedWith(int copyEpoch, List<Parting> all) {
        return all.stream()
                .filter(each -> each.epoch >= copyEpoch)
                .mapToLong(Parting::end)
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
