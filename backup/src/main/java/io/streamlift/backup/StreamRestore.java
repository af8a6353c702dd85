package io.streamlift.backup;

import io.streamlift.backup.format.BackupException;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.backup.run.Progress;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StreamMetadata;
import java.util.Objects;

/**
 * Restores one stream, whose record exists by now. If the stream was there before, its factor, limits, deletions, metadata and events are
 * all compared with the backup's before anything is changed. Throws {@link BackupException} unless it ends up with all that was saved.
 */
final class StreamRestore {
    private final SavedStream saved;
    private final NewStream wanted;
    private final PacedStream stream;
    private final boolean existed;
    private final Response.Surveyed state;
    private final TargetStream target;
    private boolean metadataSettled;

    StreamRestore(SavedStream saved, NewStream wanted, PacedStream stream, boolean existed, Progress progress) {
        this.saved = saved;
        this.wanted = wanted;
        this.stream = stream;
        this.existed = existed;
        long first = wanted.retention().firstPosition();
        // Its nodes store the record only once they are asked for the stream, and must not depend on the registry.
        state = existed || saved.extents().isEmpty() ? stream.survey() : TargetStream.emptyAt(first);
        target = new TargetStream(stream, state, progress);
    }

    /** The retention to create the stream with. It leaves room for an {@link EventBlock#expiredStandIn}. */
    static Retention retentionFor(SavedStream saved) {
        Retention kept = saved.retention();
        return saved.hasOnlyExpired()
                ? new Retention(kept.firstPosition() - 1, kept.maxAgeMillis(), kept.maxCount(), false)
                : kept;
    }

    void run(SavedEvents events, boolean isFromAnotherCluster) {
        ForcedRecovery last = state.record().recovery();
        boolean isCutFirst = state.nextPosition() == 0 && saved.nextPosition() > 0 && last.epoch() <= 1;
        if (existed) {
            requireSameRecord();
            if (isCutFirst) {
                recordRestore();
            }
        }
        RestoredBirths restoredBirths = new RestoredBirths(saved.births(), System.currentTimeMillis());
        events.read(saved, (position, piece) -> {
            ImportedBirths births = restoredBirths.next(position, piece);
            int present = target.compare(position, piece, births);
            if (present < piece.count()) {
                settleMetadata();
                target.put(position + present, piece.slice(present, piece.count()), births.from(present));
            }
        });
        if (state.nextPosition() > saved.nextPosition() && !saved.extents().isEmpty()) {
            require(target.sharesEvents(), "and keeps none of the saved events");
        }
        settleMetadata();
        if (saved.hasOnlyExpired() && state.nextPosition() < saved.firstPosition()) {
            stream.store(saved.firstPosition() - 1, EventBlock.expiredStandIn(), ImportedBirths.NONE);
        }
        if (existed
                && isFromAnotherCluster
                && !isCutFirst
                && (last.unconfirmedCut() > wanted.recovery().unconfirmedCut() || lacksGoneIds(last))
                && state.nextPosition() <= saved.nextPosition()) {
            recordRestore();
        }
    }

    private boolean lacksGoneIds(ForcedRecovery last) {
        var gone = wanted.recovery().goneIds();
        return !gone.isEmpty() && !gone.equals(last.goneIds());
    }

    /** For a stream that an early tail has created, or an earlier restore that gave no cuts or whose reset has been confirmed. */
    private void recordRestore() {
        Response.Surveyed seen = state;
        while (wanted.recovery().epoch() != 0
                && !stream.recordRestore(seen.record(), wanted.recovery().restoredInPlace())) {
            seen = stream.survey();
        }
    }

    private void requireSameRecord() {
        StreamRecord record = state.record();
        Retention retention = record.retention();
        long first = wanted.retention().firstPosition();
        require(!saved.retention().deleted(), "though the backup has it as deleted for good");
        require(retention.hasLimitsOf(saved.retention()), "with another retention");
        require(
                retention.firstPosition() <= first,
                "and its events below position " + retention.firstPosition() + " have been deleted");
        // A count hides more once the stream has all its events.
        long shownFrom = Math.max(state.firstPosition(), retention.firstKept(saved.nextPosition()));
        require(
                shownFrom >= Math.min(saved.firstPosition(), state.nextPosition()),
                "and shows events below position " + saved.firstPosition() + ", which the backup has as gone");
        require(state.nextPosition() >= first, "and ends before the saved events begin");
        // Its cut would let a tail pass over positions that this backup does not fill.
        require(
                !record.recovery().isRestore()
                        || record.recovery().cut() == ForcedRecovery.NO_CUT
                        || record.recovery().cut() <= Math.max(state.nextPosition(), saved.nextPosition()),
                "from an unfinished restore of a later backup");
        require(record.factor() >= wanted.factor(), "at factor " + record.factor() + " instead of " + wanted.factor());
    }

    /** It comes before any event is stored, since a set of metadata records all that has expired as deleted. */
    private void settleMetadata() {
        if (metadataSettled) {
            return;
        }
        metadataSettled = true;
        StreamMetadata own = saved.metadata();
        // Every set makes an epoch.
        ForcedRecovery recovery = state.record().recovery();
        int firstEpoch = recovery.isRestore() ? recovery.epoch() : 1;
        StreamMetadata theirs =
                state.record().epoch() > firstEpoch ? stream.metadata().metadata() : null;
        if (Objects.equals(own, theirs)) {
            return;
        }
        boolean hasGoneOn = state.nextPosition() > saved.nextPosition();
        if (own == null || (theirs != null && theirs.revision() > own.revision())) {
            // A stream that has gone on since the backup keeps its later metadata.
            require(target.sharesEvents() && state.nextPosition() >= saved.nextPosition(), "with other metadata");
        } else {
            boolean untouched = theirs == null
                    && state.nextPosition() == state.record().retention().firstPosition();
            require(
                    !existed
                            || (!hasGoneOn
                                    && (target.sharesEvents() || untouched)
                                    && (theirs == null || theirs.revision() < own.revision())),
                    "with other metadata");
            stream.restoreMetadata(own);
        }
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new BackupException("it exists already, " + otherwise + ", and was left as it is");
        }
    }
}
