package io.streamlift.backup.format;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.Optional;

/**
 * What the backup's machine and its cluster took for the time of day when a run began. Births go by the later, since a slow clock would
 * make events expire early. Only a restore can show that it was the later one that was wrong.
 */
public record BackupClocks(long earlierMillis, long laterMillis) {
    /** Of a generation from before 0.5.0. */
    public static final BackupClocks UNKNOWN = new BackupClocks(0, 0);

    public static BackupClocks of(long oneMillis, long otherMillis) {
        return new BackupClocks(Math.min(oneMillis, otherMillis), Math.max(oneMillis, otherMillis));
    }

    /** By how much the births are too late, if the later clock's time has still not come at that time of day. Otherwise 0. */
    public long errorSeenAt(long wallMillis) {
        return laterMillis > wallMillis + Limits.MAX_CLOCK_SKEW_MILLIS ? laterMillis - earlierMillis : 0;
    }

    /** What the operator is told if the two differ, or empty. */
    public Optional<String> warning() {
        long errorMillis = laterMillis - earlierMillis;
        return errorMillis <= Limits.MAX_CLOCK_SKEW_MILLIS
                ? Optional.empty()
                : Optional.of(
                        "The clocks of the saving machine and of its cluster were " + errorMillis / 1000
                                + " s apart. If the later one was wrong, these events will outlive an age limit by that much once they are restored or imported.");
    }

    static BackupClocks read(WireReader in) {
        return new BackupClocks(in.fixed64(), in.fixed64());
    }

    void write(WireWriter out) {
        out.fixed64(earlierMillis);
        out.fixed64(laterMillis);
    }
}
