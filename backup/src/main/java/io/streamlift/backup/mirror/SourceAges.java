package io.streamlift.backup.mirror;

import io.streamlift.protocol.stream.AgeMark;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import java.util.ArrayList;
import java.util.List;

/**
 * How old a stream's events are by its leader at the source. They reach the standby as ages, so no time of day need be right.
 *
 * @param answeredMillis when the survey was answered, by the mirror's timer
 */
record SourceAges(List<AgeMark> marks, long answeredMillis) {
    /** The earliest birth. A leader raises it to that of the event before. */
    private static final long LONG_AGO = 1;

    /** The event's birth, on a clock that shows that time of day at that moment of the timer. */
    long birthOf(long position, long timeMillis, long wallMillis, long nowMillis) {
        for (AgeMark mark : marks.reversed()) {
            if (mark.position() <= position) {
                long ageMillis = Math.max(mark.stampMillis() - timeMillis, mark.leastMillis());
                return Math.clamp(wallMillis - ageMillis - (nowMillis - answeredMillis), LONG_AGO, wallMillis);
            }
        }
        return Math.clamp(timeMillis, LONG_AGO, wallMillis);
    }

    /**
     * The same for the events of an import.
     *
     * @param followsEvent whether the standby's leader knows the birth of the event before them
     */
    ImportedBirths birthsOf(long position, EventBlock events, boolean followsEvent, long wallMillis, long nowMillis) {
        List<Long> millis = new ArrayList<>(events.count());
        long birth = followsEvent ? LONG_AGO : 0;
        for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset)) {
            if (!events.isUndated(offset)) {
                long own = birthOf(position + millis.size(), events.timeMillis(offset), wallMillis, nowMillis);
                birth = Math.max(birth, own);
            }
            millis.add(birth);
        }
        // An undated event is as old as the one before it. If that has gone, it expires with the next that has a date.
        long firstKnown = millis.stream().filter(each -> each != 0).findFirst().orElse(wallMillis);
        millis.replaceAll(each -> each == 0 ? firstKnown : each);
        return new ImportedBirths(0, millis);
    }
}
