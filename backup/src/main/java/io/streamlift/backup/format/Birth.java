package io.streamlift.backup.format;

import io.streamlift.protocol.stream.AgeMark;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * When the events from a position on were stored, up to the next such mark, where their own times say otherwise. That is
 * so if a wrong clock stamped them. Both numbers go by the time of day of the machine that made the backup.
 *
 * @param lagMillis each was stored by its time plus this
 * @param latestMillis and by this time
 */
public record Birth(long position, long lagMillis, long latestMillis) {
    /** Within this much, an event's time counts as right. A leader's measure has a slack of half as much. */
    public static final long TOLERANCE_MILLIS = 1_000;

    /** Takes what a node had measured at some moment between two times of day. The list is empty if the events' times are right. */
    public static List<Birth> of(List<AgeMark> ages, long askedMillis, long answeredMillis) {
        List<Birth> births = new ArrayList<>();
        for (AgeMark mark : ages) {
            if (askedMillis - mark.stampMillis() > TOLERANCE_MILLIS
                    || mark.stampMillis() - answeredMillis > TOLERANCE_MILLIS) {
                births.add(new Birth(
                        mark.position(), answeredMillis - mark.stampMillis(), answeredMillis - mark.leastMillis()));
            } else if (!births.isEmpty() && births.getLast().lagMillis != 0) {
                births.add(new Birth(mark.position(), 0, answeredMillis));
            }
        }
        return List.copyOf(births);
    }

    /** The time of day by which an event was stored. */
    public static long millisOf(List<Birth> births, long position, long timeMillis) {
        for (Birth birth : births.reversed()) {
            if (birth.position <= position) {
                return Math.min(timeMillis + birth.lagMillis, birth.latestMillis);
            }
        }
        return timeMillis;
    }

    Birth earlierBy(long millis) {
        return new Birth(position, lagMillis - millis, latestMillis - millis);
    }

    static Birth read(WireReader in) {
        return new Birth(in.varlong(), in.fixed64(), in.fixed64());
    }

    void write(WireWriter out) {
        out.varint(position);
        out.fixed64(lagMillis);
        out.fixed64(latestMillis);
    }
}
