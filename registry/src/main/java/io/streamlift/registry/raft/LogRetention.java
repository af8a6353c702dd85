package io.streamlift.registry.raft;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How far the log may be purged. While a member is away or behind, the others keep the log that it will need, up to as many bytes as the
 * snapshot that it would be sent instead. At other times they keep little, since a start reads all of it.
 * See journal/bugs/returning-member-slows-the-registry.md.
 */
final class LogRetention {
    private record Mark(long index, long bytesBefore) {}

    /** The snapshots since the last purge, oldest first. */
    private final Deque<Mark> marks = new ArrayDeque<>();

    private long appliedBytes;

    void applied(int entryBytes) {
        appliedBytes += entryBytes;
    }

    /** Takes a new snapshot, and returns the index up to which to purge, or -1. */
    long purgeIndexAfter(long snapshotIndex, long snapshotBytes, boolean isAnyMemberBehind) {
        marks.add(new Mark(snapshotIndex, appliedBytes));
        long purgeIndex = -1;
        while (!marks.isEmpty()
                && (!isAnyMemberBehind || appliedBytes - marks.element().bytesBefore() > snapshotBytes)) {
            purgeIndex = marks.remove().index();
        }
        return purgeIndex;
    }
}
