package io.streamlift.backup;

import io.streamlift.backup.StreamRestore.Origin;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.stream.GoneIds;

/**
 * What the record of a stream remembers when a restore creates it. A stream of a complete salvage has lost nothing, and one with a new name
 * has had no subscribers, so neither needs a reset. They have a cut all the same until they are whole, so that they take no appends.
 *
 * @param end up to where the saved events can be read
 */
record FirstRecord(SavedStream saved, long end, Origin origin) {
    /** Whether a subscriber may have been given events that are not restored. */
    boolean needsReset() {
        return mayLackEvents() || last().awaitsReset();
    }

    /** {@code epochStep} takes the stream beyond any epoch that a subscriber may name. */
    ForcedRecovery recovery(GoneIds gone, int epochStep) {
        ForcedRecovery last = last();
        // If it is given up, only a later epoch has its cut apply to tails that name the saved one. None names the
        // first.
        int nextEpoch = last.epoch() <= 1 ? 1 : last.epoch() + 1;
        ForcedRecovery restore = last.thenRestored(mayLackEvents() ? last.epoch() + epochStep : nextEpoch, end, gone);
        if (saved.owedEnd() > saved.nextPosition()) {
            return restore.restoringTo(saved.owedEnd());
        }
        if (mayLackEvents() || !saved.extents().isEmpty() || saved.hasOnlyExpired()) {
            return restore;
        }
        return gone.isEmpty() ? last : last.thenRestored(last.epoch() + 1, ForcedRecovery.NO_CUT, gone);
    }

    private ForcedRecovery last() {
        return origin == Origin.ANOTHER_NAME ? ForcedRecovery.NONE : saved.recovery();
    }

    private boolean mayLackEvents() {
        return switch (origin) {
            case THIS_CLUSTER, ANOTHER_CLUSTER -> true;
            case COMPLETE_SALVAGE -> !saved.shortfall().isEmpty() || end != saved.nextPosition();
            case ANOTHER_NAME -> false;
        };
    }
}
