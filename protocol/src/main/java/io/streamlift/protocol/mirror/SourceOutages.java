package io.streamlift.protocol.mirror;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The spans that a mirror's source has not counted towards the ages of its events, because all of it was down. The standby has counted them,
 * so it must leave them out, or it would delete events that the source still shows.
 *
 * @param all the newest first
 */
public record SourceOutages(List<Outage> all) {
    public static final SourceOutages NONE = new SourceOutages(List.of());

    private static final int MAX_KEPT = 16;

    /** One that ended at least so long before the present. That is negative for a present that lies before its end. */
    public record Outage(long agoMillis, long lengthMillis) {}

    /** With one that has just ended. The two oldest count as one if there are too many, which only keeps events for longer. */
    public SourceOutages with(long lengthMillis) {
        List<Outage> more = new ArrayList<>(all);
        more.add(0, new Outage(0, lengthMillis));
        if (more.size() > MAX_KEPT) {
            Outage oldest = more.remove(MAX_KEPT);
            Outage next = more.remove(MAX_KEPT - 1);
            more.add(new Outage(next.agoMillis, next.lengthMillis + oldest.lengthMillis));
        }
        return new SourceOutages(List.copyOf(more));
    }

    /** As they are seen so much later. */
    public SourceOutages after(long millis) {
        return new SourceOutages(all.stream()
                .map(each -> new Outage(each.agoMillis + millis, each.lengthMillis))
                .toList());
    }

    /** How much of the life of an event that the source takes to be that old it has not counted. */
    public long uncountedIn(long ageMillis) {
        long uncounted = 0;
        for (Outage each : all) {
            if (each.agoMillis - uncounted < ageMillis) {
                uncounted += each.lengthMillis;
            }
        }
        return uncounted;
    }

    public static SourceOutages read(WireReader in) {
        return new SourceOutages(in.list(each -> new Outage(each.fixed64(), each.varlong())));
    }

    public void write(WireWriter out) {
        out.list(all, (each, to) -> {
            to.fixed64(each.agoMillis);
            to.varint(each.lengthMillis);
        });
    }
}
