package io.streamlift.backup;

import io.streamlift.backup.format.BackupException;
import io.streamlift.backup.format.Birth;
import io.streamlift.backup.format.Extent;
import io.streamlift.backup.format.Generation;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.util.Optional;
import java.util.function.Function;

/**
 * Tells whether a generation has lost events that an earlier one saved. A forced recovery may give up a stream's first or last events.
 * Unlike those that were deleted or have expired, nobody wanted them gone, and the earlier generation may have their only copy.
 */
final class LostEvents {
    private final Generation earlier;
    private final Generation later;
    private final Function<StreamName, Optional<SavedStream>> laterEntries;
    private final long laterMillis;

    LostEvents(Generation earlier, Generation later) {
        this.earlier = earlier;
        this.later = later;
        laterEntries = later.entriesInTurn();
        laterMillis = later.readByMillis();
    }

    /** Takes the earlier generation's entries, in rising order. */
    boolean areIn(SavedStream before) {
        return !before.extents().isEmpty()
                && laterEntries
                        .apply(before.name())
                        .filter(after -> hasLost(before, after))
                        .isPresent();
    }

    private boolean hasLost(SavedStream before, SavedStream after) {
        Retention kept = after.retention();
        if (kept.deleted() || after.recovery().epoch() == before.recovery().epoch()) {
            return false;
        }
        // Deletions and limits take the oldest events first, so the newest of the missing ones decides.
        long newest = (hasLastEvent(before, after) ? after.firstPosition() : before.nextPosition()) - 1;
        boolean isOverCount = kept.maxCount() != Retention.UNLIMITED && newest < after.nextPosition() - kept.maxCount();
        return newest >= Math.max(before.firstPosition(), kept.truncatedBelow())
                && !isOverCount
                && eventAt(earlier, before, newest)
                        .filter(event -> kept.hasExpired(
                                Birth.millisOf(before.births(), newest, event.timeMillis(0)), laterMillis))
                        .isEmpty();
    }

    private boolean hasLastEvent(SavedStream before, SavedStream after) {
        return eventAt(later, after, before.nextPosition() - 1)
                .filter(event ->
                        Extent.hashOf(event, 0) == before.extents().getLast().lastEventHash())
                .isPresent();
    }

    /** Empty if the entry does not keep it, or it cannot be read. */
    private static Optional<EventBlock> eventAt(Generation generation, SavedStream entry, long position) {
        try {
            return entry.extents().stream()
                    .filter(extent -> position >= Math.max(entry.firstPosition(), extent.firstPosition())
                            && position < extent.endPosition())
                    .findFirst()
                    .map(extent -> {
                        int index = (int) (position - extent.firstPosition());
                        return generation.read(extent).slice(index, index + 1);
                    });
        } catch (BackupException damaged) {
            return Optional.empty();
        }
    }
}
