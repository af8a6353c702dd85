package io.streamlift.backup;

import io.streamlift.backup.format.BackupException;
import io.streamlift.backup.format.Birth;
import io.streamlift.backup.format.EarlierStreams;
import io.streamlift.backup.format.Extent;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.backup.format.SegmentWriter;
import io.streamlift.backup.run.Progress;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StandbyNote;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.GoneIds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Brings what is saved of one stream up to one state that the stream had: its record, its metadata and its events, up to the end of an
 * append. Each attempt keeps what the last one copied, if that is still the stream's. One thread does this, while others ask for the
 * entry so far.
 */
final class StreamBackup {
    private static final int MAX_ATTEMPTS = 100;

    private final StreamEntry listed;
    private final int factor;
    private final boolean hasMetadata;
    private final EarlierStreams.@Nullable Found earlier;
    private final boolean full;
    private final LongSupplier timeOfDay;

    /** All of the entry but its extents. */
    private SavedStream head;

    private final List<Extent> extents = new ArrayList<>();

    /** With {@code full}, the entry comes to need no file of an earlier generation. */
    StreamBackup(
            StreamEntry listed,
            int factor,
            boolean hasMetadata,
            EarlierStreams.@Nullable Found earlier,
            boolean full,
            LongSupplier timeOfDay) {
        this.listed = listed;
        this.factor = factor;
        this.hasMetadata = hasMetadata;
        this.earlier = earlier;
        this.full = full;
        this.timeOfDay = timeOfDay;
        head = SavedStream.of(listed.stream(), factor, listed.record());
        if (earlier != null && earlier.latest() != null) {
            head = full && !earlier.interrupted()
                    ? head.withMetadata(earlier.latest().metadata())
                    : head.withHistoryOf(earlier.latest());
            extents.addAll(head.extents());
        }
    }

    StreamEntry listed() {
        return listed;
    }

    synchronized SavedStream saved() {
        return head.withEvents(0, extents, head.births());
    }

    /** Throws {@link StreamliftException} or {@link BackupException} if the stream cannot be read. */
    void update(StreamSource stream, SegmentWriter segment, Progress progress) {
        if (listed.record().retention().deleted()) {
            return;
        }
        try {
            for (int attempt = 1;
                    !tryToUpdate(stream, segment, progress) || (full && !tryToOwnExtents(segment));
                    attempt++) {
                if (attempt == MAX_ATTEMPTS) {
                    throw new BackupException("it kept changing while it was read");
                }
            }
        } catch (StreamliftException e) {
            if (e.code() != ErrorCode.DELETED) {
                throw e;
            }
            var gone = new Retention(saved().nextPosition(), Retention.UNLIMITED, Retention.UNLIMITED, true);
            set(SavedStream.of(listed.stream(), factor, listed.record().retaining(gone)));
        }
    }

    /** Goes back to the best earlier entry, since what was read since may not continue it. Deletions that the listing shows still count. */
    void fail(String reason, SegmentWriter segment) {
        SavedStream unread = SavedStream.of(listed.stream(), factor, listed.record())
                .withProblem(reason)
                .withGoneIds(GoneIds.UNKNOWN);
        SavedStream entry = earlier == null ? unread : unread.withHistoryOf(earlier.best());
        // If no more has been deleted since, that entry's ids are all that a retry could bring back.
        if (earlier != null && entry.firstPosition() == earlier.best().firstPosition()) {
            entry = entry.withGoneIds(earlier.best().goneIds());
        }
        set(entry);
        if (full) {
            // An extent that is damaged stays where it is, and a check names it.
            var _ = copyExtentsInto(segment);
        }
    }

    /** It comes after the update, which takes erased events out of the extents. */
    private boolean tryToOwnExtents(SegmentWriter segment) {
        boolean sound = copyExtentsInto(segment);
        if (!sound) {
            dropExtents();
        }
        return sound;
    }

    private boolean tryToUpdate(StreamSource stream, SegmentWriter segment, Progress progress) {
        long askedMillis = timeOfDay.getAsLong();
        Response.Surveyed state = stream.survey();
        List<Birth> births = Birth.of(state.ages(), askedMillis, timeOfDay.getAsLong());
        StreamRecord record = state.record();
        if (!record.exists()) {
            throw new BackupException("the registry lists it, but its node does not know it");
        }
        if (StandbyNote.isInGap(record.recovery(), state.firstPosition(), state.nextPosition())) {
            throw new BackupException(StandbyNote.IN_GAP);
        }
        // Every set of metadata makes an epoch, together with its limits.
        StreamSource.Described described =
                hasMetadata || record.epoch() != listed.record().epoch()
                        ? stream.metadata()
                        : new StreamSource.Described(null, 0);
        if (described.epoch() > record.epoch()) {
            return false;
        }
        SavedStream before = saved();
        boolean sameHistory = keeps(record.recovery(), before)
                && state.firstPosition() >= before.firstPosition()
                && state.nextPosition() >= before.nextPosition();
        if (!before.extents().isEmpty()
                && earlier != null
                && record.recovery().epoch() != before.recovery().epoch()
                && (!sameHistory || record.retention().firstPosition() > before.firstPosition())) {
            progress.note(
                    listed.stream() + " has been recovered by force, and may have lost some of its saved events "
                            + before.firstPosition() + " to " + (before.nextPosition() - 1)
                            + ". Only earlier generations have those, so restore them with --generation and --as before you prune.");
        }
        set(SavedStream.of(listed.stream(), factor, record)
                .withMetadata(described.metadata())
                .withGoneIds(state.goneIds().seenAt(timeOfDay.getAsLong()))
                .withEvents(state.firstPosition(), sameHistory ? before.extents() : List.of(), births));
        dropUnlessContinued(stream, state);
        return copyNewEvents(stream, state, segment, progress);
    }

    /** Whether the stream has had no recovery since that entry, or only one that is known to have changed none of its events. */
    private static boolean keeps(ForcedRecovery last, SavedStream entry) {
        ForcedRecovery earlier = Objects.requireNonNullElse(last.earlier(), ForcedRecovery.NONE);
        return last.epoch() == entry.recovery().epoch()
                || (last.end().isKnown()
                        && earlier.epoch() == entry.recovery().epoch()
                        && last.cut() != ForcedRecovery.NO_CUT
                        && last.cut() >= entry.nextPosition());
    }

    /** A cluster that was put back from copies of all its disks has other events at the same positions, and no recovery to show for it. */
    private void dropUnlessContinued(StreamSource stream, Response.Surveyed state) {
        List<Extent> kept = saved().extents();
        if (!kept.isEmpty()) {
            long last = kept.getLast().endPosition() - 1;
            Response.Page page =
                    stream.read(last, 1, Math.min(kept.getLast().eventBytes(), PageCursor.eventBytesOf(state)));
            if (page.events().count() == 0
                    || page.firstPosition() != last
                    || Extent.hashOf(page.events(), 0) != kept.getLast().lastEventHash()) {
                dropExtents();
            }
        }
    }

    /** Returns whether the entry is now a state that the stream had. */
    private boolean copyNewEvents(
            StreamSource stream, Response.Surveyed state, SegmentWriter segment, Progress progress) {
        SavedStream before = saved();
        PageCursor cursor = new PageCursor(stream, state, before.nextPosition());
        if (cursor.isAtEnd()) {
            return true;
        }
        Set<Extent> stale = new HashSet<>(before.extents());
        for (var page = cursor.next(); page.isPresent(); page = cursor.next()) {
            if (cursor.position() > state.nextPosition()) {
                // An erasure beyond the survey may be later than any reading so far.
                stale.addAll(saved().extents());
            }
            // First, since a run that is killed must not leave the erasure to the next as one that it has dealt with.
            if (!readErasedAfresh(page.get(), stale, stream, segment)) {
                return false;
            }
            add(segment.write(page.get().firstPosition(), page.get().events()));
            progress.copied(page.get().events());
        }
        if (!cursor.isAtEnd()) {
            return false;
        }
        if (cursor.wasAtomic() && before.extents().isEmpty()) {
            return true;
        }
        // Events that went meanwhile must have gone by the limits that are saved, and not by a later change.
        Response.Surveyed closing = stream.survey();
        if (cursor.hasSkipped()) {
            // The events that were overtaken are not saved, and were not gone yet at the first survey.
            set(saved().withGoneIds(closing.goneIds().seenAt(timeOfDay.getAsLong())));
        }
        StreamRecord after = closing.record();
        return after.recovery().epoch() == state.record().recovery().epoch()
                && (!cursor.hasSkipped() || after.epoch() == state.record().epoch());
    }

    /**
     * P11: replaces each stale extent that the page's erasures touch, and then no longer counts it as stale. Returns false if the stream has
     * lost its beginning meanwhile.
     */
    private boolean readErasedAfresh(
            Response.Page page, Set<Extent> stale, StreamSource stream, SegmentWriter segment) {
        if (stale.isEmpty() || !page.events().hasMarks()) {
            return true;
        }
        NavigableSet<Long> erased = page.events().toEvents(page.firstPosition()).stream()
                .flatMap(event -> event.erases().stream())
                .collect(Collectors.toCollection(TreeSet::new));
        SavedStream before = saved();
        for (Extent extent : before.extents()) {
            if (!erased.subSet(extent.firstPosition(), extent.endPosition()).isEmpty() && stale.remove(extent)) {
                List<Extent> fresh = new ArrayList<>();
                for (long at = Math.max(extent.firstPosition(), before.firstPosition());
                        at < extent.endPosition();
                        at = fresh.getLast().endPosition()) {
                    Response.Page part = stream.read(
                            at, (int) (extent.endPosition() - at), Math.min(extent.eventBytes(), Limits.PAGE_BYTES));
                    if (part.events().count() == 0 || part.firstPosition() != at) {
                        dropExtents();
                        return false;
                    }
                    fresh.add(segment.write(at, part.events()));
                }
                replace(extent, fresh);
            }
        }
        return true;
    }

    private synchronized void replace(Extent old, List<Extent> fresh) {
        int index = extents.indexOf(old);
        extents.remove(index);
        extents.addAll(index, fresh);
    }

    /** Returns false if an extent is damaged. */
    private boolean copyExtentsInto(SegmentWriter segment) {
        SavedStream before = saved();
        boolean sound = true;
        for (int i = 0; i < before.extents().size(); i++) {
            try {
                Extent extent = before.extents().get(i);
                Extent copy = segment.holds(extent) ? extent : segment.copy(extent, before.firstPosition());
                synchronized (this) {
                    extents.set(i, copy);
                }
            } catch (BackupException damaged) {
                sound = false;
            }
        }
        return sound;
    }

    private synchronized void add(Extent extent) {
        if (extent.firstPosition()
                > (extents.isEmpty() ? head.firstPosition() : extents.getLast().endPosition())) {
            // The events between have been deleted or have expired meanwhile, and so have all before them.
            set(head.withEvents(extent.firstPosition(), List.of(), head.births()));
        }
        extents.add(extent);
    }

    private synchronized void dropExtents() {
        extents.clear();
    }

    private synchronized void set(SavedStream entry) {
        head = entry;
        extents.clear();
        extents.addAll(entry.extents());
    }
}
