package io.streamlift.protocol.mirror;

import io.streamlift.protocol.stream.StreamName;
import java.util.Arrays;
import java.util.List;

/** The streams that a mirror keeps for itself on its standby. They are never mirrored, announced, backed up or exported, and only the cluster's admin may change them. */
public final class Standby {
    public static final String PREFIX = "$mirror/";

    /**
     * It has no events. While its record {@linkplain io.streamlift.protocol.cluster.ForcedRecovery#isStandby is a standby's}, the registry
     * creates only streams with such records, for a mirror. Afterwards it creates no such stream.
     */
    public static final StreamName MARK = StreamName.of(PREFIX + "standby");

    /** Its last event is a {@link MirrorReport}. */
    public static final StreamName REPORTS = StreamName.of(PREFIX + "reports");

    /** Its last event has the source's tokens, settings and defaults, which a promotion puts in force. */
    public static final StreamName SETTINGS = StreamName.of(PREFIX + "settings");

    public static final List<StreamName> STREAMS = List.of(MARK, REPORTS, SETTINGS);

    private Standby() {}

    public static boolean owns(StreamName stream) {
        return owns(stream.utf8());
    }

    public static boolean owns(byte[] name) {
        return name.length > 0
                && name[0] == '$'
                && (Arrays.equals(name, MARK.utf8()) || Arrays.equals(name, REPORTS.utf8()) || holdsTokens(name));
    }

    /** Only the cluster's admin may read that stream. */
    public static boolean holdsTokens(byte[] name) {
        return Arrays.equals(name, SETTINGS.utf8());
    }
}
