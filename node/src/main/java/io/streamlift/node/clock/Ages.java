package io.streamlift.node.clock;

import io.streamlift.node.log.Births;
import io.streamlift.node.log.Run;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.AgeMark;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import java.util.ArrayList;
import java.util.List;

/** Turns births into ages, which is how they travel between nodes: as births on a clock that reads 0 when they are sent. */
public final class Ages {
    /** Events that are younger travel without ages, and count as born when they arrive. */
    private static final long NEW_MILLIS = 50;

    /** Stands for the boot, which ages otherwise leave at 0, in those of events that have no mark. */
    private static final int UNMARKED = 1;

    private static final int MANY_MARKS = 32;

    private Ages() {}

    /**
     * The ages of imported events. Each time that falls would cost two marks, and merged marks make events younger. So once the stream
     * has many, such an event is {@linkplain EventBlock#flagUndated flagged} instead, unless it is so young that it may be retried.
     *
     * @param marksHeld by the stream so far
     */
    public static Births ofImport(
            long firstPosition, EventBlock events, ImportedBirths births, long wallMillis, int marksHeld) {
        Births ages = Births.NONE;
        for (int i = 0, offset = 0; i < events.count(); i++, offset = events.after(offset)) {
            long birth = births.millis().get(i);
            long age = Math.max(0, wallMillis - birth);
            Births.Mark mark = ages.markForCopy(firstPosition + i, events.timeMillis(offset), age, 0, 0);
            if (mark == null) {
                continue;
            }
            boolean needsNoDate =
                    birth == births.before(i) && events.timeMillis(offset) < birth && age > Limits.ID_MEMORY_MILLIS;
            if (needsNoDate && marksHeld + ages.marks().size() >= MANY_MARKS) {
                events.flagUndated(offset);
            } else {
                ages = ages.with(mark, 0, 0);
            }
        }
        return ages;
    }

    /**
     * The time of day from which imported births are counted back. It is the earlier of the sender's and this node's, so that a fast one
     * makes nothing expire early. The registry may share a machine with either, so it outvotes that only if the births have yet to come by it.
     */
    public static long presentOfImport(ImportedBirths births, long senderMillis, long ownMillis, long registryMillis) {
        long earlier = Math.min(senderMillis, ownMillis);
        boolean isSlow = births.before(births.millis().size()) - Limits.MAX_CLOCK_SKEW_MILLIS > earlier;
        return isSlow ? Math.clamp(registryMillis, earlier, Math.max(senderMillis, ownMillis)) : earlier;
    }

    /** Whether both the registry and the later of those two clocks are well ahead of the time of day that an import would go by. */
    public static boolean isOutvoted(long presentMillis, long senderMillis, long ownMillis, long registryMillis) {
        return Math.min(registryMillis, Math.max(senderMillis, ownMillis)) - presentMillis
                > Limits.MAX_CLOCK_SKEW_MILLIS;
    }

    /** How old the events are at least, when the clock of their births has that reading. */
    public static Births of(List<Run> runs, Births births, ClockHistory history, long nowMillis) {
        Births ages = Births.NONE;
        for (Run run : runs) {
            EventBlock events = run.events();
            long position = run.firstPosition();
            for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset), position++) {
                if (events.isUndated(offset)) {
                    continue;
                }
                long age = nowMillis - history.birthOf(births, position, events, offset);
                int boot = births.covers(position) ? 0 : UNMARKED;
                if (age < NEW_MILLIS && boot != UNMARKED && ages.marks().isEmpty()) {
                    return ages;
                }
                Births.Mark mark = ages.markForCopy(position, events.timeMillis(offset), age, boot, 0);
                ages = mark == null ? ages : ages.with(mark, 0, 0);
            }
        }
        return ages;
    }

    /** Whether the sender of the ages has no mark for that event, which the first release therefore wrote. */
    public static boolean isUnmarked(Births ages, long position) {
        return ages.covers(position) && ages.markAt(position).boot() == UNMARKED;
    }

    /** The ages of all of a replica's events, for a backup, when the clock of their births has that reading. */
    public static List<AgeMark> marksOf(Births births, long nowMillis) {
        List<Births.Mark> marks = births.marks();
        List<AgeMark> ages = new ArrayList<>(marks.size());
        for (int i = 0; i < marks.size(); i++) {
            long leastMillis =
                    i + 1 < marks.size() ? nowMillis - marks.get(i + 1).atMillis() : 0;
            ages.add(new AgeMark(
                    marks.get(i).position(), nowMillis - marks.get(i).offsetMillis(), leastMillis));
        }
        return ages;
    }
}
