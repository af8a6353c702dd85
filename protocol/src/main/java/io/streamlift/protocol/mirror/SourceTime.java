package io.streamlift.protocol.mirror;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * A mirror's last reading of the clock by which its source measures ages, and the outages that the readings have shown.
 *
 * @param scale says which event's age was read. Readings on two scales cannot be compared
 * @param readingMillis 0 if there has been none
 * @param agoMillis how long before the present it was read
 */
public record SourceTime(long scale, long readingMillis, long agoMillis, SourceOutages outages) {
    public static final SourceTime UNKNOWN = new SourceTime(0, 0, 0, SourceOutages.NONE);

    /** As it is seen so much later. */
    public SourceTime after(long millis) {
        return readingMillis == 0
                ? this
                : new SourceTime(scale, readingMillis, agoMillis + millis, outages.after(millis));
    }

    /** With a reading of the present. If that is short by no more than the tolerance, it shows no outage. */
    public SourceTime with(long newScale, long newReadingMillis, long toleranceMillis) {
        long missedMillis = agoMillis - (newReadingMillis - readingMillis);
        boolean wasDown = readingMillis != 0 && newScale == scale && missedMillis > toleranceMillis;
        return new SourceTime(newScale, newReadingMillis, 0, wasDown ? outages.with(missedMillis) : outages);
    }

    static SourceTime read(WireReader in) {
        return new SourceTime(in.fixed64(), in.fixed64(), in.fixed64(), SourceOutages.read(in));
    }

    void write(WireWriter out) {
        out.fixed64(scale);
        out.fixed64(readingMillis);
        out.fixed64(agoMillis);
        outages.write(out);
    }
}
