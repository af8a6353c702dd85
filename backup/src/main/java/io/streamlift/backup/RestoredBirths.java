package io.streamlift.backup;

import io.streamlift.backup.format.Birth;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import java.util.ArrayList;
import java.util.List;

/**
 * Says from when the ages of one stream's saved events count: from their measured births, but not from before any time in the stream so
 * far that has come. That floor is there because the clocks may all have been slow when the backup was made. A time that has yet to
 * come is a fast clock's.
 */
public final class RestoredBirths {
    private final List<Birth> measured;
    private final long nowMillis;
    private long latestMillis;
    private long floorMillis;
    private long lastBirthMillis;

    public RestoredBirths(List<Birth> measured, long nowMillis) {
        this.measured = measured;
        this.nowMillis = nowMillis;
    }

    /** Must be given all the events, in order. */
    public ImportedBirths next(long position, EventBlock events) {
        long beforeMillis = lastBirthMillis;
        List<Long> millis = new ArrayList<>(events.count());
        for (int i = 0, offset = 0; i < events.count(); i++, offset = events.after(offset)) {
            long timeMillis = events.timeMillis(offset);
            if (timeMillis <= nowMillis) {
                floorMillis = Math.max(floorMillis, timeMillis);
            }
            if (!events.isUndated(offset)) {
                lastBirthMillis = Math.max(floorMillis, Birth.millisOf(measured, position + i, timeMillis));
            } else if (lastBirthMillis == 0) {
                // The event that it went by is gone. It will expire with the next that has a date.
                lastBirthMillis = nowMillis;
            }
            millis.add(lastBirthMillis);
        }
        ImportedBirths byTimes = ImportedBirths.byTimes(events, latestMillis);
        latestMillis = byTimes.before(events.count());
        return millis.equals(byTimes.millis()) ? ImportedBirths.NONE : new ImportedBirths(beforeMillis, millis);
    }
}
