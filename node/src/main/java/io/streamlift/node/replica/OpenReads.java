package io.streamlift.node.replica;

import java.util.LinkedHashMap;

/** The reads of history that the disk has been given and has not finished. Time advances by ticks, so a pause is not blamed on the disk. */
public final class OpenReads {
    /** Large reads take their time on a sound disk too, and must not make the node slow. */
    private static final long STUCK_MILLIS = 500;

    /** The oldest first. */
    private final LinkedHashMap<Long, Long> beganMillis = new LinkedHashMap<>();

    private long reads;
    private long awakeMillis;

    /** Returns what to give to {@link #end}. */
    long begin() {
        beganMillis.put(++reads, awakeMillis);
        return reads;
    }

    void end(long read) {
        beganMillis.remove(read);
    }

    public void tick(long elapsedMillis) {
        awakeMillis += elapsedMillis;
    }

    /** How long the oldest has taken so far, if it seems stuck, and otherwise 0. */
    public long stuckMillis() {
        long millis = beganMillis.isEmpty()
                ? 0
                : awakeMillis - beganMillis.firstEntry().getValue();
        return millis < STUCK_MILLIS ? 0 : millis;
    }
}
