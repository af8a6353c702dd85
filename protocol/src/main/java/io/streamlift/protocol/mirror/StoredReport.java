package io.streamlift.protocol.mirror;

import io.streamlift.protocol.stream.AgeMark;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.wire.MalformedException;
import java.util.List;
import java.util.Optional;

/**
 * The last report on a standby, with its lags as they are by now if no other has come. Its age goes by the age clock of its stream's
 * leader, so no wrong time of day hides any lag.
 *
 * @param end the position after it
 * @param ageMillis how long ago it was made
 * @param isDoubtful whether it seems new, but this machine's time of day says otherwise. One of them is wrong, or the whole standby has been
 *     stopped, which its age clock does not count
 */
public record StoredReport(MirrorReport report, long end, long ageMillis, boolean isDoubtful) {
    /** A mirror reports twice a second, and counts as stopped after this long. */
    public static final long SILENT_MILLIS = 10_000;

    /**
     * Throws {@link MalformedException} if the event is no report.
     *
     * @param ages from a survey of the stream after the event was read
     * @param wallMillis the time of day. It can only add to the lags of a mirror that has stopped
     */
    public static StoredReport of(StoredEvent stored, List<AgeMark> ages, long wallMillis) {
        MirrorReport last = MirrorReport.of(stored.event());
        long storedMillis = markAt(ages, stored.position())
                .map(mark -> Math.max(mark.stampMillis() - stored.timeMillis(), mark.leastMillis()))
                .orElse(0L);
        // The write may have been held up, so this counts from before it began.
        long then = last.evidence().clockMillis();
        long now = clockOf(ages, stored.position() - 1);
        long measuredMillis = Math.max(0, Math.max(storedMillis, then == 0 || now == 0 ? 0 : now - then));
        long byWallMillis = wallMillis - stored.timeMillis();
        boolean isSilent = measuredMillis >= SILENT_MILLIS;
        long ageMillis = isSilent ? Math.max(measuredMillis, byWallMillis) : measuredMillis;
        return new StoredReport(
                last.with(last.phase(), wallMillis, last.phase().isMirroring() ? ageMillis : 0),
                stored.position() + 1,
                ageMillis,
                !isSilent && Math.abs(byWallMillis - measuredMillis) >= SILENT_MILLIS);
    }

    /** A reading of the leader's age clock, or 0. Two for the same position differ by the time between their surveys. */
    public static long clockOf(List<AgeMark> ages, long position) {
        return markAt(ages, position).map(AgeMark::stampMillis).orElse(0L);
    }

    public boolean isRunning() {
        return report.phase().isMirroring() && ageMillis < SILENT_MILLIS;
    }

    private static Optional<AgeMark> markAt(List<AgeMark> ages, long position) {
        return ages.stream().filter(mark -> mark.position() <= position).reduce((earlier, later) -> later);
    }
}
