package io.streamlift.backup;

import io.streamlift.backup.format.BackupException;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.backup.run.Progress;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StreamMetadata;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Restores one stream, whose record exists by now. If the stream was there before, its factor, limits, deletions, metadata and events are
 * all compared with the backup's before anything is changed. Throws {@link BackupException} unless it ends up with all that was saved.
 */
final class StreamRestore {
    /** Where the saved stream comes from, which says what its subscribers may have seen. */
    enum Origin {
        THIS_CLUSTER,
        ANOTHER_CLUSTER,
        COMPLETE_SALVAGE,
        ANOTHER_NAME
    }

    private final SavedStream saved;
    private final NewStream wanted;
    private final PacedStream stream;
    private final boolean existed;
    private final Response.Surveyed state;
    private final TargetStream target;
    private final RestoreCuts cuts;

    private boolean metadataSettled;

    StreamRestore(
            SavedStream saved,
            NewStream wanted,
            PacedStream stream,
            boolean existed,
            Origin origin,
            int clusterVersion,
            Progress progress) {
        this.saved = saved;
        this.wanted = wanted;
        this.stream = stream;
        this.existed = existed;
        long first = wanted.retention().firstPosition();
        // Its nodes store the record only once they are asked for the stream, and must not depend on the registry.
        state = existed || saved.extents().isEmpty() ? stream.survey() : TargetStream.emptyAt(first);
        cuts = new RestoreCuts(saved, wanted.recovery(), stream, state, existed, origin, clusterVersion);
        target = new TargetStream(stream, state, progress);
    }

    /** The retention to create the stream with. It leaves room for an {@link EventBlock#expiredStandIn}. */
    static Retention retentionFor(SavedStream saved, int clusterVersion) {
        Retention kept = saved.retention();
        Retention wanted = saved.hasOnlyExpired()
                ? new Retention(
                        kept.firstPosition() - 1, kept.maxAgeMillis(), kept.maxCount(), false, kept.truncatedBelow())
                : kept;
        return clusterVersion >= ClusterVersion.FIFTH ? wanted : wanted.withOnePosition();
    }

    /** Returns the ids of gone events that the record has no room for. */
    GoneIds run(SavedEvents events) {
        require(!state.record().recovery().isStandby(), "as a mirror's copy");
        try {
            return restore(events);
        } catch (BackupException e) {
            cuts.leaveUnrestored();
            throw e;
        }
    }

    private GoneIds restore(SavedEvents events) {
        if (existed) {
            requireSameRecord();
            cuts.begin();
        }
        copyEvents(events);
        if (state.nextPosition() > saved.nextPosition() && !saved.extents().isEmpty()) {
            require(target.sharesEvents(), "and keeps none of the saved events");
        }
        settleMetadata();
        cuts.lower();
        if (saved.hasOnlyExpired() && state.nextPosition() < saved.firstPosition()) {
            cuts.keepAppendsOut();
            stream.store(saved.firstPosition() - 1, EventBlock.expiredStandIn(), ImportedBirths.NONE);
        }
        return cuts.finish();
    }

    private void copyEvents(SavedEvents events) {
        RestoredBirths restoredBirths = new RestoredBirths(saved.births(), System.currentTimeMillis());
        AtomicBoolean isReading = new AtomicBoolean(true);
        try {
            events.read(saved, (position, piece) -> {
                isReading.set(false);
                ImportedBirths births = restoredBirths.next(position, piece);
                int present = target.compare(position, piece, births);
                if (present < piece.count()) {
                    settleMetadata();
                    cuts.keepAppendsOut();
                    target.put(position + present, piece.slice(present, piece.count()), births.from(present));
                }
                isReading.set(true);
            });
        } catch (BackupException e) {
            // Damage cuts the stream short, and the positions beyond will go to other events.
            if (isReading.get()) {
                cuts.giveUp();
            }
            throw e;
        }
    }

    private void requireSameRecord() {
        StreamRecord record = state.record();
        Retention retention = record.retention();
        long first = wanted.retention().firstPosition();
        require(!saved.retention().deleted(), "though the backup has it as deleted for good");
        require(retention.hasLimitsOf(saved.retention()), "with another retention");
        require(
                retention.truncatedBelow() <= first && retention.firstPosition() <= saved.firstPosition(),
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
                        || record.recovery().source() == ForcedRecovery.NO_CUT
                        || record.recovery().source() <= Math.max(state.nextPosition(), saved.nextPosition()),
                "from an unfinished restore of a later backup");
        // A later generation raises only the cut, and this backup would leave the stream short of that.
        require(
                !record.recovery().isOfRestoredStream()
                        || !record.recovery().isUnfinishedAt(Math.max(state.nextPosition(), saved.owedEnd())),
                "from an unfinished restore of a later backup");
        // Its record would let a tail pass over events that a recovery between the two backups has changed.
        ForcedRecovery last = record.recovery();
        boolean isUnfinished =
                last.isRestore() && last.source() != ForcedRecovery.NO_CUT && state.nextPosition() < last.source();
        int savedEpoch = saved.recovery().epoch();
        require(
                !isUnfinished || last.epoch() == 1 || savedEpoch == last.epoch() || savedEpoch == last.earlierEpoch(),
                "from an unfinished restore of a backup with other recoveries");
        require(record.factor() >= wanted.factor(), "at factor " + record.factor() + " instead of " + wanted.factor());
    }

    /** It comes before any event is stored, since a set of metadata records all that has expired as gone. */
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
