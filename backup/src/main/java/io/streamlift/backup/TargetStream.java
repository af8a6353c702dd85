package io.streamlift.backup;

import io.streamlift.backup.format.BackupException;
import io.streamlift.backup.run.Progress;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.List;

/**
 * A stream that a restore or an import brings events to, in order. Those at positions that it has already are compared, and only the
 * rest are stored. So nothing is added to a stream until all that it shows of them has been found to be the same.
 */
final class TargetStream {
    private final PacedStream stream;
    private final Progress progress;
    private final Retention retention;

    /** Where the stream began when it was surveyed. */
    private final long hiddenBelow;

    private long first;
    private long end;
    private boolean sharesEvents;

    TargetStream(PacedStream stream, Response.Surveyed state, Progress progress) {
        this.stream = stream;
        this.progress = progress;
        retention = state.record().retention();
        hiddenBelow = state.firstPosition();
        first = hiddenBelow;
        end = state.nextPosition();
    }

    /** Stands for the survey of a stream that has just been created to begin at that position. */
    static Response.Surveyed emptyAt(long position) {
        return new Response.Surveyed(0, StreamRecord.NONE, position, position, 0, List.of(), GoneIds.NONE);
    }

    /** Whether some event has been found in the stream. */
    boolean sharesEvents() {
        return sharesEvents;
    }

    /** Returns how many of the events lie below the stream's end. Throws {@link BackupException} if it has others in their place. */
    int compare(long position, EventBlock events, ImportedBirths births) {
        int present = Math.clamp(end - position, 0, events.count());
        long to = position + present;
        requireOldIfExpired(position, events.slice(0, Math.clamp(hiddenBelow - position, 0, present)), births);
        for (long at = Math.max(position, first); at < to; ) {
            EventBlock own = events.slice((int) (at - position), present);
            Response.Page page = stream.read(at, own.count(), Math.min(Limits.PAGE_BYTES, own.sizeBytes()));
            if (page.events().count() > 0 && page.firstPosition() == at) {
                requireSame(at, own, page.events());
                at += page.events().count();
            } else {
                first = page.events().count() > 0
                        ? page.firstPosition()
                        : stream.survey().firstPosition();
                if (first <= at) {
                    throw otherEventsFrom(at);
                }
                at = first;
            }
        }
        if (present > 0 && to == end && !sharesEvents) {
            requireSameHiddenEvent(to - 1, events.slice(present - 1, present));
        }
        return present;
    }

    /** Whether the stream has gone beyond the last event that was put, and nothing shows that it ever had any of them. */
    boolean hasPassedUnseen(long position, EventBlock last) {
        if (sharesEvents || end <= position + 1) {
            return false;
        }
        requireSameHiddenEvent(position, last);
        return !sharesEvents;
    }

    /** Throws {@link BackupException} if the stream shows an event there that an erasure would change. */
    void requireNoContentAt(long position) {
        if (position < first || position >= end) {
            return;
        }
        Response.Page page = stream.read(position, 1, 0);
        if (page.firstPosition() == position
                && page.events().toEvents(position).stream()
                        .anyMatch(event -> event.kind() == StoredEvent.Kind.ORDINARY)) {
            throw new BackupException(
                    "an erasure in the file names position " + position
                            + ", whose event the file does not have; if that is to be erased, take \"erasure\" off the line, import the file again, and run `streamlift stream erase`");
        }
    }

    /** Compares the events, and stores those that the stream lacks. */
    void put(long position, EventBlock events, ImportedBirths births) {
        int present = compare(position, events, births);
        if (present == events.count()) {
            return;
        }
        long from = position + present;
        EventBlock rest = events.slice(present, events.count());
        try {
            stream.store(from, rest, births.from(present));
            end = from + rest.count();
            sharesEvents = true;
            progress.copied(rest);
        } catch (StreamliftException.WrongPosition e) {
            if (e.nextPosition() < from) {
                throw new BackupException(
                        "it ends at position " + e.nextPosition() + ", so events cannot be added at " + from);
            }
            if (e.nextPosition() <= end) {
                throw otherEventsFrom(from);
            }
            // Another run may be storing the same events, in other pieces.
            end = e.nextPosition();
            put(from, rest, births.from(present));
        }
    }

    /** These cannot be compared. But if the stream's age limit has taken a position, and would keep our event, that was another. */
    private void requireOldIfExpired(long position, EventBlock hidden, ImportedBirths births) {
        if (retention.maxAgeMillis() == Retention.UNLIMITED) {
            return;
        }
        long horizonMillis = System.currentTimeMillis() + Limits.MAX_CLOCK_SKEW_MILLIS - retention.maxAgeMillis();
        int otherwiseGone = Math.clamp(retention.firstKept(end) - position, 0, hidden.count());
        if (otherwiseGone == hidden.count()) {
            return;
        }
        long birthMillis = births.isEmpty()
                ? hidden.slice(otherwiseGone, hidden.count()).latestTimeMillis()
                : births.before(hidden.count());
        if (birthMillis > horizonMillis) {
            throw otherEventsFrom(position + otherwiseGone);
        }
    }

    private void requireSame(long position, EventBlock own, EventBlock theirs) {
        // An erased event that has been through an export is shorter than it was.
        for (int index = 0, at = 0, offset = 0;
                index < theirs.count();
                index++, at = own.after(at), offset = theirs.after(offset)) {
            if (own.idHigh(at) != theirs.idHigh(offset)
                    || own.idLow(at) != theirs.idLow(offset)
                    || own.timeMillis(at) != theirs.timeMillis(offset)
                    || !own.hasSameContent(at, theirs, offset)) {
                throw otherEventsFrom(position + index);
            }
        }
        sharesEvents = true;
    }

    /** A retry stores nothing, and its answer tells whether an event that is no longer shown has this id, until that has been freed. */
    private void requireSameHiddenEvent(long position, EventBlock event) {
        try {
            stream.store(position, event, ImportedBirths.NONE);
            sharesEvents = true;
        } catch (StreamliftException.WrongPosition e) {
            throw otherEventsFrom(position);
        } catch (StreamliftException e) {
            if (!String.valueOf(e.getMessage()).contains(Response.Failure.PLACE_IS_GONE)) {
                throw e;
            }
        }
    }

    private static BackupException otherEventsFrom(long position) {
        return new BackupException("it has other events from position " + position + " on");
    }
}
